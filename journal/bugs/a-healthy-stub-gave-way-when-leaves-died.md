# A healthy stub gave way when leaves died

**How it showed.** Three seconds after 9 of 30 real validators lost power, the stub said that it needed 2,013 ms to reach a quorum, though it was acknowledging blocks in 450.

**Cause.** A probe also waited for half of the eleven validators that the stub feeds. Among 30, only two of those are relays, and the others keep their places when they die.

**Fix.** Where there are relays, it waits for half of those.

**Test.** `Relayed.TheStubStaysWhenTheLeavesThatItFeedsDie`.
