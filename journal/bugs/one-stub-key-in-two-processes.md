# One stub's key in two processes

**The lead.** Each stub has its own terms, so two processes with one key claim the same ones.

**Why it is harmless.** A validator grants a term once, to one claim's nonce, and a stub needs a quorum of first grants to its own
nonce. So only one process wins a term, as when a stub restarts and has forgotten its claims. In different terms the two are like a stub and its standby.

**Tried.** For 90 s two such processes were paused in turn and validators were killed, while four clients paid. They took 30 terms and
shared none. Each of 2,260 payments had its own place and ran once.
