# A permit passed over a version that a vote log knew of

**Found by.** An independent model tester of the operator's tools.

**How it showed.** One validator was restored to 100 from backups that reached 110. The others used their
permits for 100 at once, and after a restart ordered 101 to 112 anew.

**Cause.** The command read no vote log, and a node used its permit as soon as it held that version, whatever
it had heard.

**Fix.** The command is denied by any later version in a vote log, a certificate or a restore's record. A node
uses its permit only once it has heard a quorum and holds all that was reported. It raises the permit on disk
to any later version that is proved, so a restart forgets nothing.

**Test.** `test_a_version_that_only_a_vote_log_knows_of_is_not_given_up` in `tests/e2e/test_permits.py`.
`Permits.ALaterVersionThatWasOnceHeardOfOutlastsARestart` in the simulation.

`test_nodes_restored_to_earlier_versions_wait_for_the_newest` used to be given such permits. It now expects them to be denied, and then puts them in place as files.
