# The runbook for a contradiction stalled the network

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A validator returned with versions that permits had given up, and halted the three others.
After `resync --last-copy` and `halt clear`, all waited for a version that only its vote log knew of.

**Cause.** Members compared version numbers, and a resync never lowers the vote log's commit point.

**Fix.** With the [fence](../decisions/fences.md) only the returning validator halts. Once its stores are discarded it
drops the void commit point, and heals as a blank disk. Where there is no fence, the runbook now says to empty
the directory.

**Test.** `test_a_returning_validator_halts_alone_and_rejoins_after_a_resync` in
`tests/e2e/test_given_up_history.py`. `Fence/Returning.MembersHaltAloneAndAResyncBringsThemBack` in the
simulation.
