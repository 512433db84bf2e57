# Checking what the commands claim

**Problem.** Chaos runs found no wrong value in release 0.2.0. Yet its `submit` printed `ok` for payments
that never ran, its backups exited 0 and did not restore, and its restores forked the ledger. Some thirty
scripts showed this, each written after the fact. The checker sees gRPC messages, so nothing compared an
exit code or a printed line with the ledger.

## Decisions

The options were reasoned about, not measured, unless a number is given.

- **Take the order from the ledger, and compute the rest.** A model that predicts each version needs one
  client at a time, and several of the faults need two. So the model streams the transactions with stock gRPC,
  and computes outcomes and state roots itself.
- **Make every operation unique, and count its runs.** A client's number cannot identify a payment, since
  the numbering is under test. A step says how often an operation may run before it sends it, and takes that
  back if a client says that it surely did not. One counter then catches a double payment, a refusal that ran and
  a line that should never have been sent, even when the run comes many steps later.
- **Shuffle the kinds; do not draw them by weight.** With 53 kinds, independent draws need about 240 steps to
  meet them all. A shuffle needs 53.
- **Short episodes on new clusters.** One long run would grow the history, but its first violation would spoil
  the model for all that follows, and its seed would take an hour to repeat.
- **A relay, in place of timing.** A kill that lands between two requests is rare. A follower that passes on half a
  request, or loses one reply, makes the same state every time. One step uses the relay with no lie, because
  a broken relay would otherwise pass every test of lies.
- **No Hypothesis.** Its shrinking repeats an example many times and needs the same result each time. A step
  here takes a second or two, and real processes do not repeat.

## What it catches in 0.2.0

The program and the Python client were those of a24a0fd. That client has no `blocks(after=)`, so a copy of the test
resumed by version, as its manual said. With all kinds shuffled, **each of the seeds 1 to 20 failed within three steps.**

An episode ends at its first violation, so each kind was then run alone, or in turns with `prune` where it
needs a pruned node (marked †). Where an earlier check hid a fault, the copy skipped that check, or saved the file the same way
each time (marked ‡). Ranges are over three seeds.

| Fault | Kind | Rule | Steps |
|---|---|---|---|
| A file that is saved again pays again | `submit_again` | `once` | 1 |
| An identical file exits 0 and pays nobody | `submit_again` ‡ | `replay` | 1 |
| Other content under a used name or number gets `ok` | `reuse_name`, `reuse_number` | `conflict` | 1 |
| The Python client runs the rest of such a batch | `client_restarts` | `once` | 1 |
| Senders of one block share its `ok` | `submit_blocks_together`, `repeat_old_receipt` | `receipt` | 1 |
| A half-done file cannot finish after pruning | `finish_after_pruning` ‡ | `exit-code` | 1 |
| A refused payment runs | `refuse_after_doubt` | `refusal` | 1 |
| `submit` takes a follower's word | `lie_about_outcomes` | `receipt` | 1 |
| Forked or same-named clients share receipts | `client_forks`, `clients_share_name`, `clients_race` | `receipt` | 1 |
| Piped input is cut short | `submit_slow_pipe` | `receipt` | 1 |
| A payment is misdated; an old header passes for the newest | `lie_about_dates`; the same ‡ | `statement`; `fresh` | 1 |
| A statement stops at the floor, and lists it as a change | `client_reads` †, `read_statement` † | `statement` | 6 to 8 |
| The oldest version cannot be proved | `read_oldest` † | `oldest` | 6 to 8 |
| A stream misses a restored history | `restore_network` | `stream` | 1 |
| A cut-off node's stream stays silent | `stream_from_cut_off_node` | `cut-off` | 1 |
| Large balances are bare numbers | `large_balances` | `output` | 1 |
| `--full` writes nothing | `back_up_in_full` | `backup` | 1 |
| A new backup extends, or claims, versions whose snapshot has lost a file | `damage_backup` | `backup` | 1 |
| A backup skips versions and exits 0 | `back_up_after_pruning` | `backup` | 1 |
| A cut-off node's backup is stale | `back_up_from_cut_off_node` | `fresh` | 1 |
| A backup restores against another genesis | `verify_strangers` | `backup` | 1 |
| Half-restored, older or empty validators order a backed-up version again | `restore_network`, with each of the three | `restore` | 1 |
| A half-restored directory verifies | `restore_killed` | `restore` | 1 |
| A restore deletes an operator's `archive` | `restore_beside_own_files` | `own-files` | 1 |
| A node that is far behind deletes its history | `fall_behind` | `history` | 1 |
| So does one flipped bit | `flip_bit` † | `history` | 8 |
| Resyncs in turn lose history | `resync_in_turn` † | `history` | 3 to 5 |
| Forgetting forks the ledger | `forget_in_turn` | `one-ledger` | 1 |
| A validator votes into a deleted log | `delete_vote_log` | `vote-log` | 1 |

**Two faults were not caught.** A restore that cannot start over after a lost write passed 12 steps of `restore_killed` ‡.
Its script uses 50,000 accounts, so that the damage escapes recovery, and an episode has a few hundred keys. And restored nodes that
serve but never commit were not seen, because the fork ends those episodes first. Both have tests of their own.

## What went wrong

- Resyncs in turn lost nothing at first, since a short history is filled in before the next node is told. The step now slows
  the syncs of the archive. Slowing all its operations made one resync take 26 s.
- `back_up_in_full` passed on 0.2.0, because the last folder happened to be a snapshot. It now makes an incremental one first.
- A violation halfway through a version left that half in the model, and other threads then reported a third run of a payment
  that had run twice. The first violation now latches.

## What it found since

A backup from a node that has pruned version 0 cannot prove the opening state. `backup verify` said so, but `restore --genesis`
accepted other opening balances without a word. It now says so too. The test had demanded a refusal. It now accepts that
statement instead, but only from a source that may have pruned version 0.

A node that was started at once after `kill -9` found its data directory still locked, and exited, because a dying process lets go
of its pid file first. That happened once. A starting node now outwaits that lock. The test also waits for the process to end, as chaos runs do.

A validator whose old image was one version below every peer's floor was `stranded`, since a peer supplies only the blocks
above its floor. The test had waited for it, counting a paused follower as a holder. It now replaces that disk, as the manual says.

## New rules in the checker of chaos runs

`history`, `healing` and `conflicts` each have planted violations. Two were also seen to fail on real builds from before their
fixes, in one run of 45 s: `healing` 169 times, and `conflicts` 227 times. `healing` does not rest on a validator's own word. A stub
that orders in a term had a quorum's grants, so a validator that starts later must hear of that term, and end above it.
