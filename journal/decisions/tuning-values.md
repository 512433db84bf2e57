# Tuning values that left the manual

The manual had grown to over 42,000 words, and much of the growth was thresholds and waits that no
user can set or act on. They hid the rules that users do rely on, and each had to be kept in step
with the code. Packing them into fewer words had already made the pages hard to read, so the manual
now says what happens, and leaves the values to the code. This page records them as they were in 0.4.0.

## The state's entries and deltas

    shard root                   in memory: 66 to 74 bytes for each bucket
      inner nodes                every sixth level is a tier, whose history is logged
        bucket, up to 64 keys    one page on disk, and a delta of what has changed since
          cells                  their hashes are kept only while the bucket is cached
            entry                key or its hash, value, heat, and the way into the key's history

| Key and value | The entry holds |
|---|---|
| A key of 32 bytes or more, and a value of up to 32 | The key's hash and the value: about 37 bytes an account, however long or random its name. Only absence proofs, sync and export fetch the key, from the base or the log |
| Any others of up to 72 bytes together | Both |
| The rest | The value's hash. Reading the value takes a second read |

A page is **packed**: entries of one shape are stacked as rows, and each column of bytes keeps only the
bits in which it varies. Numbered accounts shrink to under half.

A change waits in its bucket's **delta**, in memory and in the checkpoint, so 20 bytes are written in place of
a page. The bucket gets a new page once its delta passes its share of the cache, or 192 bytes.
Deltas never leave memory. They take up to 3 bytes a key, also after `--memory` has been cut.

## The cache

## The cache

Buckets stay whole in memory while there is room, and a start reads them in if they fit in three
quarters of the cache. Beyond that a bucket is **thin**: it keeps only some keys, with
the hashes beside their paths. A hot account takes about 330 bytes, and is read, proved and changed
with no page. Buckets and deltas lie in dense arrays, one for each size, so the cache has no holes.

Each entry has a byte of **heat**, a count of its changes that halves as the log grows. Clients' reads of a cached bucket
count too. A key that was just read waits in a short queue, and stays only if it is hotter than those that are being evicted.
After a start a scan of the pages finds the hot keys again, and gives up if the traffic had none.

## Recent versions

Each shard changes the touched buckets where they lie, hashes up to its root, and stages one frame.
Nothing else is written. Replaced entries and hashes are kept for uncommitted versions, within a third of
the memory, and for up to 64 committed ones within 1/32. Reads at these **recent** versions take at most one
page, as at the tip.

## Old versions in the log

Each key's records form a skip list back through the log, and so do each tier node's.

| Read | How |
|---|---|
| Value, unchecked | Follow the key's list to its first change after the version, and take the value that it replaced. About 1.5 log₄ *n* reads for a key changed *n* times. Only searches use it |
| Value | As a proof |
| Statement | Follow the key's list, with one read for each change listed, and check each change as a value |
| Proof | Find up to 63 tier nodes for each six levels: those of the first tier in the frames just after the version, and the rest as for a value. Below the last tier, rewind the keys of the neighbouring buckets. The result must give that version's root |
| Snapshot chunk | Read the buckets under the prefix, and rewind the keys that changed since |

A split logs the bucket's last body, and a deleted key keeps its entry until pruning passes it. So
the tree's shape and every key's history can be found at any retained version.

An old answer is checked three ways: the version's root must agree between the shard's frame, the
Merkle log and the header; each record holds 32 bits of the hash of the value before it; and the value's
path is recomputed up to the root.

## Checkpoints

A checkpoint captures one shard's tip, appends its dirty buckets to a file of pages, and syncs them.
Once that version is committed it writes one file of nodes: those that changed, and the next slice
of the rest. The slices go round the tree, and recovery reads the files of the last lap. Shards take
turns, so the writes are an even stream. When memory is short, cold dirty buckets are written early,
with no sync, so that they can leave the cache. The next checkpoint names those pages.

Recovery loads the nodes, and replays the log since the checkpoint in large batches. A block that
touches more buckets than fit is replayed in lots, with pages written early between them. A small shard
with no checkpoint is built from its base. `Tuning` bounds the replay:

| Field | Default | Meaning |
|---|---|---|
| `replay_bytes` | 256 MiB | Change log to replay, over all shards |
| `replay_reads` | 100,000 | Scattered pages to read |
| `bucket_keys` | 64 | Keys in a bucket before it splits |
| `segment_bytes` | 256 MiB | These logs use files of a quarter of this |

Two more bounds follow from memory: half of the cache for the buckets changed since the checkpoint,
and a quarter for those with no page yet. Checkpoints start at three quarters of any bound. Commits
wait at one and a half times the bounds, or at four times one shard's share.

When the files of pages pass 2.5 times their live bytes, a checkpoint also copies the live pages out
of the emptiest files. A file goes once the durable checkpoint names no page in it. A shard keeps
about 25 of them open, and seldom more than 40.

## Pruning

Versions below the floor are refused at once. Their space comes back when a shard writes a new base
at the floor, reads it back to check its root, and removes the old base, tables and log before it. The entries come from sealed files, or from the pages
if the floor is not sealed yet. That waits until it would free half the base's size, unless the disk is nearly full. It needs room for one shard's base,
so a volume that holds shards and no `transactions` keeps a `reserve` of about twice that.

The shards take turns, and the floor moves on between them. After each step pruning rests for three
times as long as the step took, and for 5 s at most. The floor still moves each second of a rest.

## Large values

- Exporting or rebasing a changed value of more than 72 bytes takes one random read.
