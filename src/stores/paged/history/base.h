#pragma once

// A shard's base: files that between them hold all its keys and values, each as they were at a
// version of its own. The change log and the sealed tables start where the oldest leaves off, and
// the pages and the tree can be rebuilt from them all.
//
// A write replaces a whole value, so laying it over a file that has it already changes nothing. The
// shard at any version from `newest` on is therefore the base, with every write after `version`
// laid over it. The base gives no earlier state, and the floor is never below `newest`.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "stores/paged/history/base_file.h"

namespace tallyfold::paged {

// Keys that a base no longer gives.
struct LostRange {
  TopRange tops;
  Version version{};  // They may come back as they were at any version from this to the floor.
};

// Immutable. Any thread may call it.
class Base {
 public:
  // The keys that one file gives. A later file may have taken the rest of its place.
  struct Share {
    TopRange tops;
    std::shared_ptr<const BaseFile> file;
  };

  // kCorrupt unless its files open, and cover the shard.
  static Result<std::shared_ptr<const Base>> Open(const BaseFolder& folder);
  // Shares that cover the shard, from left to right. Those that no sound file gives have none.
  static Result<std::vector<Share>> Survey(const BaseFolder& folder);

  // They cover the shard, from left to right.
  explicit Base(std::vector<Share> shares);
  // With this file in place of whatever gave its keys.
  std::shared_ptr<const Base> With(const std::shared_ptr<const BaseFile>& file) const;

  std::span<const Share> shares() const { return shares_; }
  const Share& ShareAt(std::uint64_t top) const;
  bool Uses(const BaseName& name) const;
  // The leftmost of those with the oldest version.
  const Share& oldest() const;
  // The leftmost that a file of formats 1 to 4 gives, or null.
  const Share* earlier_format() const;

  Version version() const { return version_; }
  Version newest() const { return newest_; }
  // Nothing in the change log before it is needed.
  std::uint64_t log_position() const { return log_position_; }
  // About what the keys and values take.
  std::uint64_t data_bytes() const { return data_bytes_; }
  std::uint64_t disk_bytes() const { return disk_bytes_; }
  std::size_t memory_bytes() const { return memory_bytes_; }

  // Reads the lists of blocks that opening has left for later.
  Status ReadIndexes() const;
  bool has_unread_indexes() const;

  // Calls `found` with the index of each hash that is in the base. They are in order.
  Status FindAny(std::span<const Hash> key_hashes, const BaseFile::Found& found) const;

  // Checks about `budget_bytes` from `cursor`, which starts at 0 and may have been another base's.
  // It returns their size, or 0 at the end.
  Result<std::uint64_t> Scrub(std::uint64_t& cursor, std::uint64_t budget_bytes) const;
  // Writes back whatever parity or memory can give of one file, or with no path of them all. It
  // returns what Shard::ReplaceInBase must be given to put the rest right, in order.
  Result<std::vector<LostRange>> Mend(std::string_view path = {}) const;

 private:
  std::vector<Share> shares_;
  Version version_{UINT64_MAX};
  Version newest_{};
  std::uint64_t log_position_ = UINT64_MAX;
  std::uint64_t data_bytes_ = 0;
  std::uint64_t disk_bytes_ = 0;
  std::size_t memory_bytes_ = 0;
};

// The entries of a base in a range, in order. For one thread.
class BaseWalk {
 public:
  BaseWalk(std::shared_ptr<const Base> base, TopRange range);

  // About this much more of them, and none at the end.
  Result<EntryList> Next(std::size_t limit_bytes);

 private:
  void Enter(std::uint64_t first);

  std::shared_ptr<const Base> base_;
  std::uint64_t last_;
  const BaseFile* file_ = nullptr;
  TopRange tops_;                           // What is wanted of that file.
  std::optional<BlockList::Range> blocks_;  // Once its index has been read.
};

// The widest place that starts with a range of whole places of files, and lies within it.
Place WidestIn(TopRange range);

}  // namespace tallyfold::paged
