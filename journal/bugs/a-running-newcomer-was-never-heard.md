# A running newcomer was never heard

**Found by** an independent model tester of members, in three ways.

**How it showed.** A validator joined, and went on running with an acknowledged payment. Founders that were put back to before the change served without that payment, and committed over it.
Founders that were rebuilt from their keys were given permits below the handover. And a lost network never came back if its backup was restored on the newcomer.

**Cause.** Handovers were only ever pulled, from addresses that the asker knew. The newcomer called the founders every second, but its question could carry no handover, so they refused its card and its links.

**Fix.** An answer from an earlier epoch says so. The member that asked then sends the missing handovers, which prove themselves, and offers its card again.

That alone left a race, since founders that all hear each other healed within milliseconds. So a validator that starts while the ledger stands still listens for a second before it heals,
and after a change a member that lacks a quorum of links calls five times a second.

**Cost.** A whole network, or a lone validator, starts a second later. The cards' protocol has two more messages, of which 0.4.0 ignores one and is never sent the other.
The models and the simulation already let any member get a handover at any time, which is why neither showed this.

**Tests.** `tests/e2e/test_unknown_newcomers.py`, and `CallerModel`, which has time and calls. The wait has [since grown](late-newcomers-get-only-a-second.md).
