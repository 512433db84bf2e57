# A key's value at the floor is listed as a change

**Found by** an independent model tester of embedding.

**How it shows.** A key was written only at version 1. Once the floor was 1,650, `Snapshot::Changes` listed a change at 1,650. The node's statements leave that entry out.

**Cause.** The state knows what a key held at the floor, but not whether that version wrote it, and lets the entry stand for all earlier changes. The public header does not say so.

**Tried.** A flag on `Change` would break every program that unpacks one into two names. Looking the key up in the floor's records is right, but the node's statements share the call, and would read a whole version outside their share of memory. They need a call of their own first.

**Fix.** The old answer is now `History`, which statements use. `Changes` keeps the entry at the floor only if that version's write sets have the key. A floor that was restored without its records is never listed. Release 0.4.0 promised only "the newest changes", so a program that followed its docs did not rely on the entry.

**Cost.** A list that reaches the floor reads that version's write sets.

**Test.** `PrunedEngine.ListsNoChangeThatNeverHappened`, which failed before. The models of the other tests check `History` as they checked the old answer, and two of them `Changes` too.
