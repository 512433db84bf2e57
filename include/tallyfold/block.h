#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// What validators sign for a version. It depends only on the genesis and the blocks.
struct Header {
  Hash ledger;      // SHA-256 of the ledger id.
  Hash validators;  // Names the validator set.
  Version version{};
  Hash parent;  // The hash of the previous version's header. Zero at genesis.
  Hash block;   // The hash of the ordered block. Zero at genesis.
  Hash state_root;
  Hash accumulator_root;
  std::uint64_t accumulator_size = 0;

  friend bool operator==(const Header&, const Header&) = default;
};

// The canonical bytes: the fields in order, with numbers as 8 bytes big-endian.
inline constexpr std::size_t kHeaderBytes = 208;
std::string EncodeHeader(const Header& header);
Result<Header> DecodeHeader(std::string_view bytes);

// One key's new value, or its deletion.
struct Update {
  Hash key_hash;
  std::string_view key;
  std::optional<std::string_view> value;
};

// A transaction's write set is its writes end to end, each appended by this function.
void AppendWrite(std::string& write_set, std::string_view key,
                 std::optional<std::string_view> value);

struct Write {
  std::string_view key;
  std::optional<std::string_view> value;
};
// The result points into `write_set`.
Result<std::vector<Write>> DecodeWriteSet(std::string_view write_set);

// What the four ledger lists hold for one version, with one item for each transaction. Only
// write sets mean anything to the engine.
struct BlockRecords {
  ByteList transactions;
  ByteList outcomes;
  ByteList events;
  ByteList write_sets;

  friend bool operator==(const BlockRecords&, const BlockRecords&) = default;
};

// One item of each of those lists.
struct StoredTransaction {
  std::string transaction;
  std::string outcome;
  std::string events;
  std::string write_set;

  friend bool operator==(const StoredTransaction&, const StoredTransaction&) = default;
};

// A version's records, with all that it takes to check them against its header. At version 0
// only the header is set.
struct VersionRecords {
  Header header;
  Header parent;
  std::vector<Hash> parent_frontier;  // Of the accumulator.
  BlockRecords records;

  friend bool operator==(const VersionRecords&, const VersionRecords&) = default;
};
std::string EncodeVersionRecords(const VersionRecords& version);
Result<VersionRecords> DecodeVersionRecords(std::string_view bytes);
// kCorrupt unless the header commits to all the rest.
Status CheckVersionRecords(const VersionRecords& version);

// The engine refuses a larger item in any list, and a block whose lists together are larger.
inline constexpr std::size_t kMaxRecordBytes = std::size_t{64} << 20;
inline constexpr std::size_t kMaxBlockRecordsBytes = std::size_t{1} << 30;

// The engine's input. It views memory that need only outlive the call that takes it.
struct ExecutedBlock {
  Hash block_hash;
  const ByteList* transactions = nullptr;
  const ByteList* outcomes = nullptr;
  const ByteList* events = nullptr;
  const ByteList* write_sets = nullptr;
  // The last write to each key in `write_sets`, in ascending order of key hash. It may delete a
  // key that is absent.
  std::vector<Update> updates;
  // What its header names, if the validators have changed. Otherwise that is its parent's.
  std::optional<Hash> validators;
};

// The `updates` of a block with these write sets. The result points into them.
Result<std::vector<Update>> UpdatesOf(const ByteList& write_sets);

// Builds the engine's input one transaction at a time. One thread at a time may call it.
class BlockBuilder {
 public:
  // These join the next transaction that is added. With none, the engine refuses the block.
  void Put(std::string_view key, std::string_view value);
  void Delete(std::string_view key);

  void AddTransaction(std::string_view transaction, std::string_view outcome = {},
                      std::string_view events = {});

  const BlockRecords& records() const { return records_; }
  // The result points into the builder, and lasts until the builder changes.
  ExecutedBlock Build(const Hash& block_hash) const;

 private:
  BlockRecords records_;
  std::string write_set_;
};

}  // namespace tallyfold
