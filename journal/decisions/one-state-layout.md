# One state layout, taken up in place

## The problem

[Deltas and hot keys](deltas-and-hot-keys.md) doubled the rate of a state beyond memory, but only in a directory that asked for a draft. So no user had
it, two caches had to be kept right, and the sweeps ran twice. Its one known fault was that [it kept its cache beside a large block](../bugs/buckets-with-deltas-stayed-cached.md).

## How old directories get it

| Option | Cost | |
|---|---|---|
| Rewrite every page at the first start | Time that grows with the state, twice its space, and a new crash protocol | |
| Keep both layouts, by a bit in the marker | Old nodes stay slow for good, and both caches stay | |
| Convert a page as it is read | Every read pays to look for old entries, and deltas must agree with the converted page | |
| Read old entries as they are, and write an entry anew when its key changes | An old page stays larger, by about half on long names | Chosen |

Readers already took both codings, so the migration is the marker of format 4 and nothing else. The one hazard was a delta over an old entry: a record
leaves its key out only if the page has it in the same coding, so the first change of such a key carries the key's hash.

`tests/faults/old_pages_test.cc` has a directory that 0.3.2 really wrote, with every coding and an uncommitted tail. It cuts the power at each of the 456 changes to the disk in the first start
and two commits, and loses pages, checkpoints and logs afterwards.

## What had to change first

**Frames depended on `--memory`.** A split logs its bucket, entries hold heat, and heat halves at a pace that follows memory. A repair takes a remade log for right only if it
ends as the marker says. After a change of `--memory` it would not have, and the shard would have been made again from the floor. Splits now log their bucket without heat.
A log that 0.3.2 began can still end elsewhere if it had splits of long keys, and then takes that longer repair.

**Early pages waited for a thin bucket.** The cache counted as outgrown only while it held one. With the packed cache gone, a state with no hot key and no delta never did.

**The benchmark flattered it.** It gave the engine 137 MiB more than a validator with the same bound has. Both now use `MemberEngineMemory`. In throwaway runs before this work,
that difference took the draft from 0.63 reads a transfer to 0.87. Its hot set also never moved, so `--drift` was added.

## What it costs

- The packed cache is gone. It held numbered names in a third of the memory, so a state of such names that just fitted now reads from the disk. That was not measured.
- A long key's name is now only in the base or the log, and not in its page too. If that copy is damaged and no peer has it, values still read, but the shard cannot be exported.
- A key that is often read and never changed is cached only within a whole bucket.
