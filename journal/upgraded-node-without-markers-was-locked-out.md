# An upgraded node without markers was locked out of its store

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node with `storage.paths` lost both markers under an earlier release. After the upgrade the node, `halt show`,
`resync` and `restore` all exited as `locked`.

**Cause.** With no `owner` and no marker, the directory was taken for a new one.

**Fix.** A directory that holds stores of its own is not new, and may use a folder that has no owner.

**Test.** `test_a_directory_of_an_earlier_release_that_lost_its_markers_resyncs`.

**Cost.** None.

**What is left.** A directory whose stores are all outside is still refused. Its halt record is no proof that they are its own:
a new directory that names another node's stores may have halted too.
`test_a_directory_without_markers_resyncs_with_all_its_stores_outside` is expected to fail.
