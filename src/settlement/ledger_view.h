#pragma once

// Questions about accounts and clients, answered from an engine's snapshots.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>

#include "settlement/block.h"
#include "settlement/transaction.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Where a transaction ran, and how it ended.
struct Receipt {
  Version version{};
  std::uint32_t index = 0;
  Outcome outcome = Outcome::kOk;
  FailedStep step;
  std::optional<Outcome> first;

  Verdict verdict() const { return {outcome, step, first}; }

  friend bool operator==(const Receipt&, const Receipt&) = default;
};
Result<Receipt> DecodeReceipt(Version version, std::size_t index, std::string_view outcome);

Result<Rules> RulesAt(const Snapshot& snapshot);
// Nothing before the first change.
Result<std::optional<MemberRecord>> MembersAt(const Snapshot& snapshot);

// Zero before the first tick.
Result<std::uint64_t> TimeAtVersion(const Engine& engine, Version version);

// The last version up to `newest` whose ledger time is at most `time`. It is kPruned unless the
// engine holds that version and the next.
Result<Version> VersionAtTime(const Engine& engine, Version newest, std::uint64_t time);

// Zero for a client that has sent nothing.
Result<std::uint64_t> LastSequence(const Snapshot& snapshot, std::string_view client);

// Waits for the memory to read the snapshot's records. It fails with kCancelled, and never with
// kOverloaded, which would tell a submitter that nothing was ordered.
Result<std::unique_ptr<Pin>> BorrowToRead(const Engine& engine, const Snapshot& snapshot);

// Finds the transaction that used up a client's sequence number. There is no index: it searches
// the history of the client's key, and scans one block. Any thread may call it.
class ReceiptFinder {
 public:
  // It sees the versions up to `newest`. It borrows the memory to scan a block, unless the caller
  // gives a way to `claim` that.
  using Claim = std::function<Status(std::uint64_t bytes)>;
  ReceiptFinder(const Engine& engine, Version newest, Claim claim = nullptr)
      : engine_(engine), newest_(newest), claim_(std::move(claim)) {}

  // Nothing if the number is unused, and kPruned if it was used in a version that is not held.
  // `visit` sees every transaction that used up a number in the block that is scanned, so whoever
  // wants many receipts need not have a block read twice. It also sees each good cover, under the
  // first number of its batch.
  using Visitor = std::function<void(const Sender&, const Receipt&, std::string_view transaction)>;
  Result<std::optional<Receipt>> Find(const Sender& sender, const Visitor& visit = {}) const;

 private:
  Result<std::optional<Receipt>> Scan(Version version, const Sender& sender,
                                      const Visitor& visit) const;

  const Engine& engine_;
  const Version newest_;
  const Claim claim_;
};

// kUnavailable if the engine refuses this version only for now, so that nobody may call it pruned.
Status CheckNotAway(const Engine& engine, Version version);

}  // namespace tallyfold
