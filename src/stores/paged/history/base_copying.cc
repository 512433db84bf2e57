// Copying files of a base at their own versions: to give parity to those of formats 1 to 4, and to
// put back keys that damage has taken. A crash is as in pruning.cc.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/history/replacement.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
// For the copy's parity and indexes, and for the commits that go on meanwhile.
constexpr std::uint64_t kBytesPerSpareByte = 8;

// The base's entries in a range, with fetched ones in place of those that are lost.
Status VisitMended(const std::shared_ptr<const Base>& base, TopRange rest,
                   std::span<const LostRange> lost, const Shard::RangeFetcher& fetch,
                   const SealedShard::Visitor& visit) {
  for (auto next = lost.begin();;) {
    while (next != lost.end() && next->tops.last < rest.first) ++next;
    const bool is_lost = next != lost.end() && next->tops.first <= rest.first;
    TopRange part = rest;
    if (next != lost.end())
      part.last = std::min(rest.last, is_lost ? next->tops.last : next->tops.first - 1);
    EntryList fetched;
    if (is_lost) {
      TF_ASSIGN(const EntryList entries, fetch(part));
      AppendRange(entries, part, fetched);
    }
    BaseWalk walk(base, part);
    const auto read = [&]() -> Result<EntryList> {
      return is_lost ? std::exchange(fetched, {}) : walk.Next(kReadBytes);
    };
    TF_ASSIGN(const bool wants_more, VisitLists(read, visit));
    if (!wants_more || part.last == rest.last) return {};
    rest.first = part.last + 1;
  }
}

// Of the left end of a range that one file gives.
Replacement CopyOf(const std::shared_ptr<const Base>& base, TopRange range,
                   std::span<const LostRange> lost = {}, const Shard::RangeFetcher& fetch = {}) {
  const BaseFile& file = *base->ShareAt(range.first).file;
  return {.widest = WidestIn(range),
          .version = file.name().version,
          .age = file.age(),
          .source = [=](const Place& place, const SealedShard::Visitor& visit) {
            return VisitMended(base, TopRange::Of(place), lost, fetch, visit);
          }};
}

}  // namespace

Result<bool> Shard::UpgradeBase(const std::atomic<bool>& interrupted) {
  const std::lock_guard lock(replace_mutex_);
  const std::shared_ptr<const Base> current = base();
  const Base::Share* const share = current->earlier_format();
  if (share == nullptr) return false;
  // The old file goes only with its last keys.
  const BlockList& blocks = share->file->blocks();
  const std::uint64_t left_bytes =
      blocks.data_bytes() / std::max<std::size_t>(blocks.size(), 1) *
      (blocks.size() - blocks.Covering(share->tops.first, share->tops.last).begin);
  TF_ASSIGN(const std::uint64_t free_bytes, disk().FreeBytes(log().options().directory));
  if (free_bytes < left_bytes + left_bytes / kBytesPerSpareByte) return false;
  TF_TRY(Replace(CopyOf(current, share->tops), interrupted).status());
  return true;
}

Status Shard::ReplaceInBase(std::span<const LostRange> lost, Version version,
                            const RangeFetcher& fetch) {
  const std::lock_guard lock(replace_mutex_);
  const std::shared_ptr<const Base> damaged = base();
  const std::atomic<bool> never = false;
  for (const LostRange& range : lost) {
    const Base::Share& share = damaged->ShareAt(range.tops.first);
    // Pruning has replaced that file since.
    if (share.file->age().newest > version) continue;
    // A file of an earlier format is the whole shard, so the rest of it is left for later.
    const TopRange wanted = share.file->name().is_of_earlier_format() ? range.tops : share.tops;
    for (std::uint64_t first = Place::Of(wanted.first, kDeepestBaseFile).bits;;) {
      const std::shared_ptr<const Base> current = base();
      const Base::Share& now = current->ShareAt(first);
      std::uint64_t reached = now.tops.last;
      if (now.file == share.file) {
        Replacement copy = CopyOf(current, {first, now.tops.last}, lost, fetch);
        copy.age.newest = version;
        TF_ASSIGN(const Place place, Replace(copy, never));
        reached = place.last();
      }
      if (reached >= wanted.last) break;
      first = reached + 1;
    }
  }
  return {};
}

}  // namespace tallyfold::paged
