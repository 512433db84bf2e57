# A pruned node's backup brought other opening balances

**Found by** an independent model tester of the stated limits.

**How it showed.** A rehearsal ran under the real keys, with play money, on nodes that prune. Its backup passed
`verify` against the real genesis, was restored, and gave proved answers from the wrong balances.

**Cause.** Only version 0's header vouches for the opening state, and its proof went when that version was pruned.

**Fix.** An engine keeps the header, and the one node of each level that its path needs, in the file `opening-proof`.
It rewrites that before it prunes, whenever the accumulator has doubled. A sync fetches the proof with the request for
version 0's records, and a restore takes it from the backup. A field of the marker would have been written with every
commit, and the file needs no such care, since it is checked against a root when it is read. Recording the genesis file
that `backup create` was given would have proved nothing, and `--data` needs none.

**What is left.** Where an earlier release pruned version 0 on every node, those hashes are gone and nothing can prove
it. Refusing such backups would leave those ledgers unable to restore any, so `verify` and `restore` still only say so.
A node whose file is damaged has no proof until it is synced or restored.

**Test.** `OpeningProof.*` in `tests/sync`, and `test_a_pruned_nodes_backup_is_refused_for_other_opening_balances` in
`tests/e2e/test_backup_bounds.py`.
