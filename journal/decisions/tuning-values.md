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

## How blocks spread

The stub sends each bulletin to 11 validators, and each of those relays it to at most 11 more. Where there are relays, a block of 4 KiB to 3 MiB
instead goes in up to 30 signed **shards**, of which any third rebuild it. Beyond 77 KiB, packed, it takes up to 128, of which under half do. The validators that are on time take turns to pass one shard to all the others. A forged or damaged shard is dropped.
Unfinished shards take a 128th of a node's memory at most, or 4 MiB if that is more. Followers subscribe to a validator or an
earlier follower, which takes at most 16, and move on after 300 ms of silence. Votes go straight to the stub.

Ed25519 signatures do not add up, so the pace of blocks is what bounds the traffic of votes. Blocks that are not full are at least 0.2 ms
apart for each validator, which gives the stub at most 5,000 votes a second.

| When | What happens |
|---|---|
| A block has under 1,000 transactions | Most of its cost is fixed, so it waits up to 25 ms for the last to be acknowledged, unless `ordering.block_interval` is set |
| Acknowledgements are slow | Blocks are at least a sixth of that time apart |
| A validator is 50 ms later than usual | The stub reminds it, and it fetches what it missed. A late relay is replaced |
| A validator lacks a block, where there are relays | It waits as long as a commit usually takes, up to 100 ms, and then asks a validator that relays nothing. It asks the stub only if none has the block, or three have failed it. Each member's answers are held to about twice the load |
| A validator hears no bulletin for a second | It asks a random validator every 100 ms what has committed. So it keeps up and answers reads, though it cannot vote or submit |
| 64 versions or 8 MiB are unacknowledged, or two with the older over a second old | The stub stops cutting blocks |
| Blocks queue on the links | The stub limits the bytes under way, and the size of blocks, so that they queue for about 250 ms |
| 32 MiB of submissions wait at a node (a 32nd of its memory, if less), or one has waited 2 s, or a third of a second while blocks queue | The node refuses more as `overloaded`. One of over half that size may wait beside the rest |

## Changes of stub

A standby takes over when neither it nor a quorum has heard the stub for a second, and no other stub is taking a term. A stub can also
*appeal* to the standbys. One then takes over if a quorum that can vote answers it within 300 ms. The journal has the reasons and the details.

| A stub that | Does this |
|---|---|
| Has heard no quorum for a second. Answers to its questions count, and submissions for 10 s after a commit | It appeals, and gives up its term after two. Both waits grow by up to 1.7 s with the bytes under way |
| Hears too few validators that can vote | It appeals |
| Takes over twice a standby's time, plus 100 ms, to probe a quorum | It appeals after 1.5 s. Slow validators slow both stubs alike, and change nothing |
| Gave way because its blocks were slow | It counts itself that slow for ten minutes. After a wait for an inherited block, it does so for four times that wait, and 20 s at least |
| Lacks a block that it inherited | It gives up its term after 2 s in which none is arriving. Otherwise it asks another holder after 5 s, 25 s and so on. If fewer than a third hold the block, it cannot have committed, so the stub also tries for a quorum without it |

## Healing

After each rise of its term, a validator keeps healers waiting for 250 ms, or for eight times as long as
the stub took to send its first bulletin, up to 4 s. While it hears a stub, it also waits up to 4 s for that bulletin.

## Retries

The API says what is safe to send again. These bounds apply:

- A node orders submissions as it has read them. It offers numbered ones again to each new term, and reports `out_of_order` only from the last offer. An unnumbered one whose place a new stub has lost fails as `unavailable`.
- Nothing passes a whole block. The node first searches up to 100,000 versions since its `after_version`, and refuses it as `overloaded` if that takes half a second while others wait.
- A search for the originals of duplicates fails as `unavailable` at the deadline. A retry at the same node resumes either search, and the node keeps the latest 1,024, up to 200,000 transactions.
- The stub gives a retry its original's place until just after the acknowledgement, or for up to a minute when blocks are slow. The retry must be the same transactions, numbered upwards by one client.
- A node keeps origins in a 128th of its engine's memory, and 16 MiB at most, at about 130 bytes a version and 16 a request. It waits 2 s for one that it lacks.

## Sync

| A peer that | Is |
|---|---|
| Sends anything that fails its proof | Dropped |
| No longer holds the version | Dropped for this target. The target is given up once all say so, or one does and the rest are silent for 30 s |
| Fails, or brings under 256 KiB in a few seconds | Rested, for twice as long each time |
| Would need over eight more such timeouts for a reply | Given up for another, twice at most |
| Takes eight times as long for a byte as another | Used only when no other can be |

A serving peer cuts each chunk to about half a second of its disk, and refuses a request that has waited 2 s.
While its own commits are late, it halves its readers, down to one that rests half of the time.

## Pages of statements

A page lists exactly the changes from its `first_version` up to its `version`. Every write of a value is a
change, even of the same value, and deleting an absent record is not. Ask for `first_version - 1` next, until
`first_version` is 0. A page with no `next_version` is the last that this node has, so take the rest to
one that keeps more history. A page ends short of its limit after a quarter of the call's time, after two seconds once it holds 128 changes,
or after 250 ms if other reads are waiting for the stores.

## Calls and connections

| At once, on one node | 512 submissions, 256 reads, 64 streams and 128 calls of `Admin`. Under a control group that allows fewer than 1,936 tasks, each kind gets its own share of them. Streams get the most: all 64 with 256 tasks |

| Answers of reflection that one connection has not taken | 32 |

Connections are bounded by kind, so that no kind can push out another, or members' links. A node keeps two connections of listed callers for each MiB of its memory, within a quarter of its
limit on open files, and half as many each of strangers and of handshakes. A newcomer is never refused, but takes the place of the quietest of its kind.
Listed callers and strangers may each have 4,096 calls that watch health or await their request, and more push out the oldest. While 8,192 frames wait unread for one kind, the connection with the most is closed.
A flood of handshakes can still delay new connections, so put a rate limiter in front of a port that anyone can reach.

## Memory for calls

Each kind of call has its own part of `resources.memory`, so none can starve another. `src/rpc/calls/admission.h` has the accounting.

| Kind | Part | When it is in use |
|---|---|---|
| Reads | A 32nd | A read waits up to 5 s, and then gets `overloaded`. Replies under about 30 KiB never wait |
| Streams | A 16th | A new stream does the same. One that has begun waits up to 27 s for each message |
| Submissions | A 16th | A submission gets `overloaded` at once |
| Other requests and replies | A 32nd or a 64th for each kind | A call gets `overloaded` |

A client has stalled if it leaves a message untaken for 3 s, plus half a second for each MiB. Once another call needs its room,
its call ends with gRPC's own `CANCELLED`: read again, or resume the stream. A request that brings less than 64 KiB in 3 s likewise gets `overloaded`.
A stalled reader never keeps out `Submit` or `Admin`, and a caller without the right certificate is refused before its request is read.

A legal call that needs more than its part still succeeds. It borrows from one budget, which is five sixths of
what a block may cost with this node's memory. Large blocks go first, and then reads for peers, backups and submissions.
If such work and a reply on its way out together pass what a block may cost, the reply ends with `CANCELLED` after a second, which is a known issue.
Large work may also empty the node's cache, which slows its reads and commits.

## Commands that ask a second node

A request also goes to a second node once it has taken twice the usual time. That node is picked at random, and one that failed or was
overtaken is avoided for 30 s. If two attempts in a row run out of time, the rest go one at a time with twice as long, in case the link is thin.

## Settings that the node derives

| `storage.segment_size` | `256MiB`, or less with a short window | The size of log files, which retention frees whole. With a window it is 4 KiB for each retained version, and about a 64th of the memory or more |

| `resources.threads` | one a core that its control group may use, up to 16; on a node, at most one for each 32 MiB | For execution, hashing and checking signatures |

| `storage.seal_interval` | `60s` | How long a version may wait to be sealed, up to an hour. One that needs borrowed memory waits up to three times as long |

## The embedded engine

and prepared versions come on top. A restored engine keeps an eighth of it, and 16 MiB at least, for an archive.

With `retained_versions`, the floor follows in strides of a quarter of that window.

## Sync, leases and repair

Members tell each other what they hold. `status` and the alerts show what a node lacks, and how many members hold each range. A member that has been silent for 30 s no longer counts.

The node asks for a prefix that it lacks, and the peer answers with the leftmost subtree under it
that fits the size limit. So chunks follow the data, whether values are 8 bytes or 4 MiB and however
keys crowd together, and the list of what is missing stays a few hundred prefixes long.

A peer reads chunks from its live stores, with no prepared copy and no pause. Each key that has changed since the target costs it about two more reads,
so a long sync under load slows as it goes.

A **lease** keeps a version from being pruned for 5 minutes after its last renewal, and for 24 hours in all. A node that is
halted, full or making no progress stops renewing. A peer leases up to 16 versions, and two to any one member or backup directory. Once all are taken,
commands' leases make way, the least recently used first, down to two. `status` shows the holders as `leased by`.

No lease fills a disk. A peer breaks those below its window when its disk is full, or when any store's volume has less free than pruning
may need: three times the size of a state shard or a quarter of another store, plus two segments. The holder goes on with other peers, or starts over.
A backup that cannot exits as `pruned`. So give a node that prunes room for what it commits during your longest sync or backup.
