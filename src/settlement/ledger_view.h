#pragma once

// Questions about accounts and clients, answered from an engine's snapshots.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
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

  friend bool operator==(const Receipt&, const Receipt&) = default;
};

// Zero for a client that has sent nothing.
Result<std::uint64_t> LastSequence(const Snapshot& snapshot, std::string_view client);

// Finds the transaction that used up a client's sequence number. There is no index: it searches
// the history of the client's key, and scans one block. It remembers that block, so keep one
// finder for a run of retries. One thread at a time may call it.
class ReceiptFinder {
 public:
  // It sees the versions up to `newest`.
  ReceiptFinder(const Engine& engine, Version newest) : engine_(engine), newest_(newest) {}

  // Nothing if the number is unused, and kPruned if it was used below the history floor.
  Result<std::optional<Receipt>> Find(const Sender& sender);

 private:
  // A client's last sequence number as of a version.
  struct Sample {
    std::uint64_t version = 0;
    std::uint64_t sequence = 0;
  };

  Result<Sample> SampleAt(std::uint64_t version, std::string_view client) const;
  // The oldest version, down to `floor`, at which the number is used. It is used at `newest`.
  Result<Version> FirstUse(const Sender& sender, const Sample& newest, Version floor) const;
  Status Remember(Version version, std::string_view client);

  const Engine& engine_;
  const Version newest_;
  // For each client that was asked about, its receipts in one block, by sequence.
  std::map<std::string, std::map<std::uint64_t, Receipt>, std::less<>> remembered_;
};

}  // namespace tallyfold
