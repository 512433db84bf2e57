#include "merkle/ledger_leaves.h"

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "merkle/accumulator.h"
#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr std::uint8_t kHeaderLeafKind = 0x00;
constexpr std::uint8_t kTransactionLeafKind = 0x01;

constexpr std::size_t kLeavesPerTask = 512;
// Leaves are copied together to be hashed, about this much at a time, which stays in the cache.
constexpr std::size_t kBatchBytes = 128 << 10;
// The two tags and the four lengths of a leaf that is in a batch.
constexpr std::size_t kMostFramingBytes = 2 + 4 * 3;

void AppendTransactionLeaf(std::string& out, const TransactionRecords& records) {
  PutByte(out, kTransactionLeafKind);
  PutBytes(out, records.transaction);
  PutBytes(out, records.outcome);
  PutBytes(out, records.events);
  PutBytes(out, records.write_set);
}

// The same leaf, hashed where it lies.
Hash HashInPlace(const TransactionRecords& records) {
  Sha256Stream stream;
  std::string framing{kAccumulatorLeafTag, kTransactionLeafKind};
  for (const std::string_view field :
       {records.transaction, records.outcome, records.events, records.write_set}) {
    PutVarint(framing, field.size());
    stream.Add(std::exchange(framing, {}));
    stream.Add(field);
  }
  return stream.Finish();
}

// Hashes the leaves of the transactions from `first` on, until `out` is full.
void HashTransactions(const ExecutedBlock& block, std::size_t first, std::span<Hash> out) {
  const auto next = [&] {
    return TransactionRecords{(*block.transactions)[first], (*block.outcomes)[first],
                              (*block.events)[first], (*block.write_sets)[first]};
  };
  const auto next_bytes = [&] {
    const auto [transaction, outcome, events, write_set] = next();
    return kMostFramingBytes + transaction.size() + outcome.size() + events.size() +
           write_set.size();
  };
  std::string bytes;
  std::vector<std::string_view> batch;
  batch.reserve(out.size());
  while (!out.empty()) {
    if (next_bytes() > kBatchBytes) {
      out.front() = HashInPlace(next());
      out = out.subspan(1);
      ++first;
      continue;
    }
    // It never grows beyond this, so the views stay good.
    bytes.reserve(kBatchBytes);
    bytes.clear();
    for (batch.clear(); batch.size() < out.size() && bytes.size() + next_bytes() <= kBatchBytes;
         ++first) {
      const std::size_t begin = bytes.size();
      bytes.push_back(kAccumulatorLeafTag);
      AppendTransactionLeaf(bytes, next());
      batch.push_back(std::string_view(bytes).substr(begin));
    }
    Sha256Many(batch, out.first(batch.size()));
    out = out.subspan(batch.size());
  }
}

}  // namespace

Hash HeaderHash(const Header& header) { return Sha256(EncodeHeader(header)); }

std::string HeaderLeaf(const Header& header) {
  std::string leaf;
  PutByte(leaf, kHeaderLeafKind);
  return leaf.append(EncodeHeader(header));
}

std::string TransactionLeaf(const TransactionRecords& records) {
  std::string leaf;
  AppendTransactionLeaf(leaf, records);
  return leaf;
}

Hash HeaderLeafHash(const Header& header) { return AccumulatorLeafHash(HeaderLeaf(header)); }

Hash TransactionLeafHash(const TransactionRecords& records) { return HashInPlace(records); }

std::vector<Hash> VersionLeafHashes(const Header& parent, const ExecutedBlock& block,
                                    WorkerPool* workers) {
  const std::size_t count = block.transactions->size();
  TF_CHECK(block.outcomes->size() == count && block.events->size() == count &&
           block.write_sets->size() == count);
  std::vector<Hash> hashes(1 + count);
  hashes.front() = HeaderLeafHash(parent);
  const auto hash_range = [&](std::size_t begin, std::size_t end) {
    HashTransactions(block, begin, std::span(hashes).subspan(1 + begin, end - begin));
  };
  if (workers != nullptr) {
    workers->ForRanges(count, kLeavesPerTask, hash_range);
  } else {
    hash_range(0, count);
  }
  return hashes;
}

std::vector<Hash> VersionLeafHashes(const Header& parent, const BlockRecords& records,
                                    WorkerPool* workers) {
  return VersionLeafHashes(parent,
                           ExecutedBlock{.transactions = &records.transactions,
                                         .outcomes = &records.outcomes,
                                         .events = &records.events,
                                         .write_sets = &records.write_sets},
                           workers);
}

}  // namespace tallyfold
