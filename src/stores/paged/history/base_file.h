#pragma once

// One file of a shard's base: the keys and values under one place.
//
// The data file holds chunks in the order that they arrived, each a run of sectors with parity
// that is made of sealed blocks. The index file lists the blocks in hash order, and its name makes
// the file count. A long list is read only when it is first needed, since together they grow with
// the state. The files of formats 1 to 4 have no parity, and are only read.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "stores/paged/history/base_folder.h"
#include "stores/paged/history/block_list.h"
#include "tallyfold/types.h"

namespace tallyfold::paged {

static_assert(kLargestEntryBytes < 1 << 24, "A block's length must be able to describe an entry.");
inline constexpr std::size_t kBlockSealBytes = sizeof(std::uint64_t);
inline constexpr std::uint64_t kLargestBaseFileBytes = std::uint64_t{1} << 40;

// The tops from `first` to `last`.
struct TopRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  static TopRange Of(const Place& place) { return {place.bits, place.last()}; }
  bool Contains(std::uint64_t top) const { return first <= top && top <= last; }
};

// What it holds never changes. Any thread may call it.
class BaseFile {
 public:
  // A block's offset is its chunk's, plus where it starts in that chunk's stream.
  struct StoredChunk {
    std::uint64_t offset = 0;
    std::uint64_t data_sectors = 0;

    std::uint64_t end() const { return offset + parity::RunBytes(data_sectors); }
  };
  // What an index says beside where things are.
  struct Age {
    // A repair may have put in some keys as they were at a later version than the file's own.
    Version newest{};
    // The start of the frame of the file's version in the change log, or less if that had gone.
    std::uint64_t log_position = 0;
  };

  static Result<std::shared_ptr<const BaseFile>> Open(const BaseFolder& folder,
                                                      const BaseName& name);
  // The chunks are in the order of the file.
  BaseFile(BaseFolder folder, const BaseName& name, const Age& age, std::shared_ptr<File> file,
           std::vector<StoredChunk> chunks, BlockList blocks);
  // The same, with the list of this many blocks still in the open index.
  BaseFile(BaseFolder folder, const BaseName& name, const Age& age, std::shared_ptr<File> file,
           std::vector<StoredChunk> chunks, std::size_t block_count, std::shared_ptr<File> index);

  // Durably writes the index, and so makes the file one that Base::Open finds.
  Status Publish() const;
  // The same, for a log that starts again with the file's version.
  Status PublishAtLogStart() const;

  const BaseName& name() const { return name_; }
  const Age& age() const { return age_; }
  const std::string& path() const { return file_->path(); }
  std::string index_path() const { return folder_.PathOf(BaseFolder::Kind::kIndex, name_); }
  // Reads the list of blocks, unless it is in memory. It then stays there.
  Status ReadIndex() const;
  // This and Read need that list.
  const BlockList& blocks() const;
  bool has_blocks() const { return has_blocks_; }
  // About what the keys and values take.
  std::uint64_t data_bytes() const { return data_bytes_; }
  std::uint64_t file_bytes() const;
  // With the list of blocks, whether or not it has been read.
  std::size_t memory_bytes() const {
    return list_bytes_ + chunks_.capacity() * sizeof(StoredChunk);
  }

  // Calls `found` with the index of each hash that the file has. They are in order.
  using Found = std::function<Status(std::size_t, std::string_view key, std::string_view value)>;
  Status FindAny(std::span<const Hash> key_hashes, const Found& found) const;

  enum class BadSectors : std::uint8_t { kMended, kRefused };
  // Reads about `limit_bytes` from the start of some blocks, and moves that past them.
  Result<EntryList> Read(BlockList::Range& blocks, std::size_t limit_bytes,
                         BadSectors bad_sectors = BadSectors::kMended) const;

  // These two write back what they can mend if the folder allows that, and otherwise report it.

  Status CheckIndex() const;
  // Checks about `budget_bytes` from `cursor`, which starts at 0, and moves that past them even if
  // they are damaged. It returns their size, or 0 at the end. Without parity it keeps to `used`.
  Result<std::uint64_t> Scrub(std::uint64_t& cursor, std::uint64_t budget_bytes,
                              TopRange used) const;
  // The keys of those blocks under `used` that do not read, a megabyte or so at a time. They
  // ascend, and each may start with the top at which the one before it ends.
  Result<std::vector<TopRange>> FindLost(TopRange used) const;

 private:
  struct Entries;
  struct Stretch;
  Result<Entries> ReadBlocks(std::span<const std::size_t> indexes, BadSectors bad_sectors) const;
  Result<std::string> ReadRuns(std::span<const std::size_t> indexes, BadSectors bad_sectors) const;
  std::vector<Stretch> StretchesOf(std::span<const std::size_t> indexes) const;
  // These two append the blocks without their seals, or nothing.
  bool Unseal(const Stretch& stretch, std::string_view sealed, std::string& out) const;
  Status ReadThroughParity(const Stretch& stretch, std::string& out) const;
  const StoredChunk& ChunkAt(std::uint64_t offset) const;
  parity::Run RunOf(const StoredChunk& chunk) const;
  Status ScrubGroup(const parity::Run& run, std::uint64_t group, std::uint64_t offset) const;
  Status WriteIndex(std::uint64_t log_position) const;

  // In earlier_base.cc.
  static Result<std::shared_ptr<const BaseFile>> OpenEarlier(const BaseFolder& folder,
                                                             const BaseName& name);
  Result<std::string> ReadEarlier(std::span<const std::size_t> indexes) const;
  Status WriteEarlierIndex(std::uint64_t log_position) const;

  const BaseFolder folder_;
  const BaseName name_;
  const Age age_;
  const std::uint64_t seed_;
  const std::shared_ptr<File> file_;
  const std::vector<StoredChunk> chunks_;
  const std::uint64_t data_bytes_;
  const std::size_t list_bytes_;

  mutable std::mutex mutex_;
  // Guarded by mutex_. It is held open until it is read, since pruning may remove it.
  mutable std::shared_ptr<File> unread_index_;
  mutable BlockList blocks_;  // Set once, under mutex_, before the flag.
  mutable std::atomic<bool> has_blocks_;
};

// These are for the files of both formats.
void PutBlocks(std::string& out, const BlockList& blocks);
std::vector<BaseBlock> ReadBlockList(Reader& reader);
// kCorrupt if the file is missing, or ends before `least_bytes`.
Result<std::shared_ptr<File>> OpenBaseData(const BaseFolder& folder, const BaseName& name,
                                           std::uint64_t least_bytes);

// Appends those of `from` whose tops are in the range.
void AppendRange(const EntryList& from, TopRange range, EntryList& to);

}  // namespace tallyfold::paged
