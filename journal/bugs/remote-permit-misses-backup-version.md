# Permits on other machines passed over a version that backups had reached

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** One validator was restored to 10 from backups that reached 20 and had lost a manifest. The
others took permits for 10 on their own machines, and all went on from there.

**Cause.** Only the local command read the note of version 20.

**Fix.** A validator gives that note in its answers. No permit is used below it, and the status says why.
Every node also shows it in its status, as the gauge `noted_version`, so the command is denied on any machine. Without that,
a follower's note counted for nothing elsewhere.

**Test.** `Permits.NoneIsUsedBelowAVersionThatAnotherValidatorsBackupsReached` in the simulation.
`test_a_version_that_backups_on_another_host_reached_is_not_given_up` in `tests/e2e/test_permits.py`.
