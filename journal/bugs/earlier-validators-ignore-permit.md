# Validators that were not blank ignored their permits

**Found by.** An independent model tester of the operator's tools.

**How it showed.** After a revival from stale backups, all four got permits for 20. Three dropped them as
needless and went on from 10.

**Cause.** A permit did nothing but clear a blank mark.

**Fix.** It is a floor on any validator, which does not heal before it holds that version. One that has healed
already begins again. The permit stays until then.

**Test.** `test_validators_that_are_not_blank_wait_for_the_version_of_their_permit` in
`tests/e2e/test_permits.py`. `Permits.ARunningValidatorStopsVotingUntilItHoldsThePermittedVersion` in the
simulation.

**Cost.** A permit for a version that nobody holds stops that validator until another permit replaces it.
`BlankDisks.ThreeFoundNoSecondLedgerAndGoOnOnlyByPermits` expected such validators to serve, and now expects
them to wait.
