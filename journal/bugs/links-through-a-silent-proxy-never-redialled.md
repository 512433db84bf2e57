# Links through a silent proxy were never dialled again

**How it showed.** A TCP relay between the members stopped passing bytes on its open connections, and passed new ones. Nothing committed, though every member was well.

**Cause.** Links relied on the kernel to notice unacknowledged data, and the relay's kernel acknowledged it all.

**Fix.** An end that is sent something says something back within a second, if only an empty piece on the votes' lane. One that has sent
something and then hears no byte for 10 s ends the link. A ping was reasoned and dropped: on a thin link it waits behind the sender's own blocks, whereas an
answer travels the other way. Idle links stay silent.

A proxy may also silence only some of a link's connections. So each end tells, on the votes' lane, how many pieces its other lanes have sent. An end that waits 10 s for one of them, and hears no byte that could be of it, ends the link. That costs a few bytes a second on a busy link. An independent model tester of that fix silenced the votes' connection alone, and nothing committed: bytes on the other lanes had counted as an answer. Only those on the votes' lane do now. A test's stand-in for a slow follower had never answered there, and now does.

**Test.** `PeerTransportTest.ALinkThroughASilentProxyEndsAndOneThatOnlyListensDoesNot`, `ALinkEndsIfOnlyItsCallsFallSilent` and `ALinkEndsIfOnlyItsVotesFallSilent`.
