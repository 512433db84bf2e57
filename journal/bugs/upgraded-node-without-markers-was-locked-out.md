# An upgraded node without markers was locked out of its store

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node with `storage.paths` lost both markers under an earlier release. After the upgrade the node, `halt show`,
`resync` and `restore` all exited as `locked`.

**Cause.** With no `owner` and no marker, the directory was taken for a new one.

**Fix.** A directory that holds stores of its own is not new, and may use a folder that has no owner.

**Test.** `test_a_directory_of_an_earlier_release_that_lost_its_markers_resyncs`.

**Cost.** None.

**With all its stores outside** the directory was still refused. Its halt record is no proof that they are its own, since a new
directory that names another node's stores may have halted too. A reserve or a damaged marker is, since both are written only after the
folders were accepted. `test_a_directory_without_markers_resyncs_with_all_its_stores_outside` shows it.
