# A load ended when a change of validators overtook a read

**Seen.** The test that replaces all four founders under load failed in 2 of 26 runs on a crowded machine. `load` had exited with "a fresh read got version 1024, from before the validators changed".

**Cause.** A client refuses a fresh read from before a handover that it knows. A reply that is on its way while another thread learns of the handover is refused too, as `unavailable`, and other commands then ask again.
`load` checked its proofs after the call had returned, so the refusal ended it.

**Fix.** It checks within the call. Only `unavailable` is retried, and a false proof still ends the load. No test forces the race.
