# A shorter given-up history stops blank validators

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** The network went back from 6 to 3 without one validator, and on to 9. The others lost their disks, and one
was restored to 9. Two blank ones copied the old 4 to 6 before it started, and then never served.

**Cause.** A backup carries no fence. The one that its commit point stands for voids only what is above 9.

**Fix.** Among too many blank disks a validator follows no report below the version of its permit, which could not let it heal anyway. One that is
blank, or lacks that version, fetches only what its healer has chosen.

Following no lower report in any quorum failed a test. Validators whose permits were too high stayed empty, so the others took
themselves for left out. A quorum with enough disks that are not blank cannot be made of left-out nodes, so it is followed.
A validator that seems left out also asks again, in case the others have caught up.

Putting the fence into backups was rejected, since earlier backups would still have none.

**Test.** `test_a_shorter_given_up_history_misleads_no_blank_validator` in `tests/e2e/test_given_up_history.py`, and
`Fence.AGivenUpHistoryThatIsNoLongerMisleadsNobodyAfterASecondLoss` in the simulation.

**Cost.** Blank validators fetch nothing until a holder of the permitted version runs.
