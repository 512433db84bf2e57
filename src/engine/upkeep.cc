#include "engine/upkeep.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/text.h"
#include "engine/directory/folders.h"
#include "engine/history/opening_proof.h"
#include "engine/history/range_starts.h"
#include "engine/history/unproved.h"
#include "engine/sealing/sealed_ledger.h"
#include "engine/sealing/sealed_shard.h"

namespace tallyfold {
namespace {

constexpr Time kNever = Time::max();
constexpr Duration kRetryPause = std::chrono::seconds(1);
constexpr Duration kWatchInterval = std::chrono::seconds(1);
constexpr Duration kLongestRest = std::chrono::seconds(5);
// A scrub waits before its first pass as if it had read this much, and takes at least as long over
// each pass as the second would, so that it leaves a restart and a small ledger in peace.
constexpr std::uint64_t kBytesBeforeFirstPass = 16 << 20;
constexpr std::uint64_t kLeastBytesPerPass = 256 << 20;
constexpr std::uint64_t kLongestStepBytes = 4 << 20;
constexpr Duration kLongPass = std::chrono::minutes(1);
constexpr std::size_t kMostBaseFiles = 65 * kShardCount;
constexpr std::uint64_t kLeastCutBytes = 256 << 10;
// The stages of a pass over one set of stores.
enum ScrubStage : std::uint8_t { kLedgerStage, kStateStage, kSealedStage, kScrubStages };

Duration TimeToRead(std::uint64_t bytes, const EngineOptions& options) {
  const std::chrono::duration<double> seconds(static_cast<double>(bytes) /
                                              static_cast<double>(options.scrub_bytes_per_second));
  return std::chrono::ceil<Duration>(seconds);
}

// The free space at which leases must end, on the volume of a store of this size. A shard frees
// nothing until it has written a checkpoint and a new base, and neither is larger than the shard.
// The rest is for the commits that go on meanwhile.
std::uint64_t RoomToPrune(std::uint64_t store_bytes, bool is_shard, const Tuning& tuning) {
  return (is_shard ? 3 * store_bytes : store_bytes / 4) + 2 * tuning.segment_bytes;
}

}  // namespace

Upkeep::Upkeep(const Site& site, StoreSet& stores, Gate& gate, Committer& committer,
               ScrubCounters& counters, ReadBacks& read_backs, Room room,
               std::function<Status(bool)> keep_reserve)
    : site_(site),
      stores_(stores),
      gate_(gate),
      committer_(committer),
      counters_(counters),
      read_backs_(read_backs),
      keep_reserve_(std::move(keep_reserve)),
      retention_(stores, room == Room::kFullBeyondSealing),
      in_a_hurry_(room != Room::kEnough),
      files_to_drop_(stores.opened_at().floor > Version{0}),
      woken_(site.runtime.NewCondition()),
      thread_(site.runtime.Spawn("upkeep", [this] { Run(); })) {}

Upkeep::~Upkeep() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  woken_->NotifyAll();
  stores_.state().Interrupt();
  thread_.reset();
  if (reading_back_) read_backs_.EndPass(/*whole=*/false);
}

void Upkeep::OnCommitted() {
  if (site_.options.prunes()) Wake();
}

void Upkeep::Wake() {
  {
    const std::lock_guard lock(mutex_);
    has_news_ = true;
  }
  woken_->NotifyAll();
}

void Upkeep::AwaitFirstPrune() {
  std::unique_lock lock(mutex_);
  woken_->WaitUntil(lock, site_.runtime.Now() + kLongestRest, [this] { return has_pruned_; });
}

Status Upkeep::AwaitHorizons() {
  const IoBacklog::Awaited awaited(io_backlog_);
  std::unique_lock lock(mutex_);
  drop_is_awaited_ = has_news_ = true;
  woken_->NotifyAll();
  woken_->Wait(lock, [this] { return awaited_drop_.has_value(); });
  return *std::exchange(awaited_drop_, std::nullopt);
}

Status Upkeep::AwaitBases() {
  stores_.sealed().is_compacting() = true;
  Status outcome = AwaitHorizons();
  stores_.sealed().is_compacting() = false;
  return outcome;
}

void Upkeep::FollowHorizons() {
  const IoPurposeScope purpose(IoPurpose::kPruning, &io_backlog_);
  std::unique_lock lock(mutex_);
  const bool is_awaited = std::exchange(drop_is_awaited_, false);
  lock.unlock();
  if (!is_awaited && (site_.runtime.Now() < drop_again_at_ || !committer_.error().ok())) return;
  Status status = DropBelowHorizons();
  if (is_awaited && stores_.sealed().is_compacting()) {
    // A step replaces one file of a base at most. It may have to wait for a version that is not
    // committed.
    for (std::size_t step = 0; step <= kMostBaseFiles && status.ok(); ++step) {
      if (!AnyBaseHoldsLogsBack(stores_, gate_.marker()->floor)) break;
      status = DropFiles();
    }
    if (status.code() == Code::kIo) static_cast<void>(committer_.Latch(status));
  }
  if (!status.ok()) drop_again_at_ = site_.runtime.Now() + kLongestRest;
  Report("deleting logs that have been sealed", status);
  if (!is_awaited) return;
  lock.lock();
  awaited_drop_ = std::move(status);
  woken_->NotifyAll();
}

void Upkeep::FollowRanges() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  if (stores_.sealed().AreOnlyRangesRead(marker->older)) return;
  gate_.WaitForEarlierPasses();
  stores_.sealed().OnOnlyRangesRead(marker->older);
}

// The gate shows a marker only once both its copies are durable.
Status Upkeep::DropBelowHorizons() {
  TF_TRY(committer_.error());
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  if (marker->horizons == dropped_below_) return {};
  gate_.WaitForEarlierPasses();
  for (std::size_t store = 0; store < kStoreCount; ++store) {
    stores_.stores()[store]->commit_log()->SetHorizon(marker->horizons[store]);
  }
  for (Store* store : stores_.stores()) TF_TRY(store->commit_log()->DropBelowHorizon());
  dropped_below_ = marker->horizons;
  // Sealed files may be lost, or move to a volume that goes away.
  if (marker->horizon() > Version{0}) Report("keeping the proof of version 0", KeepOpening());
  return {};
}

void Upkeep::Run() {
  Runtime& runtime = site_.runtime;
  Time scrub_at = kNever;
  if (site_.options.scrub_bytes_per_second > 0) {
    ChooseScrubStart();
    scrub_at = runtime.Now() + TimeToRead(kBytesBeforeFirstPass, site_.options);
  }
  Time watch_at = runtime.Now();
  while (true) {
    if (runtime.Now() >= watch_at) watch_at = Watch();
    FollowHorizons();
    const Time prune_at = Prune();
    FollowRanges();
    if (!reading_back_ && read_backs_.BeginPass()) {
      reading_back_ = true;
      RewindScrub();
      scrub_at = runtime.Now();
    }
    if (runtime.Now() >= scrub_at) scrub_at = Scrub();

    std::unique_lock lock(mutex_);
    if (!std::exchange(has_pruned_, true) && site_.options.prunes()) woken_->NotifyAll();
    const auto woken = [this] { return stopping_ || has_news_; };
    if (const Time due = std::min({watch_at, prune_at, scrub_at}); due == kNever) {
      woken_->Wait(lock, woken);
    } else {
      woken_->WaitUntil(lock, due, woken);
    }
    if (stopping_) return;
    has_news_ = false;
  }
}

// A recovery opens every file by its name again, and repairs whatever it then finds to be missing.
Time Upkeep::Watch() {
  if (!committer_.error().ok()) return kNever;
  Status status = stores_.CheckFiles();
  if (status.ok()) status = keep_reserve_(files_to_drop_ || !has_pruned_);
  if (status.code() == Code::kIo) {
    static_cast<void>(committer_.Latch(status));
  } else {
    Report("checking its files", status);
  }
  return site_.runtime.Now() + kWatchInterval;
}

Time Upkeep::Prune() {
  const IoPurposeScope purpose(IoPurpose::kPruning, &io_backlog_);
  std::optional<IoBacklog::Awaited> for_room;
  if (in_a_hurry_ || freeing_space_) for_room.emplace(io_backlog_);
  const Time began = site_.runtime.Now();
  if (!committer_.error().ok()) return kNever;
  // The floor costs only one write of the marker, so a long rest does not hold it back.
  const bool resting = began < rest_until_;
  if (resting && began < floor_rest_until_) return std::min(rest_until_, floor_rest_until_);
  floor_rest_until_ = began + kRetryPause;

  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  const Version wanted = retention_.WantedFloor(*marker, in_a_hurry_);
  const bool due = wanted > marker->oldest_kept();
  if (began >= look_at_bases_at_) {
    look_at_bases_at_ = began + std::chrono::milliseconds(site_.options.tuning.seal_interval_ms);
    files_to_drop_ = files_to_drop_ || AnyBaseHoldsLogsBack(stores_, marker->floor) ||
                     AnyBaseHasEarlierFormat(stores_);
  }
  if (!due && !files_to_drop_) return kNever;

  Status status = due ? RaiseFloor(wanted) : Status();
  if (status.ok() && resting) return std::min(rest_until_, floor_rest_until_);
  if (status.ok() && files_to_drop_) status = DropFiles();
  const Time ended = site_.runtime.Now();
  if (!status.ok()) {
    // A volume may be away for days.
    if (std::exchange(pruning_obstacle_, status.message()) != status.message())
      Report("pruning", status);
    if (status.code() == Code::kIo) static_cast<void>(committer_.Latch(status));
    return floor_rest_until_ = rest_until_ = ended + kRetryPause;
  }
  pruning_obstacle_.clear();
  // Short steps take at most a quarter of the time, which leaves the disk to commits. A long one
  // has either written a large file of a base, or waited for a sick disk.
  rest_until_ = ended;
  if (!in_a_hurry_ && !freeing_space_) rest_until_ += std::min(3 * (ended - began), kLongestRest);
  if (files_to_drop_) return rest_until_;
  // A lease or a checkpoint may have held the floor back, so it is worth another look.
  return due ? std::max(rest_until_, ended + kRetryPause) : kNever;
}

Status Upkeep::RaiseFloor(Version wanted) {
  const Version old_floor = gate_.marker()->floor;
  const auto raise = [&](Version claimed) -> Status {
    if (claimed <= gate_.marker()->oldest_kept()) return {};
    TF_TRY(KeepOpening());
    TF_TRY(KeepLandmarks(claimed));
    Report("pruning", RemoveUnprovedBelow(site_.disk, site_.options.directory, claimed));
    if (gate_.marker()->oldest_kept() < old_floor) {
      TF_TRY(committer_.Amend([&](OverallMarker& marker) { marker.KeepFrom(claimed); }));
      in_a_hurry_ = in_a_hurry_ && claimed > old_floor;
    }
    if (claimed <= old_floor) return {};
    TF_ASSIGN(const Version floor, stores_.Watch(stores_.state().PrepareFloor(claimed)));
    TF_CHECK(floor <= claimed);
    if (floor <= old_floor) return {};
    TF_TRY(committer_.Amend([&](OverallMarker& marker) { marker.RaiseFloor(floor); }));
    files_to_drop_ = true;
    freeing_space_ = freeing_space_ || std::exchange(in_a_hurry_, false);
    return {};
  };
  Status raised = raise(ClaimFloor(wanted));
  gate_.ClaimFloor(Version{0});
  return raised;
}

Version Upkeep::ClaimFloor(Version wanted) {
  const auto& highest_floor = site_.options.highest_floor;
  const Version highest = highest_floor ? highest_floor(gate_.marker()->version()) : wanted;
  const Version spared = gate_.ClaimFloor(std::min(wanted, highest));
  if (spared == wanted) return wanted;
  const Status room = CheckRoomForLeases();
  if (room.ok()) return spared;
  gate_.BreakLeasesBelow(wanted);
  freeing_space_ = true;
  site_.runtime.Log(Severity::kWarning, fmt::format("breaking the leases below version {}: {}",
                                                    Number(wanted), room.message()));
  return wanted;
}

// Any store's folder may be a volume of its own, so each is measured.
Status Upkeep::CheckRoomForLeases() const {
  // A quota, or a lack of inodes, does not show in the free space.
  if (in_a_hurry_) return Error(Code::kDiskFull, "the disk has been full");
  const std::span<Store* const> stores = stores_.stores();
  // Sealing moves a store's bytes out of its log, and pruning needs no less room for that.
  std::array<std::uint64_t, kStoreCount> sealed_bytes{};
  const std::shared_ptr<const sealed::Catalog> catalog = stores_.sealed().catalog().Pin();
  for (const sealed::ListedFile& file : catalog->files()) {
    const bool is_records = file.description.kind == sealed::Kind::kRecords;
    const std::size_t store = is_records ? 0 : kStoreCount - kShardCount + file.description.shard;
    if (!file.is_cold()) sealed_bytes[store] += file.file_bytes;
  }
  for (std::size_t i = 0; i < stores.size(); ++i) {
    const std::string folder = site_.DirectoryOf(StoreNames()[i]);
    TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(folder));
    const bool is_shard = i >= stores.size() - kShardCount;
    const std::uint64_t needed_bytes =
        RoomToPrune(stores[i]->disk_bytes() + sealed_bytes[i], is_shard, site_.options.tuning);
    if (free_bytes >= needed_bytes) continue;
    return Error(Code::kDiskFull, "{} has {} free, and pruning may need {}", folder,
                 FormatSize(free_bytes), FormatSize(needed_bytes));
  }
  return {};
}

// The file changes only when the accumulator has doubled.
Status Upkeep::KeepOpening() {
  TF_ASSIGN(const Gate::Pass pass, gate_.Enter());
  const Header& newest = pass->marker->committed.header;
  const std::uint64_t leaves = std::bit_floor(newest.accumulator_size);
  if (leaves == opening_kept_for_) return {};
  const Result<OpeningProof> proof = ProveOpening(site_, *pass, newest);
  if (proof.ok()) unwritten_opening_.reset();
  Status kept = proof.ok() ? KeepOpeningProof(site_, *proof) : proof.status();
  // Pruning is the way out of a full disk, so the proof waits for the room that it makes.
  if (proof.ok() && kept.code() == Code::kDiskFull) {
    unwritten_opening_ = *proof;
    kept = {};
  }
  if (kept.ok() || kept.code() == Code::kPruned) opening_kept_for_ = leaves;
  // It is also a way out of damage to old versions.
  return kept.code() == Code::kPruned || kept.code() == Code::kCorrupt ? Status() : kept;
}

// They hold pruning up for one more try at most, and not at all on a full disk. No commit needs
// them, so their errors never latch.
Status Upkeep::KeepLandmarks(Version floor) {
  Status kept = FindLandmarks(floor);
  if (kept.ok()) kept = WriteFoundLandmarks();
  if (kept.code() == Code::kCancelled) return kept;
  const bool has_failed = !kept.ok() && kept.code() != Code::kDiskFull && !IsLostForGood(kept);
  landmark_failures_ = has_failed ? landmark_failures_ + 1 : 0;
  if (landmark_failures_ != 1) return {};
  return Error(Code::kUnavailable, "keeping landmarks: {}", kept.message());
}

Status Upkeep::FindLandmarks(Version floor) {
  TF_ASSIGN(const Gate::Pass pass, gate_.Enter());
  if (floor <= pass->marker->oldest()) return {};
  floor = std::max(floor, pass->FloorAt(floor));
  Result<Landmarks> read = unwritten_landmarks_
                               ? *unwritten_landmarks_
                               : ReadLandmarks(site_.disk, site_.options.directory);
  // A file that stays unreadable is replaced.
  if (read.status().code() == Code::kIo && landmark_failures_ > 0) read = Landmarks();
  TF_ASSIGN(const Landmarks kept, std::move(read));
  if (!kept.marks.empty() && Next(kept.marks.back().version) >= floor &&
      pass->Holds(kept.anchor.version)) {
    TF_ASSIGN(const VersionSummary own, SummaryAt(*pass, kept.anchor.version));
    if (own.header == kept.anchor) return {};
  }
  const auto is_stopped = [this] {
    const std::lock_guard lock(mutex_);
    return stopping_;
  };
  TF_ASSIGN(unwritten_landmarks_, LandmarksBelow(*pass, kept, floor, is_stopped));
  return {};
}

Status Upkeep::WriteFoundLandmarks() {
  if (unwritten_landmarks_)
    TF_TRY(WriteLandmarks(site_.disk, site_.options.directory, *unwritten_landmarks_));
  unwritten_landmarks_.reset();
  return {};
}

Status Upkeep::DropFiles() {
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  gate_.WaitForEarlierPasses();
  // A statement reads headers down to the state's floor, so those calls too must end first.
  stores_.state().OnFloorRaised(marker->floor);
  gate_.WaitForEarlierPasses();
  stores_.sealed().OnFloorRaised(marker->floor);
  TF_TRY(stores_.ledger().DropBelow(marker->floor));
  TF_TRY(CutLargeSegments(marker->floor));
  if (unwritten_opening_ && KeepOpeningProof(site_, *unwritten_opening_).ok())
    unwritten_opening_.reset();
  std::ignore = WriteFoundLandmarks();
  TF_ASSIGN(const bool all_dropped, stores_.Watch(stores_.state().DropBelow(marker->floor)));
  if (all_dropped) TF_TRY(CutLargeSegments(marker->floor));
  files_to_drop_ = !all_dropped;
  if (all_dropped) freeing_space_ = false;
  return {};
}

// A log keeps the size of segment that it began with. If that is larger than the configured one,
// or the disk has been full, a horizon frees what pruning has passed of its first segment.
Status Upkeep::CutLargeSegments(Version floor) {
  std::array<Horizon, kStoreCount> horizons;
  bool is_any_cut = false;
  for (std::size_t store = 0; store < kStoreCount; ++store) {
    const Log* const log = stores_.stores()[store]->commit_log();
    if (log == nullptr) continue;
    std::uint64_t least_bytes = log->options().segment_bytes;
    if (in_a_hurry_ || freeing_space_) least_bytes = std::min(least_bytes, kLeastCutBytes);
    if (log->segment_bytes() <= least_bytes) continue;
    constexpr std::size_t kFirstShard = kStoreCount - kShardCount;
    const Version kept = store < kFirstShard
                             ? floor
                             : stores_.state().HistoryOf(store - kFirstShard)->base_version();
    const Result<FrameInfo> frame = log->Find(kept);
    if (!frame.ok() || frame->position < log->begin_position() + least_bytes) continue;
    horizons[store] = {kept, frame->position, frame->previous_checksum};
    is_any_cut = true;
  }
  if (!is_any_cut) return {};
  TF_TRY(committer_.Amend([&](OverallMarker& marker) { marker.RaiseHorizons(horizons); }));
  return DropBelowHorizons();
}

// A long pass that always began at the beginning would never reach the end on a node that restarts
// often. Beginning at a random byte gives every byte its turn, and needs nothing stored.
void Upkeep::ChooseScrubStart() {
  std::vector<std::uint64_t> bytes;  // Of each ledger store, the state and the sealed files.
  const std::span<Store* const> stores = stores_.stores();
  bytes.reserve(kLedgerParts.size() + 2);
  for (const LedgerPart part : kLedgerParts) bytes.push_back(stores[IndexOf(part)]->disk_bytes());
  bytes.push_back(0);
  for (const Store* store : stores.subspan(kFirstStateStore)) bytes.back() += store->disk_bytes();
  bytes.push_back(sealed::BytesOf(stores_.sealed().catalog().Pin()->listed()));
  const std::uint64_t total = std::reduce(bytes.begin(), bytes.end());
  if (TimeToRead(total, site_.options) < kLongPass) return;

  partial_pass_ = true;
  std::uint64_t offset = site_.runtime.Random() % total;
  std::size_t chosen = 0;
  while (offset >= bytes[chosen]) offset -= bytes[chosen++];
  if (chosen < kLedgerParts.size())
    return stores_.ledger().StartScrubAt(kLedgerParts[chosen], offset);
  scrub_stage_ = chosen == kLedgerParts.size() ? kStateStage : kSealedStage;
  if (scrub_stage_ == kSealedStage) return stores_.sealed().StartScrubAt(offset);
  stores_.state().StartScrubAt(static_cast<double>(offset) / static_cast<double>(bytes[chosen]));
}

void Upkeep::RewindScrub() {
  stores_.ledger().StartScrubAt(kLedgerParts.front(), 0);
  stores_.state().StartScrubAt(0);
  stores_.sealed().StartScrubAt(0);
  scrub_stage_ = 0;
  pass_bytes_ = 0;
  partial_pass_ = false;
}

bool Upkeep::KnowsOfDamage() const { return stores_.damaged() || !site_.lost_files.List().empty(); }

// The scrub reads the pages that memory names. The last checkpoint may name others, which a start
// would need, whereas a new one names only those and pages that were written since.
bool Upkeep::AreCheckpointsWhole() {
  const Version wanted = gate_.marker()->version();
  AwaitCheckpoints(wanted);
  // Memory has also replaced the pages of a version that awaits its certificate.
  const Version applied = std::max(wanted, committer_.prepared().value_or(wanted));
  const Status checked = stores_.state().CheckCheckpointsBefore(applied);
  stores_.NoteDamage(checked);
  Report("reading checkpoints back", checked);
  return checked.ok();
}

void Upkeep::AwaitCheckpoints(Version wanted) {
  while (committer_.error().ok() && CheckRoomForLeases().ok()) {
    const Version committed = gate_.marker()->version();
    const Result<Version> reached = stores_.state().PrepareHorizon(wanted);
    if (!reached.ok() || *reached >= wanted) return;
    // A checkpoint waits for its version's commit, which may wait for the peer that asked.
    if (gate_.marker()->version() == committed && committer_.prepared() != committed) return;
    std::unique_lock lock(mutex_);
    const Time again_at = site_.runtime.Now() + std::chrono::milliseconds(10);
    if (woken_->WaitUntil(lock, again_at, [this] { return stopping_; })) return;
  }
}

Time Upkeep::Scrub() {
  const IoPurposeScope purpose(IoPurpose::kScrub, &io_backlog_);
  const std::uint64_t rate = site_.options.scrub_bytes_per_second;
  const std::uint64_t budget_bytes =
      reading_back_ ? kLongestStepBytes
                    : std::clamp<std::uint64_t>(rate / 4, 64 << 10, kLongestStepBytes);
  // This comes on top of the rate, so that a node that restarts often still gets to the rest.
  if (!reading_back_ && !has_scrubbed_old_logs_) {
    const auto logs = stores_.Watch(stores_.state().ScrubOldLogs(budget_bytes));
    Report("scrubbing", logs.status());
    has_scrubbed_old_logs_ = logs.ok() && logs->pass_ended;
  }
  Result<State::ScrubStep> step = State::ScrubStep{};
  if (scrub_stage_ == kLedgerStage) step = stores_.ledger().Scrub(budget_bytes);
  if (scrub_stage_ == kStateStage) step = stores_.Watch(stores_.state().Scrub(budget_bytes));
  if (scrub_stage_ == kSealedStage) step = stores_.sealed().Scrub(*gate_.marker(), budget_bytes);
  Report("scrubbing", step.status());
  const std::uint64_t checked_bytes = step.ok() ? step->checked_bytes : 0;
  counters_.checked_bytes += checked_bytes;

  std::uint64_t charged_bytes = std::max<std::uint64_t>(checked_bytes, kPageBytes);
  pass_bytes_ += charged_bytes;
  // The state's scrub goes on past damage.
  const bool stage_ended =
      step.ok() ? step->pass_ended
                : scrub_stage_ != kStateStage || step.status().code() != Code::kCorrupt;
  const bool pass_ended = stage_ended && ++scrub_stage_ >= kScrubStages;
  bool markers_whole = true;
  if (pass_ended) {
    charged_bytes += kLeastBytesPerPass - std::min(pass_bytes_, kLeastBytesPerPass);
    scrub_stage_ = 0;
    pass_bytes_ = 0;
    const Status marker = committer_.MendMarker();
    Report("reading the overall marker back", marker);
    markers_whole = marker.ok();
    if (!std::exchange(partial_pass_, false)) ++counters_.passes;
  }
  const Time ended = site_.runtime.Now();
  if (reading_back_) {
    read_backs_.NoteChecked(charged_bytes);
    const bool whole = step.ok() && markers_whole && !KnowsOfDamage() &&
                       stores_.sealed().Statistics(gate_.marker()->floor).out_of_reach.empty();
    if (whole && !pass_ended) return ended;
    read_backs_.EndPass(whole && AreCheckpointsWhole() && !KnowsOfDamage());
    reading_back_ = false;
    Wake();
  }
  return rate == 0 ? kNever : ended + TimeToRead(charged_bytes, site_.options);
}

void Upkeep::Report(std::string_view doing, const Status& status) {
  // Damage has been logged once already, where it was noted.
  if (status.ok() || status.code() == Code::kCorrupt || status.code() == Code::kCancelled) return;
  site_.runtime.Log(Severity::kWarning, status.During(doing).ToString());
}

}  // namespace tallyfold
