# The journal

[`bugs/`](bugs/) has a file for each bug: how it showed, its cause, the fix and the test. `decisions/` has one for
each design decision, with the options that lost and their figures. Both record what was true when they were written.

## Commits and the stores

- [The overall marker, rounds and rollback](decisions/overall-marker.md)
- [The log](decisions/log.md)
- [The five ledger stores](decisions/ledger-stores.md)
- [The paged state layout](decisions/state-layout.md)
- [Data format 5: a base in files by prefix](decisions/data-format-5.md)
- [Packing pages, in memory and on disk](decisions/packed-pages.md)
- [Deltas and hot keys](decisions/deltas-and-hot-keys.md)
- [Room for hot keys](decisions/room-for-hot-keys.md)
- [Saving the hot keys](decisions/saving-hot-keys.md)
- [What a cold page costs](decisions/cold-pages.md)
- [The commit path, by profile](decisions/commit-path-by-profile.md)
- [Amending checkpoints](decisions/amending-checkpoints.md)
- [Loading the tree on demand](decisions/tree-on-demand.md)
- [One state layout, taken up in place](decisions/one-state-layout.md)
- [Small changes to the large case, each by itself](decisions/small-speed-changes.md)
- [Rebuilding the tree and the cache](decisions/rebuilt-tree.md)
- [Following the large case to the disk's limit](decisions/disk-limit.md)
- [Sealing at the main rate](decisions/sealing-at-the-main-rate.md)
- [Sealing in a pipeline, from memory](decisions/sealing-pipeline.md)
- [Sparing the device](decisions/sparing-the-device.md)
- [A yardstick for the main job](decisions/yardstick.md)
- [Where the time goes on one node](decisions/where-the-time-goes.md)
- [The cost of encoding and merging sealed files](decisions/encoding-and-merging.md)
- [A scheduler for background I/O, and buffers in huge pages](decisions/io-scheduler.md)
- [The one-node figures of 0.4.0](decisions/figures-of-0.4.0.md)
- [Opening a ledger with a billion accounts](decisions/opening-a-billion.md)
- [Running a billion accounts](decisions/running-a-billion.md)
- [Keeping the cache when prepared versions are dropped](decisions/keeping-the-cache.md)
- [Getting space back after a mass delete](decisions/mass-delete.md)
- [The commit's path outside the tree](decisions/commit-path.md)
- [Hashing](decisions/hashing.md)
- [Executing a block](decisions/execution.md)
- [Settlement rules: groups, assets, time, holds and owners](decisions/settlement-rules.md)
- [Rules 2: payment ids, credit, closing and supply](decisions/payment-ids.md)
- [Scoped readers](decisions/scoped-readers.md)
- [Staged upgrades](decisions/staged-upgrades.md)
- [The banks' gateway](decisions/gateway.md)
- [The fixed cost of a small commit](decisions/small-commits.md)
- [Reads without io_uring](decisions/reads-without-io-uring.md)
- [The RocksDB layout](decisions/rocksdb-layout.md)
- [Known issues of the stores, and why they are open](decisions/open-limits-of-the-stores.md)
- [Tuning values that left the manual](decisions/tuning-values.md)

## Directories, damage and repair

- [Knowing which files are the node's](decisions/own-files.md)
- [One guard for every writer](decisions/guarded-directories.md)
- [Stamps on outside stores](decisions/stamps.md)
- [Sectors that cannot be read](decisions/bad-sectors.md)
- [Mending a page](decisions/page-repair.md)
- [Mending the state beside commits](decisions/mending-beside-commits.md)
- [Repairing the ledger stores](decisions/ledger-repair.md)
- [Healing](decisions/healing.md)
- [Healing without ending the term](decisions/rejoining.md)
- [The halt record](decisions/halt-record.md)

## Agreement and the network

- [Agreement: terms, the vote log and retries](decisions/agreement.md)
- [Fences](decisions/fences.md)
- [Checking a block before it is logged](decisions/checking-blocks.md)
- [Validators check a new term](decisions/warrants.md)
- [Old copies of validators](decisions/old-copies-of-validators.md)
- [Reads and acknowledgements while pins fail](decisions/reads-and-failing-pins.md)
- [Losses that no rule prevents](decisions/losses-that-no-rule-prevents.md)
- [Going on from a node that stopped in a catch-up](decisions/lagging-survivor.md)
- [When a slow stub gives way](decisions/stub-handover.md)
- [What a client waits when a stub or a node goes](decisions/failover.md)
- [Stubs are known by key](decisions/stubs-by-key.md)
- [Changing the validators while the ledger runs](decisions/changing-members.md)
- [How operators, hosts and clients follow a change of validators](decisions/following-the-validators.md)
- [High rates and bare quorums](decisions/high-rates-and-bare-quorums.md)
- [Where the time goes in a network](decisions/where-the-time-goes-in-a-network.md)
- [Entering an epoch with the engine running](decisions/entering-an-epoch.md)
- [A change of members in the ledger's data](decisions/members-in-the-data.md)
- [Cards, reloads and guests](decisions/cards.md)
- [Spreading blocks to 300 nodes](decisions/dissemination.md)
- [The transport between members, and the gRPC server](decisions/peer-transport.md)
- [Links over long paths that lose packets](decisions/long-links.md)
- [Simulating 120 validators on ordinary links](decisions/simulated-links.md)
- [Compressing a block once](decisions/compress-once.md)
- [Repairing gaps from peers](decisions/repair-from-peers.md)
- [Blocks in shards](decisions/coded-broadcast.md)
- [The coded broadcast on separate machines](decisions/coded-broadcast-on-separate-machines.md)
- [Pacing blocks by the links](decisions/pacing-by-the-links.md)
- [Who is on the other end of a connection](decisions/identities.md)

## History, syncing and backups

- [Keeping history](decisions/keeping-history.md)
- [Reading history: verification, statements and old proofs](decisions/reading-history.md)
- [A statement's entries](decisions/statement-entries.md)
- [How a snapshot is cut, fetched and trusted](decisions/sync-protocol.md)
- [A catalog of a million files](decisions/long-catalogs.md)
- [How fast a node syncs](decisions/sync-speed.md)
- [What a backup or a restore may claim](decisions/backup-claims.md)
- [Backups in a bucket](decisions/backups-in-buckets.md)
- [Retention by age, and only of what is backed up](decisions/retention-by-age.md)
- [What a lease may cost](decisions/leases.md)
- [Only retention and one command delete an archive](decisions/only-one-command-deletes-an-archive.md)
- [An archive is imported as if it were a peer](decisions/importing-archives.md)
- [Sealed files](decisions/sealed-files.md)
- [Sealing in the engine](decisions/sealing.md)
- [Deleting the logs that sealed files replace](decisions/horizons.md)
- [Pruning without old logs](decisions/pruning-without-logs.md)
- [The cold tier](decisions/cold-tier.md)
- [Older history as ranges of the catalog](decisions/ranges.md)
- [Serving history that the engine does not hold](decisions/annexes.md) (superseded by the next)
- [Archives leave the running engine](decisions/archives-leave-the-engine.md)
- [What grows with a long history](decisions/long-history.md)
- [Mending once the old logs are gone](decisions/mending-without-logs.md)
- [Reading below the horizon](decisions/reading-below-the-horizon.md)
- [Reading sealed versions without logs](decisions/reading-without-logs.md)
- [Filling gaps by copying and proving](decisions/filler.md)
- [Gaps that nothing proves](decisions/unproved-gaps.md)
- [One map of a node's history](decisions/one-map-of-history.md)
- [Restoring over data](decisions/restoring-over-data.md)

## Clients

- [A front door that needs no socket meter](decisions/front-door.md)
- [What the Python client checks, and how](decisions/client-verification.md)
- [The Go client, and one table of scenarios](decisions/go-client.md)
- [Signed batches in a client, and times in statements](decisions/signing-clients.md)
- [Exact answers about ranges, and streams that cannot mislead](decisions/exact-answers.md)
- [Whose payment it was](decisions/whose-payment.md)
- [Proving that a payment did not run](decisions/proving-that-a-payment-did-not-run.md)
- [A ledger is known by its id](decisions/a-ledger-is-its-id.md)
- [A hold that may be an orphan is not used](decisions/orphan-holds.md)
- [What a client may conclude from one node's word](decisions/one-nodes-word.md)

## Memory and overload

- [Making `--memory` bound a node](decisions/process-memory.md)
- [One budget for large work](decisions/headroom.md)
- [Lending idle memory to the cache](decisions/lending-to-the-cache.md)
- [Limiting a block by what it costs](decisions/block-limit.md)
- [Overload that feeds itself](decisions/overload.md)
- [The largest inputs, and the work beside the main job](decisions/limits-and-other-work.md)

## Measurements

- [Where a transfer's processor time goes](decisions/processor-time.md)
- [Comparing with the peers and the RocksDB layout](decisions/comparison.md)
- [One-node runs of 0.4.0](decisions/one-node-runs.md)
- [What the correctness fixes cost one node](decisions/cost-of-the-fixes.md)
- [Performance of earlier releases](decisions/performance-of-earlier-releases.md)
- [The first cluster](decisions/first-cluster.md)
- [Running on separate machines](decisions/network-runs.md)
- [Network runs of earlier releases](decisions/network-runs-of-earlier-releases.md)

## Testing

- [Fault testing](decisions/fault-testing.md)
- [Putting weakened tests back](decisions/weakened-tests.md)
- [Simulating whole clusters](decisions/simulation.md)
- [Checking a real network against its promises](decisions/chaos.md)
- [Checking that history outlasts every step](decisions/inventory.md)
- [Checking what the commands claim](decisions/model-test.md)
- [Folders that show the design](decisions/source-folders.md)
- [A thin disk, to run a node at full size](decisions/thin-disk.md)
- [The schedule of CI](decisions/ci-schedule.md)
