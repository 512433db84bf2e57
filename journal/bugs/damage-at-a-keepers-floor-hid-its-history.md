# Damage at a keeper's floor hid all of its history

**Found by** an independent model tester of the operator's tools.

**How it showed.** A keeper had one wrong bit in a base, or had lost the snapshot that its oldest range starts from. A backup that had to start there saved nothing, and a new keeper copied nothing. Its later versions were whole.
The same tester found that a backup never passed over a span that could not be proved, if another source had pruned it.

**Cause.** A source's offer leaves out only lost records, and both start at the floor that is offered. In the second case the other source's `pruned` hid the damage.

**Fix.** A backup's last attempt saves the newest version alone, and reports the gap, which `--since` can narrow. A span is passed over whatever the other sources say.

**Still open.** Peers still copy nothing, and `status` counts the keeper as a holder. An offer would have to name the versions whose state is whole. Trying later starts blindly would cost a copy of the state whenever a source was only slow.

**Test.** `Spans.ALostStart*`, of which the second is expected to fail. The second case has no test of its own.
