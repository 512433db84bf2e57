#include "stores/paged/repair/refetch.h"

#include <algorithm>
#include <bit>
#include <map>
#include <memory>
#include <vector>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

// A shard is fetched in parts that start small, and grow or shrink to be near this size.
constexpr std::size_t kFetchBytes = 4 << 20;
constexpr std::size_t kFirstFetchBits = 20;

// Completes the data file of a base at the floor.
Status FetchMissingParts(const Shard& shard, const StateRepair& repair) {
  TF_ASSIGN(const std::unique_ptr<BaseWriter> writer,
            BaseWriter::Open(shard.base_files(), repair.floor));
  std::map<std::uint64_t, Place> held;
  for (const Prefix& chunk : writer->chunks()) {
    if (chunk.length > kMaxBucketDepth) continue;
    held.emplace(chunk.bits.top(), Place::Of(chunk.bits.top(), chunk.length));
  }
  for (Place part = Place::Of(shard.place().bits, kFirstFetchBits);;) {
    std::size_t bytes = kFetchBytes;
    if (const auto found = held.find(part.bits); found != held.end()) {
      part = found->second;
    } else {
      TF_ASSIGN(const EntryList entries, FetchLeftEnd(repair, repair.floor, part));
      TF_TRY(writer->Append(part.ToPrefix(), entries, /*sync=*/true));
      bytes = entries.keys.bytes().size() + entries.values.bytes().size();
    }
    if (part.last() == shard.place().last()) return {};
    part = NextPartToFetch(part, bytes);
  }
}

Status FetchBesideOlderBase(const Shard& shard, const StateRepair& repair) {
  const auto remove_new_base = [&] {
    return shard.base_files().data.RemoveIf(
        [&](std::uint64_t version) { return version == Number(repair.floor); });
  };
  // Pruning may have left such a file, and does not sync its chunks one by one.
  TF_TRY(remove_new_base());
  Status fetched = FetchMissingParts(shard, repair);
  if (!fetched.ok()) TF_TRY(remove_new_base());
  return fetched;
}

// Leaves a whole data file at the floor, and no index.
Status FetchData(const Shard& shard, const StateRepair& repair) {
  TF_TRY(shard.disk().CreateDirectory(shard.log().options().directory));
  TF_ASSIGN(const std::vector<std::uint64_t> bases, shard.base_files().index.List());
  if (bases.empty()) {
    TF_TRY(FetchMissingParts(shard, repair));
  } else if (bases.back() < Number(repair.floor)) {
    TF_TRY(FetchBesideOlderBase(shard, repair));
  } else {
    // The base in the way is of no use, but it stays until peers have shown that they have another.
    Place first = Place::Of(shard.place().bits, kFirstFetchBits);
    TF_TRY(FetchLeftEnd(repair, repair.floor, first).status());
    TF_TRY(shard.base_files().index.RemoveAll());
    TF_TRY(shard.base_files().data.RemoveAll());
    TF_TRY(FetchMissingParts(shard, repair));
  }
  return shard.base_files().index.RemoveAll();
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

Status RefetchBase(const Shard& shard, const StateRepair& repair) {
  TF_TRY(FetchData(shard, repair));
  TF_ASSIGN(const auto writer, BaseWriter::Open(shard.base_files(), repair.floor));
  TF_ASSIGN(const std::shared_ptr<const Base> base, writer->Finish(0));
  TF_TRY(base->Publish({}));
  return shard.base_files().data.RemoveIf(
      [&](std::uint64_t version) { return version != Number(repair.floor); });
}

Status Refetch(Shard& shard, const StateRepair& repair) {
  TF_TRY(FetchData(shard, repair));
  TF_TRY(shard.BeginLoad(repair.floor).status());
  return shard.FinishLoad();
}

std::function<Result<EntryList>()> FetchInOrder(const Place& shard, Version version,
                                                const StateRepair& repair) {
  std::optional<Place> part = Place::Of(shard.bits, kFirstFetchBits);
  return [=, &repair]() mutable -> Result<EntryList> {
    EntryList entries;
    while (part && entries.size() == 0) {
      TF_ASSIGN(entries, FetchLeftEnd(repair, version, *part));
      const std::size_t bytes = entries.keys.bytes().size() + entries.values.bytes().size();
      part = part->last() == shard.last() ? std::nullopt
                                          : std::optional(NextPartToFetch(*part, bytes));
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
