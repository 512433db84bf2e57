# An engine's directory named archive is deleted

**Found by** the model that [spared nodes' directories](anything-named-archive-was-deleted.md) of that name.

**How it shows.** A stopped engine of the same ledger has its directory at `archive`, inside a node's. The node takes it for an archive, and deletes it.

**Cause.** Only a node's own files or a held lock tell the two apart, and an engine that is stopped has neither.

**Fix.** No release since 0.4.0 builds an archive, so a folder with such a marker is one only while it is attached, or if it has the file `is-archive`. That is written before an archive mends itself, and before a discard ends its attachment.

**Test.** `test_an_engines_directory_that_no_node_has_used_is_left_alone`, and `ArchiveImport.OneWhoseMarkerWasRewrittenIsStillKnownAfterADiscard`.

**Cost.** A real archive that 0.4.0 mended or pruned, and that is not attached, is left alone until the operator creates that file. An engine that only 0.3.2 or an earlier release has written has the very bytes of an archive, and still counts as one.
