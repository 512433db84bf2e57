#pragma once

// A shard's base: its keys and values at one version, written by a load or by pruning. The change
// log starts where the base leaves off, and the pages and the tree can be rebuilt from the two.
//
// The data file holds chunks in the order that they arrived, each made of checksummed blocks. The
// index file lists the blocks in hash order, and its name makes the base exist.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "stores/paged/format/files.h"
#include "stores/paged/history/block_list.h"
#include "stores/state.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

struct BaseFiles {
  FileFamily data;
  FileFamily index;
};

static_assert(kLargestEntryBytes < 1 << 24, "A block's length must be able to describe an entry.");

// Immutable. Any thread may call it.
class Base {
 public:
  struct Opened {
    std::shared_ptr<const Base> base;
    std::string outline;  // The shape of the tree at the base's version.
  };
  // Opens the newest. kCorrupt if there is none.
  static Result<Opened> Open(const BaseFiles& files);

  Base(BaseFiles files, Version version, std::uint64_t log_position, std::shared_ptr<File> file,
       BlockList blocks);

  // Writes the index, and so makes this the base that Open finds.
  Status Publish(std::string_view outline) const;

  Version version() const { return version_; }
  // The start of this version's frame in the change log. Nothing before it is needed.
  std::uint64_t log_position() const { return log_position_; }
  const BlockList& blocks() const { return blocks_; }
  std::uint64_t data_bytes() const { return blocks_.data_bytes(); }
  std::size_t memory_bytes() const { return blocks_.memory_bytes(); }

  // Calls `found` with the index of each hash, which must all be in the base, and in order.
  using Found = std::function<Status(std::size_t, std::string_view key, std::string_view value)>;
  Status Find(std::span<const Hash> key_hashes, const Found& found) const;
  // The same for hashes that need not be in the base. It passes over those.
  Status FindAny(std::span<const Hash> key_hashes, const Found& found) const;

  // Reads about `limit_bytes` of blocks from `next_block`, and moves that past them.
  Result<EntryList> Read(std::size_t& next_block, std::size_t limit_bytes) const;

  // For repair.

  // The entries whose tops are from `first` to `last`.
  Result<EntryList> ReadRange(std::uint64_t first, std::uint64_t last) const;
  // The same base, for a log that starts again with its version.
  Base AtLogStart() const { return {files_, version_, 0, file_, blocks_}; }
  // Durably puts a damaged block back. kCorrupt if the entries do not fill it exactly.
  Status RewriteBlock(std::size_t index, const EntryList& entries) const;

 private:
  struct Run;
  Result<Run> ReadBlocks(std::span<const std::size_t> indexes) const;

  const BaseFiles files_;
  const Version version_;
  const std::uint64_t log_position_;
  const std::shared_ptr<File> file_;
  const BlockList blocks_;
};

// Appends chunks to a data file. For one thread at a time.
class BaseWriter {
 public:
  // Keeps the whole chunks that an earlier try left, if it synced each before starting the next.
  static Result<std::unique_ptr<BaseWriter>> Open(const BaseFiles& files, Version version);

  BaseWriter(BaseFiles files, Version version, std::shared_ptr<File> file);

  std::vector<Prefix> chunks() const;
  bool Covers(const Prefix& prefix) const;
  // Replaces any chunks under `prefix`. After an error the chunk is not recorded, and the next one
  // is written over it.
  Status Append(const Prefix& prefix, const EntryList& entries, bool sync);
  Result<std::shared_ptr<const Base>> Finish(std::uint64_t log_position);

 private:
  struct StoredChunk {
    Prefix prefix;
    std::vector<BaseBlock> blocks;
    std::uint64_t end = 0;
  };

  Status Recover();
  Result<StoredChunk> ReadHeader(std::uint64_t offset, std::uint64_t file_bytes) const;
  Status Secure(const StoredChunk& chunk, bool is_durable);
  Status MarkDurable(std::uint64_t end);
  Status DropUnrecorded();
  void Record(StoredChunk chunk);

  const BaseFiles files_;
  const Version version_;
  const std::shared_ptr<File> file_;
  std::map<Prefix, std::vector<BaseBlock>> chunks_;
  std::uint64_t end_ = 0;
  bool unsynced_ = false;
  bool has_failed_ = false;  // The last Append may have left bytes behind.
};

// Appends those of `from` whose tops are from `first` to `last`.
void AppendRange(const EntryList& from, std::uint64_t first, std::uint64_t last, EntryList& to);

// A block's entries, without their key hashes. Appends to `entries`.
Status DecodeBaseBlock(std::string_view bytes, EntryList& entries);

// Binds a piece of a data file to its version and offset.
inline std::uint64_t BaseLabel(Version version, std::uint64_t offset) {
  return (Number(version) << 40) + offset;
}

}  // namespace tallyfold::paged
