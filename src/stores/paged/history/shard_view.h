#pragma once

// One shard at one version. A bucket holds each key's newest value and the way into its history,
// so an older value is found by rewinding: follow the key's chain to its first change after the
// version, and take the value that this change replaced.
//
// The version is at or above the log's horizon, so every later record is in the log. Older ones are
// needed only for their keys and values, which the sealed files and the base have too.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "stores/paged/format/entry.h"
#include "stores/paged/format/record.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {

// What tier nodes were at one leased version. Its exports ask for the same ones again and again.
// Any thread may call it.
class TierMemo {
 public:
  explicit TierMemo(std::size_t memory_bytes);

  std::optional<Subtree> Find(const Place& place) const;
  void Add(const Place& place, const Subtree& subtree);

 private:
  const std::size_t limit_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, Subtree> known_;  // Guarded by mutex_.
};

// For one thread. The entries that it returns point into memory that it owns.
class ShardView {
 public:
  // Before the view uses the log, it checks that the version's frame has `root`, if that is given.
  ShardView(Shard& shard, Version version, const Subtree* root = nullptr, TierMemo* memo = nullptr);

  // kPruned if the version is older than the base.
  Status CheckRetained() const;
  // Whether the base has been replaced, or the log's start dropped. If so, nothing that the view
  // gave can be trusted.
  bool stale() const {
    return shard_.base() != base_ || shard_.log().begin_position() != log_begin_;
  }

  // Where this version ends in the log.
  Result<std::uint64_t> Bound();
  // Turns entries of the tip, or of any later version than this, into this version's.
  Status Rewind(std::span<Entry* const> entries);
  // Makes keyless and outside entries inline, by reading their keys and values.
  Status Fetch(std::span<Entry* const> entries);
  // The key's changes at or before this version, from its entry at the tip.
  Result<std::vector<Snapshot::Change>> Changes(Entry entry, Version floor, std::size_t limit);

  // The way down from the shard's root, rebuilt from the log.
  struct OldPath {
    std::vector<Subtree> siblings;
    bool reached_bucket = false;
    std::vector<Entry> entries;  // The bucket's present ones, hashed.
  };
  Result<OldPath> DescendOld(std::uint64_t top, std::size_t depth_limit);

  // Turns the subtrees of tier pieces, which are the tip's, into this version's.
  Status ResolveTiers(std::span<OldPiece* const> pieces);

  // Some consecutive buckets. The Nth has entries starts[N] to starts[N + 1], all of them present.
  struct Buckets {
    std::vector<Place> places;
    std::vector<Entry> entries;
    std::vector<std::size_t> starts;
    const char* last_image = nullptr;  // The bytes of the last of them that came from the log.

    std::span<Entry> of(std::size_t index) {
      return std::span(entries).subspan(starts[index], starts[index + 1] - starts[index]);
    }
  };
  // Visits the buckets that hold the tops from `first` to `last`, until `visit` gives false. Key
  // hashes are set, and inline values are not hashed. Each batch lasts only for its visit.
  Status Scan(std::uint64_t first, std::uint64_t last,
              const std::function<Result<bool>(Buckets&)>& visit);
  // Fetches ascending entries a few megabytes at a time, and visits each part.
  Status FetchInParts(std::span<const Entry> entries,
                      const std::function<Status(std::span<const Entry>)>& visit);

 private:
  struct Wanted {
    std::uint64_t position;
    std::size_t length;
  };
  using RecordVisitor = std::function<Status(std::size_t, const Record&)>;

  bool InBase(std::uint64_t position) const;
  Status ReadRecords(std::span<const Wanted> wanted, bool whole, const RecordVisitor& visit);
  // Visits the first record after this version of each chain that has one, without byte strings.
  Status Seek(std::span<const std::string_view> chains, const RecordVisitor& visit);
  // Offers the key and value that each entry's position points to, which must be accepted.
  Status ReadValues(std::span<Entry* const> entries, const ValueOffer& offer);
  // The same for those of the entries whose records the log no longer has.
  Status ReadUnlogged(std::span<Entry* const> entries, std::vector<std::size_t> left,
                      Version horizon, const ValueOffer& offer);
  // Makes those ascending keyless entries inline whose keys the base or sealed files have. A key
  // never changes, and those are read in runs, where the log would take a read for each.
  Status TakeKeysInRuns(std::span<Entry> entries);
  enum class Values : std::uint8_t { kKeepSmall, kHashOnly };
  Status RewindKeeping(std::span<Entry* const> entries, Values values);
  void Adopt(Entry& entry, std::string_view key, std::string_view value);
  Result<Buckets> ReadBuckets(std::span<OldPiece* const> pieces, Values values);

  Shard& shard_;
  const Version version_;
  const Subtree* const root_;
  TierMemo* const memo_;
  const std::shared_ptr<const Base> base_;
  const std::uint64_t log_begin_ = shard_.log().begin_position();
  std::optional<std::uint64_t> bound_;
  std::deque<std::string> bytes_;
  std::vector<BucketRef> buckets_;
};

// Joins subtrees that cover a place, left to right, into the subtree at that place.
class SubtreeFold {
 public:
  void Add(Place place, Subtree subtree);
  Subtree result() const { return stack_.at(0).second; }

 private:
  std::vector<std::pair<Place, Subtree>> stack_;
};

}  // namespace tallyfold::paged
