// Loading a shard from chunks, for a genesis or a snapshot.
//
// A chunk is a whole subtree, so its buckets depend on no other chunk, unless it is so small that
// one bucket might hold its neighbours too. Each is made durable in the base, read back, and then
// planted from memory while others are on their way. FinishLoad reads and plants only the rest:
// the small chunks, those from before a crash, and any that did not read back. If the load was
// taken up again without a crash, it reads the earlier chunks once more too.
//
// Only the base outlasts a crash. Pages count from the checkpoint that FinishLoad writes.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/checkpoint/bucket_cutter.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

// They are hashed in memory together, and their pages make one write of about 200 KB.
constexpr std::size_t kEntriesPerLot = 4096;
constexpr std::size_t kCheckedBytes = 256 << 10;

// Appends the widest places under `place` that no planted chunk touches.
void FindUnplanted(const std::map<std::uint64_t, std::uint64_t>& planted, const Place& place,
                   std::vector<Place>& unplanted) {
  const auto first = planted.lower_bound(place.bits);
  if (first == planted.end() || first->first > place.last()) return unplanted.push_back(place);
  if (first->first == place.bits && first->second == place.last()) return;
  FindUnplanted(planted, place.Child(false), unplanted);
  FindUnplanted(planted, place.Child(true), unplanted);
}

bool HasItsKeysHashes(const EntryList& entries) {
  std::vector<std::string_view> keys;
  std::vector<Hash> hashes;
  for (std::size_t begin = 0; begin < entries.size(); begin += keys.size()) {
    keys.resize(std::min(kEntriesPerLot, entries.size() - begin));
    for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = entries.keys[begin + i];
    hashes.resize(keys.size());
    Sha256Many(keys, hashes);
    if (!std::ranges::equal(hashes, std::span(entries.key_hashes).subspan(begin, keys.size())))
      return false;
  }
  return true;
}

Status ReadAll(const std::shared_ptr<const Base>& base,
               const std::map<std::uint64_t, std::uint64_t>& ranges) {
  for (const auto& [first, last] : ranges) {
    for (BaseWalk walk(base, {first, last});;) {
      TF_ASSIGN(const EntryList entries, walk.Next(kCheckedBytes));
      if (entries.size() == 0) break;
    }
  }
  return {};
}

}  // namespace

Result<std::vector<Prefix>> Shard::BeginLoad(Version version) {
  const std::lock_guard lock(load_mutex_);
  if (load_ && load_->files.version() == version && load_->error.ok()) {
    load_->doubted = load_->planted;
    return load_->files.chunks();
  }
  // Undoes a FinishLoad that no overall marker followed.
  TF_TRY(LogStore::Cut(std::nullopt));
  EndLoad();
  TF_TRY(DiscardCheckpoint());
  TF_TRY(base_folder_.RemoveIndexes());
  TF_ASSIGN(BaseLoader files, BaseLoader::Open(base_folder_, version));
  TF_TRY(base_folder_.RemoveAllBut(std::bind_front(&BaseLoader::Owns, &files)));
  return load_.emplace(std::move(files)).files.chunks();
}

void Shard::EndLoad() {
  if (load_ && !load_->planted.empty()) {
    memory_ = std::make_unique<Memory>(place_, page_files().family(), checkpoint_files_,
                                       memory_bytes_, options_.tuning);
  }
  load_.reset();
}

Status Shard::LoadChunk(const Prefix& prefix, const EntryList& entries) {
  const std::lock_guard lock(load_mutex_);
  if (!load_) return Error(Code::kInvalid, "no load is under way");
  const bool is_new = !load_->files.CoversPartOf(prefix);
  TF_TRY(load_->files.Append(prefix, entries));
  const bool can_plant = is_new && CanPlant(prefix, entries);
  if (!is_new || (!can_plant && load_->planted.empty())) return {};
  const Status read = load_->files.ReadBack(prefix);
  if (read.code() != Code::kCorrupt) TF_TRY(read);
  // A write that did not reach its own place may have landed on a chunk that had been read back.
  if (!read.ok()) load_->doubted = load_->planted;
  if (!read.ok() || !can_plant) return {};

  const Place place = Place::Of(prefix.bits.top(), prefix.length);
  load_->planted.emplace(place.bits, place.last());
  load_->planted_keys += entries.size();
  Status planted = PlantChunk(place, entries);
  if (!planted.ok()) load_->error = planted;
  return planted;
}

bool Shard::CanPlant(const Prefix& prefix, const EntryList& entries) const {
  if (entries.size() <= options_.tuning.bucket_keys || prefix.length >= kMaxBucketDepth ||
      entries.keys.bytes().size() + entries.values.bytes().size() <= SmallBaseBytes()) {
    return false;
  }
  const Place place = Place::Of(prefix.bits.top(), prefix.length);
  const auto within = load_->planted.lower_bound(place.bits);
  if (within != load_->planted.end() && within->first <= place.last()) return false;
  // The base has only the keys, so the tree must not rest on other hashes than theirs.
  return HasItsKeysHashes(entries);
}

Status Shard::PlantChunk(const Place& place, const EntryList& entries) {
  BucketCutter cutter(place, {}, options_.tuning.bucket_keys);
  for (std::size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
    end = std::min(begin + kEntriesPerLot, entries.size());
    cutter.AddPart(entries, {}, begin, end);
    TF_TRY(memory_->Plant(cutter.Cut(/*no_more_entries=*/end == entries.size()),
                          /*write_pages=*/true));
  }
  return {};
}

Status Shard::FinishLoad() {
  const std::lock_guard lock(load_mutex_);
  if (!load_) return Error(Code::kInvalid, "no load is under way");
  TF_TRY(load_->error);
  Load load = *std::exchange(load_, {});
  TF_ASSIGN(const std::shared_ptr<const Base> loaded, load.files.Finish());
  SetBase(loaded);
  Status built = ReadAll(loaded, load.doubted);
  std::vector<Place> unplanted;
  FindUnplanted(load.planted, place_, unplanted);
  if (built.ok()) built = Build(loaded->version(), unplanted, load.planted_keys);
  // The next BeginLoad then asks for this shard's chunks again.
  if (built.code() == Code::kCorrupt) TF_TRY(base_folder_.RemoveAll());
  TF_TRY(built);
  TF_TRY(Publish(*loaded));
  StageOriginFrame();
  return {};
}

}  // namespace tallyfold::paged
