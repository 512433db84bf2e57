# Damage at a keeper's floor hid all of its history

**Found by** an independent model tester of the operator's tools.

**How it showed.** A keeper had one wrong bit in a base, or had lost the snapshot that its oldest range starts from. A backup that had to start there saved nothing, and a new keeper copied nothing. Its later versions were whole.
The same tester found that a backup never passed over a span that could not be proved, if another source had pruned it.

**Cause.** A source's offer leaves out only lost records, and both start at the floor that is offered. In the second case the other source's `pruned` hid the damage.

**Fix.** A backup's last attempt saves the newest version alone, and reports the gap, which `--since` can narrow. A span is passed over whatever the other sources say.

Peers at first still copied nothing. An offer cannot name the versions whose state is whole, since a keeper may not know of the damage, nor where it ends. Trying later starts blindly would cost a copy of the state whenever a source was only slow.
So if a source itself says that a chunk is damaged, the filler asks it for that chunk at later versions, and starts at the lowest that it gets and proves.
`status` leaves out the versions from a lost table, snapshot or base up to the shard's next snapshot or its log.

**Test.** `Spans.ALostStart*`, and `Spans.DamagedBasesCostAPeerOnlyTheVersionsBeforeEveryShardHasASnapshot`. The second case has no test of its own.
