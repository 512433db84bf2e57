#pragma once

// Turns what the sources hold into this engine's own sealed files, which are proved and not yet
// published. Rules F1 and F2 of filler.h are kept here.

#include <map>
#include <vector>

#include "base/blocking_mutex.h"
#include "engine/sealing/intake.h"
#include "sync/session.h"

namespace tallyfold {

struct FetchedRange {
  std::vector<sealed::ListedFile> files;
  Header last;
  AnchorPath path;                 // Of that header.
  std::uint64_t fitting_span = 0;  // About how many such versions one range can hold.
};

// Any thread may call it. Each call keeps to one share of the intake's memory.
class RangeFetcher {
 public:
  // The caller trusts the anchor. Marks that are shallower than a state of `key_count` keys should
  // have are asked of other sources too.
  RangeFetcher(SyncSession& session, Intake& intake, const Header& anchor, std::uint64_t key_count,
               std::uint64_t largest_loan_bytes);

  // The records, tables and marks from `first` to `last`, or until the memory is full.
  Result<FetchedRange> FetchRange(Version first, Version last) const;
  // The records of one version, whose parent the sources need not hold.
  Result<sealed::ListedFile> FetchFloor(Version version) const;
  // Every shard's snapshot of a version. `failed` is given the chunks that it could not get.
  Result<std::vector<sealed::ListedFile>> FetchSnapshots(const Header& header,
                                                         std::vector<Prefix>& failed) const;

 private:
  // The ends of consecutive versions.
  struct VersionEnds {
    std::vector<Header> headers;
    std::vector<sealed::ShardRoots> roots;
  };
  struct HeldExcerpt {
    std::unique_lock<BlockingMutex> large_turn;
    sealed::Excerpt excerpt;
    sealed::Boundary start;
    sealed::Boundary end;
    std::map<Version, sealed::ShardRoots> reshaped;  // These replace the excerpt's own.
  };

  Status Ask(const SourcePool::Attempt& attempt) const;
  sealed::ExcerptRequest RequestFor(Version first, std::uint64_t index, Version last) const;
  // `start` is null for the first of a range, and only a floor's may then lack its shard roots. The
  // caller must hold no earlier result.
  Result<HeldExcerpt> FetchExcerpt(const sealed::ExcerptRequest& request,
                                   const sealed::Boundary* start, bool is_floor) const;
  Result<HeldExcerpt> ReadExcerpt(const sealed::ExcerptRequest& request, Source& source,
                                  Duration timeout) const;
  static Status CheckShapes(const VersionEnds& ends, Source& source, Duration timeout,
                            HeldExcerpt& held);
  Status ForEachSlice(const HeldExcerpt& held, const sealed::ExcerptRequest& request,
                      const std::function<Status(const sealed::Slice&)>& take) const;
  // `roots` are of the range's versions, and of the one before them.
  Result<std::vector<sealed::ListedFile>> FetchMarks(
      const sealed::Description& file, std::span<const sealed::ShardRoots> roots) const;

  SyncSession& session_;
  Intake& intake_;
  const sealed::Workshop& workshop_;
  const Header anchor_;
  const sealed::MarksDepth proper_depth_;
  const sealed::ExcerptReader reader_;
  mutable BlockingMutex large_turn_;  // To hold an excerpt that does not fit in a thread's share.
};

}  // namespace tallyfold
