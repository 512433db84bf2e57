# Gaps that nothing proves

**Problem.** Releases up to 0.3.0 went back without beginning an era. Once the nodes had pruned past the given-up history's last backup,
`backup create` added the live history to the same directory, and a restore below the gap gave given-up versions. The fixture
`gone-back-by-0.3.0` has a kept and a given-up directory that nothing tells apart.

All but the last option were reasoned, not built.

| Option | |
|---|---|
| A consistency proof between the two accumulators | It needs nodes that pruning has dropped |
| Refuse, and save nothing | A scheduled job would lose more versions to pruning with each run |
| Treat every gap as unproved | Simplest, but ends filling a gap with `--since` once a holder is back, for ledgers that never ran 0.3.0 |
| Trust only eras above 0 | Nearly the same, since most ledgers never need permits |
| Move the earlier backups away | Many renames that a crash can split, under a restore that may be reading them |
| **Note in the manifest that the source had eras, and save what follows any other gap in `after-gap`** | Costs a format, 4. Nothing that exists is touched |

The note is about the source and not the program, since a new program can back up 0.3.0's nodes or data. It is taken from a node's release, or
the data's format. An embedder has no eras in any release, so all its gaps are unproved.

The new directory is inside the old one, since only that is known to be on the backups' volume. While it holds later versions the old one is
refused, or a plain `restore` would give an old version as the newest.

A gap is told from the folders' names and from a snapshot that leads its
backup, so a damaged manifest in an unbroken chain costs no more versions than before.

**Eras place a backup, and prove nothing to a reader.** At first `restore` trusted a gap within one era. But a stopped node whose history 0.3.0 gave up, and
which a later release has since opened, passes for a source with eras. So does a rehearsal with the very same genesis. After a review by a model, `restore`
refuses what is below any gap without `--accept-unproved-gap`. That also spares moving folders, which backups on read-only media do not allow.

**Tests.** `BackupHistory.WhatFollowsAnUnprovedGapIsSavedApart`, `NothingBelowAnUnprovedGapIsRestoredUntilItIsFilled`, and
`test_what_follows_a_gap_after_a_backup_by_0_3_0_is_saved_apart`.
