# Permits on other machines passed over a version that backups had reached

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** One validator was restored to 10 from backups that reached 20 and had lost a manifest. The
others took permits for 10 on their own machines, and all went on from there.

**Cause.** Only the local command read the note of version 20.

**Fix.** A validator gives that note in its answers. No permit is used below it, and the status says why.

**Test.** `Permits.NoneIsUsedBelowAVersionThatAnotherValidatorsBackupsReached` in the simulation.

The command itself still gives such a permit, since the note is not in a node's status.
