# Checking a real network against its promises

**Problem.** The simulation runs the replica on a simulated clock, disk and network, and its oracle is
C++ that was written beside the node. It cannot show a mistake in gRPC, TLS, real files, real threads
or process start-up, nor one that the node and the oracle share. So real processes had to be broken
under load, and judged by something with no code in common.

## Decisions

The options below were reasoned about, not measured.

- **Replay the ledger's own order; do not search for one.** A linearizability search is exponential, and
  would not finish on a million transactions. The ledger publishes its order, so the checker takes only
  the transactions from the stream, computes everything else, and holds each answer to the version that
  it names. Time matters in just a few comparisons: freshness, commit points and silence.
- **Follow the stream during the run.** Reading the ledger at the end is simpler, but 300 nodes fit on one
  disk only if they prune. Following it also catches a version that is served and later replaced.
- **Record the API's own messages.** A format of our own would be smaller, but the recorder would have to
  interpret replies, and could hide what it misread.
- **Digests for the final histories.** 300 copies of the ledger do not fit. Each node's stream is hashed by
  version, and the checker compares that with the one copy that it has replayed.
- **Go, not Python.** A minute at 15,000 tx/s takes tens of millions of hashes to give every root. Go also
  has the stock ICS-23 and RFC 6962 verifiers.
- **Look at the disk after every crash, before the restart.** A restarted node catches up within moments,
  which would hide a commit that it had lost. A start also rewrites the vote log.
- **Plant violations in a real record.** A made-up one would test the checker against the author's idea of
  a node.

## Mistakes in the harness

- The first run with faults lost every connection after a blackout, though all the nodes were serving.
  gRPC's blocking client reconnects only while some call waits, and calls on a failed channel return at
  once. The recorder now replaces a failed channel. That run was abandoned and is not counted.
- The final reads are often the first to meet a flipped bit. The node refused the read and began its
  repair, as it should, and the recorder gave up on it, so the checker reported that it had not
  converged. The checker was left as it was. The recorder now asks again, so the repair must finish and the
  repaired history must match.
