# A removal missed last copies that no peer had heard of

**Found by** an independent model tester who read [the check](replacing-validators-stranded-history.md), and by the model test.

**How it showed.** A validator whose only copy of old versions was set aside by a restore was removed with no `--last-copy`. The check also passed if no member that stays said what it holds.

**Cause.** It counted only the versions that the leaver serves, and took silence for consent.

**Fix.** What the leaver has set aside counts too. With no word from those who stay, `members submit` exits as `unavailable`. `members propose` still works then, since a proposal may be written away from the network. Refusing that too broke existing tests.

The first fix had also taken the word of a member that stays, though nobody knows of damage until it is read. One that would be left with the only copy now reads its stores back before the change is submitted, as for a resync. That can take hours.

An independent model tester of this fix showed that a follower which was stuck at version 1 vouched for all later versions. A member now does so only if it serves, is close behind the others, and can still fetch its next version.

**Tests.** `tests/e2e/test_unseen_last_copies.py`.
