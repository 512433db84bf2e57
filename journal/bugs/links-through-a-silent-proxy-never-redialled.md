# Links through a silent proxy were never dialled again

**How it showed.** A TCP relay between the members stopped passing bytes on its open connections, and passed new ones. Nothing committed, though every member was well.

**Cause.** Links relied on the kernel to notice unacknowledged data, and the relay's kernel acknowledged it all.

**Fix.** An end that is sent something says something back within a second, if only an empty piece on the votes' lane. One that has sent
something and then hears no byte for 10 s ends the link. A ping was reasoned and dropped: on a thin link it waits behind the sender's own blocks, whereas an
answer travels the other way. Idle links stay silent.

**What is left.** If a proxy silences only some of a link's connections, that is noticed once their buffers fill. It is a known issue, which `PeerTransportTest.ALinkEndsIfOnlyItsCallsFallSilent` shows.

**Test.** `PeerTransportTest.ALinkThroughASilentProxyEndsAndOneThatOnlyListensDoesNot`.
