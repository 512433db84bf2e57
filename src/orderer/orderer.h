#pragma once

// The ordering stub, which stands where a consensus engine would. It cuts blocks, collects the
// votes on them, and hands out certificates. It is trusted not to lie, but not to survive: it has
// no disk, and any number may run, of which one at a time holds a term (A3).

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/transport.h"
#include "protocol/block_stage.h"
#include "protocol/certificate.h"
#include "protocol/epoch_host.h"
#include "protocol/genesis.h"
#include "protocol/status.h"
#include "protocol/timing.h"
#include "settlement/orphan_holds.h"

namespace tallyfold {

struct OrdererOptions {
  Genesis genesis;  // Its state is not read.
  NodeId self{};
  std::optional<SigningKey> key;
  Timing timing;
  // The least time between blocks that are not full. By default it is 0.2 ms for each validator,
  // and 4 ms or more, and a small block waits up to 25 ms for the last to be acknowledged. The stub
  // stretches it by itself when commits are slow.
  std::optional<Duration> block_interval;
  // A block is full at this many transactions. One submission is never split.
  std::size_t block_transactions = 10'000;
  // How many validators the stub, or a relay, sends each bulletin to. With more validators than
  // this, blocks go in shards.
  std::size_t fan_out = 11;
  // A smaller block goes whole, since its shards' labels and proofs would outweigh the copies.
  std::size_t least_coded_bytes = 4096;
  // Transactions that wait for a block. Beyond this, replicas keep theirs and push back.
  std::size_t queue_bytes = std::size_t{64} << 20;
  // For checking votes.
  std::size_t threads = 4;
  EpochHost epochs;
  OrphanHolds orphans;
  StageObserver on_stage;  // It may be empty.
};

struct OrdererStatus {
  bool ordering = false;        // Otherwise it stands by, or is taking a term.
  std::string obstacle;         // Why it cannot take a term, or nothing can commit.
  std::size_t unlisted_by = 0;  // Validators that have said so lately.
  Duration blocked_for{};       // Since it last had a sign that the ledger can commit.
  Epoch epoch{};
  Term term{};
  Version ordered{};
  Version certified{};
  Version acknowledged{};
  std::size_t queued_transactions = 0;
  std::size_t validators_heard = 0;  // Lately.

  // These count from the start of the process.
  std::uint64_t terms_taken = 0;
  std::uint64_t blocks_ordered = 0;
  std::uint64_t transactions_ordered = 0;
  std::uint64_t retries_shared = 0;  // Given their original's place, and not ordered again.
  std::uint64_t reminders_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  // For each block, from its cutting until a quorum holds its marker.
  LatencyHistogram ordered_to_acknowledged;
};

// Any thread may call it.
class Orderer : public Receiver {
 public:
  // The runtime and the transport must outlive the stub, and the transport must stop delivering
  // before it goes.
  static Result<std::unique_ptr<Orderer>> Start(OrdererOptions options, Runtime& runtime,
                                                Transport& transport);

  // For a stub that is about to stop. It goes on ordering until a standby has claimed the next
  // term, and takes none afterwards. Blocks for ten heartbeats at most, and not at all with no
  // standby.
  virtual void Resign() = 0;

  virtual OrdererStatus status() const = 0;
  // The handovers into the epoch that it is in.
  virtual MemberChain members() const = 0;
  // Offers handovers that the process has verified. It never blocks.
  virtual void LearnMembers(MemberChain chain) = 0;
};

}  // namespace tallyfold
