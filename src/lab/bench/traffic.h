#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "base/worker_pool.h"
#include "protocol/cover_signing.h"
#include "settlement/block.h"
#include "settlement/generated_names.h"
#include "settlement/workload.h"
#include "tallyfold/engine.h"

namespace tallyfold::bench {

enum class Work : std::uint8_t {
  kTransfers,
  kOpens,     // Each transaction creates an account.
  kWrites,    // Each overwrites a record.
  kDeletes,   // Each deletes a record or writes it again, at even odds.
  kSigned,    // Transfers between owned accounts, in signed batches of 250.
  kPayments,  // As signed, under rules 2, and each is a payment with an id.
  kGroups,    // Each is a group of two transfers.
};

// Of the accounts and clients of signed work.
inline constexpr std::string_view kOwnedNames = "B/";

struct TrafficOptions {
  Work work = Work::kTransfers;
  std::uint64_t keys = 0;
  GeneratedNames names;
  std::size_t record_bytes = 0;
  Skew skew = Skew::kZipf;
  std::uint64_t drift_transactions = 0;  // How long a key keeps its popularity. Zero is for ever.
  std::size_t block_transactions = 0;
  std::uint64_t seed = 0;

  bool uses_records() const { return work == Work::kWrites || work == Work::kDeletes; }
  bool signs() const { return work == Work::kSigned || work == Work::kPayments; }
  Rules rules() const;
};

// Makes the benchmark's blocks, and follows what they must do to a sample of the keys: the hottest
// and an even spread of the rest. One thread at a time may call the methods that are not const.
class Traffic {
 public:
  explicit Traffic(const TrafficOptions& options);

  // Takes up the chain, the clients' sequences and the sample from the newest version.
  Status Begin(const Snapshot& snapshot);
  BlockPointer NextBlock(WorkerPool& workers);
  // Proves the sample and the sequences, at the version of the last block that was made.
  Status Check(const Snapshot& snapshot) const;

  // Reads every key once.
  Status ReadAll(const Snapshot& snapshot, WorkerPool& workers) const;

  // The state key of an item, picked with the traffic's skew or evenly.
  std::string PickKey(std::mt19937_64& random) const {
    return KeyOf(picker_.Pick(random, earlier_ + generated_));
  }
  std::string PickAnyKey(std::mt19937_64& random) const { return KeyOf(random() % options_.keys); }

 private:
  // What a transaction does to a sampled key: adds to its balance, or replaces its value.
  struct Change {
    std::size_t sample = 0;
    std::optional<std::int64_t> added;
    Value value;
  };
  struct Part {
    ByteList transactions;
    std::vector<Change> changes;
  };

  void ChooseSample();
  std::string KeyOf(std::uint64_t item) const;
  ByteList Preamble() const;
  void GeneratePart(std::uint64_t first, std::uint64_t end, std::mt19937_64& random,
                    Part& part) const;
  void Generate(std::uint64_t number, std::mt19937_64& random, Part& part) const;
  void Note(std::uint64_t item, Change change, Part& part) const;

  const TrafficOptions options_;
  const KeyPicker picker_;
  const std::uint64_t turn_;  // How many transactions each client sends before the next one does.
  const SigningKey key_;
  Hash ledger_;
  std::vector<std::string> clients_;
  std::vector<std::uint64_t> first_sequences_;
  absl::flat_hash_map<std::uint64_t, std::size_t> sample_of_item_;
  std::vector<std::string> sample_keys_;
  std::vector<Value> sample_values_;
  std::uint64_t earlier_ = 0;  // The transactions that the ledger had at the start.
  std::atomic<std::uint64_t> generated_ = 0;
  Version version_{};
  Hash parent_;
};

// Gets the keys with their proofs, and checks each against the snapshot's state root.
Result<std::vector<Value>> ReadProved(const Snapshot& snapshot, std::span<const std::string> keys);

}  // namespace tallyfold::bench
