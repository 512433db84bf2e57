# Retention by age, and only of what is backed up

**The problem.** The law names years, and a node could be told only versions or bytes. Nor could it be told to wait for a backup, so ten years in a bucket hung on a timer that never failed.

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows the time? | The node's process searches as `version-at` does, and gives the engine a version | Time in the engine, which knows nothing of settlement. Files' dates, which a sync or a merge renews |
| Which clock? | The earlier of ledger time and the node's own | Ledger time alone: it never falls, so a quorum's clocks that once jumped ahead would delete every node's history at once |
| How do files stay small enough to be freed? | The age becomes a window of versions, which already limits merges and sets the stride | A second rule in the merger |
| How does the node learn of a backup? | A note beside its pin, with the header's hash | A call from the job: it would need a file anyway, to outlast a restart |
| Is the hold a lease? | No, it caps the floor that is wanted | The hook that leases use, since a node that is short of space breaks those |

The first draft of the note had only the backup's newest version. But a first backup starts at the newest, so the node would have pruned all that lay before it, unsaved. And after going back, the same numbers
are of other versions. So the note has a range and a hash.

A repair or a sync may give up versions that lie outside `retain_versions`, without asking retention. Refusing that setting beside the hold was simpler than teaching each of them.
