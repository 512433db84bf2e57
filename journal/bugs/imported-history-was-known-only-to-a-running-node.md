# Imported history was known only to a running node

**Found by** a model tester of [the import onto an archive's own volume](../decisions/archives-leave-the-engine.md), before any release had it.

**How it showed.** A follower held the last copy of versions 0 to 100 in `archive/imported`.

- It lost both markers and its catalog. After a resync or a restore it called those versions `pruned`, though all 256 files were there.
- Its data directory was given another path. It looked for the folder under the old one for good, and `status` named no way out.

**Cause.** The folder became the cold directory only in the options with which a node opened its engine. A discard of stores that cannot open, and `restore`, used the configured options, so they never looked there.
And the folder was recognised by its whole path in the marker.

**Fix.** The options that come from a node's configuration name the folder, so every user of them treats it as a configured cold directory. With no marker and the volume away, a discard waits for the volume.
After a move, `status` gives the folder's new name.

**Test.** `test_what_was_imported_there_outlasts_lost_markers_and_catalog` and `test_what_was_imported_there_follows_its_data_directory`.
