# A history that 0.3.0 gave up is joined across a gap

**Found by** an independent model tester of the operator's tools.

**How it shows.** A ledger went back under 0.3.0, and pruned past the last backup of the history that it gave up. After the upgrade, `backup create`
into that directory exits as `pruned`, not `mismatch`, and adds to it. No restore crosses the gap, but one below it gives given-up versions.

**Cause.** Across a gap only eras tell that a ledger may have gone back, and they began with 0.3.1.

**Why no evidence settles it.** `tests/fixtures/gone-back-by-0.3.0.tar.xz` holds one such node and two directories that end at the same version, one
of each history. Nothing that is left tells them apart.

| Evidence | Why it fails |
|---|---|
| Headers | The one that names the backup's last header as its parent is pruned |
| The accumulator | A pruned node keeps only the peaks at its floor. Here each peak covers leaves of the gap, which nobody holds. A peak that lies wholly below the backup's end can be compared, but says nothing of the versions after it |
| The proof of version 0 | Both histories share that version, and 0.3.0 kept no proof |
| Terms | Going back under 0.3.0 raised the term just as any restart does, and an upgrade is a restart |
| The node's files | 0.3.0 wrote no fence, and deleted a permit once it was used |
| The state | The blocks of the gap are unknown, so a difference from the backup's state is expected |
| Refusing whatever 0.3.0 backed up | A manifest does not name its release, and a ledger that never had permits is in era 0 under every release. So this refuses the ordinary gaps of all such ledgers, and saves nothing just when their history is being pruned |

**Fix.** [Both are kept apart](../decisions/unproved-gaps.md), and nothing below a gap is restored by default.

**Test.** `test_what_follows_a_gap_after_a_backup_by_0_3_0_is_saved_apart`.
