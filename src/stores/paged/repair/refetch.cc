#include "stores/paged/repair/refetch.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/check.h"
#include "stores/paged/history/replacement.h"

namespace tallyfold::paged {
namespace {

// A shard is fetched in parts that start small, and grow or shrink to be near this size.
constexpr std::size_t kFetchBytes = 4 << 20;
constexpr std::size_t kFirstFetchBits = 20;
constexpr std::uint64_t kMemoryPerRequest = 192 << 20;
constexpr std::size_t kMostRequests = 8;

std::size_t BytesOf(const EntryList& entries) {
  return entries.keys.bytes().size() + entries.values.bytes().size();
}

// Fetches the parts of a place from left to right, and several at a time once they are large.
class PartFetcher {
 public:
  PartFetcher(const StateOptions* options, const Place& whole, Version version,
              const StateRepair& repair)
      : options_(options), whole_(whole), version_(version), repair_(&repair) {}

  // As FetchLeftEnd, but it may give any part that starts where this one does.
  Result<EntryList> Fetch(Place& part) {
    if (!ahead_.empty() && ahead_.front().first.bits != part.bits) ahead_.clear();
    if (options_ != nullptr && ahead_.empty() && last_bytes_ >= kFetchBytes / 2)
      TF_TRY(FetchAhead(part));
    EntryList entries;
    if (ahead_.empty()) {
      TF_ASSIGN(entries, FetchLeftEnd(*repair_, version_, part));
    } else {
      std::tie(part, entries) = std::move(ahead_.front());
      ahead_.pop_front();
    }
    last_bytes_ = BytesOf(entries);
    return entries;
  }

 private:
  // It stops before a part that is too large.
  Status FetchAhead(const Place& first) {
    const std::size_t most =
        std::clamp<std::size_t>(options_->memory_bytes / kMemoryPerRequest, 1, kMostRequests);
    std::vector<Place> parts{first};
    while (parts.size() < most && parts.back().last() < whole_.last()) {
      parts.push_back(Place::Of(parts.back().last() + 1, first.depth));
    }
    std::vector<Result<EntryList>> fetched(parts.size(), EntryList());
    options_->workers->ForEach(parts.size(), [&](std::size_t index) {
      fetched[index] = repair_->fetch(version_, parts[index].ToPrefix());
    });
    for (std::size_t i = 0; i < parts.size() && fetched[i].status().code() != Code::kOverloaded;
         ++i) {
      TF_TRY(fetched[i].status());
      ahead_.emplace_back(parts[i], *std::move(fetched[i]));
    }
    return {};
  }

  const StateOptions* options_;
  Place whole_;
  Version version_;
  const StateRepair* repair_;
  std::size_t last_bytes_ = 0;
  std::deque<std::pair<Place, EntryList>> ahead_;
};

// Completes the data files of a base at the floor.
Status FetchMissingParts(const Shard& shard, const StateRepair& repair) {
  TF_ASSIGN(BaseLoader loader, BaseLoader::Open(shard.base_folder(), repair.floor));
  std::map<std::uint64_t, Place> held;
  for (const Prefix& chunk : loader.chunks()) {
    if (chunk.length > kMaxBucketDepth) continue;
    held.emplace(chunk.bits.top(), Place::Of(chunk.bits.top(), chunk.length));
  }
  PartFetcher fetcher(&shard.options(), shard.place(), repair.floor, repair);
  for (Place part = Place::Of(shard.place().bits, kFirstFetchBits);;) {
    std::size_t bytes = kFetchBytes;
    if (const auto found = held.find(part.bits); found != held.end()) {
      part = found->second;
    } else {
      TF_ASSIGN(const EntryList entries, fetcher.Fetch(part));
      TF_TRY(loader.Append(part.ToPrefix(), entries));
      bytes = BytesOf(entries);
    }
    if (part.last() == shard.place().last()) return {};
    part = NextPartToFetch(part, bytes);
  }
}

Status FetchBesideOlderBase(const Shard& shard, const StateRepair& repair,
                            std::span<const BaseName> indexes) {
  const auto remove_new_files = [&] {
    return shard.base_folder().RemoveAllBut(
        [&](const BaseName& name) { return std::ranges::count(indexes, name) > 0; });
  };
  // Pruning may have left such a file, and does not sync its chunks one by one.
  TF_TRY(remove_new_files());
  Status fetched = FetchMissingParts(shard, repair);
  if (!fetched.ok()) TF_TRY(remove_new_files());
  return fetched;
}

// Leaves whole data files at the floor, and no index.
Status FetchData(const Shard& shard, const StateRepair& repair) {
  const BaseFolder& folder = shard.base_folder();
  TF_TRY(shard.disk().CreateDirectory(shard.log().options().directory));
  TF_ASSIGN(const std::vector<BaseName> indexes, folder.List(BaseFolder::Kind::kIndex));
  if (indexes.empty()) {
    TF_TRY(FetchMissingParts(shard, repair));
  } else if (std::ranges::min(indexes, {}, &BaseName::version).version < repair.floor) {
    TF_TRY(FetchBesideOlderBase(shard, repair, indexes));
  } else {
    // The base is of no use, but it stays until peers have shown that they have another.
    Place first = Place::Of(shard.place().bits, kFirstFetchBits);
    TF_TRY(FetchLeftEnd(repair, repair.floor, first).status());
    TF_TRY(folder.RemoveAll());
    TF_TRY(FetchMissingParts(shard, repair));
  }
  return folder.RemoveIndexes();
}

// Where the floor's frame starts, or less if nothing is replayed from there.
Result<std::uint64_t> PositionOfFloor(const Shard& shard, const StateRepair& repair,
                                      std::span<const Base::Share> shares) {
  if (shard.log().horizon().version <= repair.floor) {
    TF_ASSIGN(const FrameInfo frame, shard.log().Find(repair.floor));
    return frame.position;
  }
  std::uint64_t position = 0;
  for (const Base::Share& share : shares) {
    if (share.file != nullptr) position = std::max(position, share.file->age().log_position);
  }
  return position;
}

// Fetches each lost file by itself, if any file is left to make that worth while.
Status RefetchLostFiles(const Shard& shard, const StateRepair& repair) {
  TF_ASSIGN(const std::vector<Base::Share> shares, Base::Survey(shard.base_folder()));
  if (std::ranges::all_of(shares, [](const Base::Share& share) { return share.file == nullptr; }))
    return {};
  const std::atomic<bool> never = false;
  const auto fetch = [&](const Place& place, const SealedShard::Visitor& visit) {
    return VisitLists(FetchInOrder(place, repair.floor, repair, &shard.options()), visit).status();
  };
  for (const Base::Share& share : shares) {
    for (TopRange rest = share.tops; share.file == nullptr;) {
      TF_ASSIGN(const std::uint64_t position, PositionOfFloor(shard, repair, shares));
      const Replacement wanted{.widest = WidestIn(rest),
                               .version = repair.floor,
                               .age = {repair.floor, position},
                               .source = fetch};
      TF_ASSIGN(const auto file, WriteReplacement(shard.base_folder(), wanted, never));
      if (file->name().place.last() == rest.last) break;
      rest.first = file->name().place.last() + 1;
    }
  }
  return {};
}

}  // namespace

Result<EntryList> FetchLeftEnd(const StateRepair& repair, Version version, Place& part) {
  // Each try that fails has fetched megabytes for nothing, and an empty part costs little.
  constexpr std::size_t kStepBits = 4;
  while (true) {
    Result<EntryList> entries = repair.fetch(version, part.ToPrefix());
    if (entries.status().code() != Code::kOverloaded || part.depth == kMaxBucketDepth)
      return entries;
    part = Place::Of(part.bits, std::min(part.depth + kStepBits, kMaxBucketDepth));
  }
}

Result<EntryList> FetchRange(const StateRepair& repair, Version version, TopRange range) {
  // A few prefixes of this length cover it, and little else.
  const std::size_t depth = std::clamp<std::size_t>(std::countl_zero(range.last - range.first) + 2,
                                                    kShardBits, kMaxBucketDepth);
  EntryList entries;
  for (Place part = Place::Of(range.first, depth);;) {
    TF_ASSIGN(const EntryList fetched, FetchLeftEnd(repair, version, part));
    AppendRange(fetched, range, entries);
    if (part.last() >= range.last) return entries;
    const std::uint64_t next = part.last() + 1;
    part = Place::Of(next, std::max<std::size_t>(depth, 64 - std::countr_zero(next)));
  }
}

Status MendBase(Shard& shard, const StateRepair& repair) {
  Status opened = shard.OpenBase();
  if (opened.ok()) opened = shard.base()->ReadIndexes();
  if (opened.code() == Code::kCorrupt) {
    TF_TRY(RefetchLostFiles(shard, repair));
    TF_TRY(shard.OpenBase());
  } else {
    TF_TRY(opened);
  }
  TF_ASSIGN(const std::vector<LostRange> lost, shard.base()->Mend());
  return shard.ReplaceInBase(lost, repair.floor,
                             std::bind_front(FetchRange, std::cref(repair), repair.floor));
}

Status RefetchBase(const Shard& shard, const StateRepair& repair) {
  TF_TRY(FetchData(shard, repair));
  TF_ASSIGN(BaseLoader loader, BaseLoader::Open(shard.base_folder(), repair.floor));
  TF_ASSIGN(const std::shared_ptr<const Base> base, loader.Finish());
  TF_TRY(Publish(*base));
  return shard.base_folder().RemoveAllBut(std::bind_front(&Base::Uses, base.get()));
}

Status Refetch(Shard& shard, const StateRepair& repair) {
  TF_TRY(FetchData(shard, repair));
  TF_TRY(shard.BeginLoad(repair.floor).status());
  return shard.FinishLoad();
}

std::function<Result<EntryList>()> FetchInOrder(const Place& shard, Version version,
                                                const StateRepair& repair,
                                                const StateOptions* options) {
  std::optional<Place> part = Place::Of(shard.bits, kFirstFetchBits);
  return [shard, part,
          fetcher = PartFetcher(options, shard, version, repair)]() mutable -> Result<EntryList> {
    EntryList entries;
    while (part && entries.size() == 0) {
      TF_ASSIGN(entries, fetcher.Fetch(*part));
      part = part->last() == shard.last() ? std::nullopt
                                          : std::optional(NextPartToFetch(*part, BytesOf(entries)));
    }
    return entries;
  };
}

Place NextPartToFetch(const Place& fetched, std::size_t bytes) {
  const std::size_t wanted_depth =
      fetched.depth + std::bit_width(bytes / kFetchBytes) - (bytes < kFetchBytes / 2 ? 1 : 0);
  const std::uint64_t start = fetched.last() + 1;
  const std::size_t least_depth = 64 - std::countr_zero(start);
  return Place::Of(start, std::clamp(wanted_depth, least_depth, kMaxBucketDepth));
}

}  // namespace tallyfold::paged
