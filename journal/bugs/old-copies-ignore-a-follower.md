# Old copies of a quorum replaced versions that a follower held

**How it showed.** Three of four validators started from old copies of their folders while the fourth was down. A follower held two later,
acknowledged payments and was serving. The validators committed another version in their place, and the only correct node halted.

**Cause.** A healer asked followers only if it had a permit. Nothing outside the data directory recorded how far a validator had got, so an
old directory beside a current key passed for a sound one too.

**Fix.** Every healer asks the followers, and each validator keeps a pin. [The decision](../decisions/old-copies-of-validators.md) has the rules.

**Tests.** `tests/sim/old_copies_test.cc` and `tests/e2e/test_pins.py`.
