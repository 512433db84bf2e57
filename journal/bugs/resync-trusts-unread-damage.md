# A resync trusted a peer whose damage had not been found

**Found by** an independent model tester of the core.

**How it showed.** Two nodes kept all history. One had a flipped bit that no read and no scrub had met. A resync of the
other went ahead, and deleted the last whole copy of that version. `restore` had the same check.

**Cause.** A peer counted as whole unless it knew of damage.

**Fix.** The peer must read back all its stores and archives, in a pass of the scrub that begins after it was asked and has
shown its header. Damage, a read error, a recovery or a restart fails the pass, and the next peer is tried. The check waits for
as long as the peer gets further. A node asks with a sync request, and a command with `Admin.ReadBack`.

| Option that lost | Why |
|---|---|
| Fetch the history and prove it, before deleting | The peer answers from its cache, which hides damage on its disk. It also sends the history twice, and a command may not ask another operator's node for it |
| Keep the old stores until the new ones are whole | It takes twice the disk, and a resync is a way out of a full one |

Damage that strikes the peer after its pass and before the history is back still costs that version, as it would on any
ledger that is down to one copy.

**Tests.** `tests/e2e/test_read_back.py`, `src/engine/repair/read_backs_test.cc`, and `APeerCountsOnlyOnceItHasReadItsStoresBack`.

**Cost.** The peer reads all its data twice for a resync, for the command and again once the node has stopped committing.
The command lasts as long as the first pass.

At first a pass rested as long as it worked, and read each store as far as that had grown by its turn. On a crowded disk it chased the commits,
and the model test once waited two minutes for it. It now takes no rest, and notes where the shards and ledger stores end as it begins.
