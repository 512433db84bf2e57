# A lost file in the middle of history stops backups of a stopped node

**Found by** an independent model tester of recent fixes.

**How it showed.** `backup create --data` exits as `corrupt` if it must pass that file.

**Cause.** Only the sealer finds files to be lost, and an engine that is opened to read has none. So it offered one span.

**Fix.** Such an engine checks a file of records as soon as a read of it fails, and looks which others are missing. The backup's next plan goes around them. Recalling the node's own list would have missed what it had not noticed, and condemned a file that was put back.

**Test.** `test_a_stopped_nodes_newest_version_is_saved`.
