// Mends the state's files from the nearest source that is whole:
//
//   damaged                  comes back from
//   a few pages              those buckets' part of the shard's origin and log
//   more, or a checkpoint    all of the shard's origin and log
//   a change log             the write sets after its last whole frame, applied again
//   the Merkle store's log   the roots in the shards' frames
//   a file of the origin     the sealed records
//   a sector of a base       its parity
//   more of a base           peers, for just the keys of those blocks or files
//   anything else            peers, for that shard at the floor, and then the write sets
//
// The origin is the shard at its log's horizon: its base, with the sealed files that lead there.
//
// Nothing whole is dropped until all that replaces it has been read from this node's disk. A store
// that cannot be mended so, and still reaches the commit point, is left as it is. Every step leaves
// files that the next try can mend, and the result must give the certified root.

#include "stores/paged/repair/repair.h"

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "base/blocking_mutex.h"
#include "base/check.h"
#include "disk/files.h"
#include "stores/paged/format/crown.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/shard_history.h"
#include "stores/paged/repair/refetch.h"
#include "stores/paged/shard.h"
#include "stores/paged/wide_block.h"

namespace tallyfold::paged {
namespace {

constexpr std::uint64_t kSegmentsInLargeShard = 4;
constexpr std::uint64_t kVersionsPerFlush = 64;

bool IsDamage(const Status& status) {
  return status.code() == Code::kCorrupt || status.code() == Code::kPruned;
}

// Whether a failure says only that what would mend a store is not to be had now.
bool LacksSource(const Status& status) {
  return IsDamage(status) || status.code() == Code::kUnavailable ||
         status.code() == Code::kDiskFull;
}

bool Reaches(const Store::Found& found) {
  return found.standing == Store::Standing::kAtMarker || found.standing == Store::Standing::kAhead;
}

// Leaves the log readable as far as it goes.
Status Examine(LogStore& store, const Progress& marked) {
  TF_ASSIGN(const Store::Found found, store.Examine(marked));
  if (found.standing != Store::Standing::kForeign) return {};
  return Error(Code::kMismatch, "{} belongs to another ledger or store", store.name());
}

// The end of the frames that are whole from `start` on, up to version `limit`. There are none
// unless they start with its version: a sync starts the logs again, so a copy from before that has
// other frames at the same positions.
Result<std::optional<Progress>> WholeFrames(const Log& log, const Tip& start, Version limit) {
  std::optional<Progress> last;
  if (!log.tip()) return last;
  LogScanner scanner(log, start.log_position);
  while (!last || last->version < limit) {
    const Result<std::optional<Frame>> frame = scanner.Next();
    if (IsDamage(frame.status())) break;
    TF_TRY(frame.status());
    if (!*frame || (!last && (*frame)->info.version() != start.version)) break;
    last = (*frame)->info.progress;
  }
  return last;
}

// After a failed sync the frames would still read well, and the next try would take them for
// durable, since no marker says otherwise. So they are cut.
Status FlushRemade(LogStore& store, Version version) {
  TF_ASSIGN(const FrameInfo first, store.log().FrameAt(store.log().flushed_position()));
  Status flushed = store.Flush(version);
  if (flushed.ok()) {
    store.Release(version);
  } else {
    const bool is_first = first.position == store.log().horizon().position;
    TF_TRY(store.log().Cut(is_first ? std::nullopt : first.previous()));
  }
  return flushed;
}

class Repairer {
 public:
  Repairer(const StateOptions& options, const StateRepair& repair)
      : options_(options),
        repair_(repair),
        log_floor_(std::max(repair.floor, repair.horizon)),
        shards_(kShardCount),
        write_sets_mutex_(*options.runtime),
        read_after_(repair.version) {}

  Result<StateRepaired> Run() {
    TF_TRY(MendShards());
    TF_ASSIGN(Progress merkle, MendMerkleLog(/*keep_frames=*/true));
    if (merkle != repair_.marked[0]) {
      TF_ASSIGN(merkle, MendMerkleLog(/*keep_frames=*/false));
    }
    StateRepaired repaired{.ends = {merkle}};
    for (const auto& shard : shards_) repaired.ends.push_back(*shard->log().tip());
    std::ranges::remove_copy_if(left_, std::back_inserter(repaired.left), &Status::ok);
    return repaired;
  }

 private:
  // Whole frames may still be of an abandoned block or another history. A log that ends as the
  // marker says has none. Any other is made again from its origin, and failing that from peers.
  Status MendShards() {
    TF_TRY(MendUnsettled([&](std::size_t index, const Progress& end) -> Status {
      TF_ASSIGN(const bool spared, ResumeIfUnsuspected(index));
      if (spared) return {};
      const bool can_redo = IsDisputed(index) && CheckCanCatchUpFrom(log_floor_).ok();
      return Mend(index, end, can_redo ? log_floor_ : repair_.version);
    }));
    TF_TRY(MendUnsettled(
        [&](std::size_t index, const Progress& end) { return Mend(index, end, log_floor_); }));
    if (const Status roots = CheckRoots(); !IsDamage(roots)) return roots;
    TF_TRY(MendUnsettled(
        [&](std::size_t index, const Progress& end) { return Fetch(index, end, log_floor_); }));
    return CheckRoots();
  }

  // `mend` is told where the shard's log should end.
  Status MendUnsettled(const std::function<Status(std::size_t, const Progress&)>& mend) {
    TF_TRY(options_.workers->TryEach(kShardCount, [&](std::size_t index) -> Status {
      const Progress& marked = repair_.marked[1 + index];
      const Progress end = shards_[index] ? *shards_[index]->log().tip() : marked;
      if (shards_[index] && end == marked) return {};
      const Status mended = mend(index, end);
      left_[index] = shards_[index]->Blame(mended);
      if (!LacksSource(mended)) return left_[index];
      TF_ASSIGN(const bool resumed, ResumeAt(index, end, Shard::Pages::kTrust));
      return resumed ? Status() : left_[index];
    }));
    return CatchUp();
  }

  Status CheckRoots() {
    for (const Version version : {log_floor_, repair_.version}) {
      const Result<Crown> crown =
          CrownOf([&](std::size_t index) { return shards_[index]->log().ReadVersion(version); });
      // A shard that was left or spared may be damaged at the floor.
      if (IsDamage(crown.status()) && version < repair_.version) continue;
      TF_TRY(crown.status());
      TF_ASSIGN(const Hash wanted, repair_.root(version));
      if (crown->root() != wanted) {
        return Error(Code::kCorrupt, "the repaired state does not give the root of version {}",
                     Number(version));
      }
    }
    return {};
  }

  // Notes the damage of a shard whose frame cannot be read.
  Result<Crown> CrownOf(const std::function<Result<Frame>(std::size_t)>& frame_of) {
    std::array<Subtree, kShardCount> roots;
    for (std::size_t i = 0; i < kShardCount; ++i) {
      const Result<Frame> frame = frame_of(i);
      if (IsDamage(frame.status()) && left_[i].ok()) left_[i] = shards_[i]->Blame(frame.status());
      TF_TRY(shards_[i]->Blame(frame.status()));
      TF_ASSIGN(roots[i], RootIn(*frame));
    }
    return Crown(roots);
  }

  // A shard recovers only once, so each try starts from a new one.
  Shard& Reopen(std::size_t index) {
    shards_[index] = std::make_unique<Shard>(options_, index);
    return *shards_[index];
  }

  // Recovers the shard as a start would. False if damage prevents that.
  Result<bool> ResumeAt(std::size_t index, const Progress& end, Shard::Pages pages) {
    Shard& shard = Reopen(index);
    TF_ASSIGN(const Store::Found found, shard.Examine(end));
    if (!Reaches(found)) return false;
    TF_TRY(shard.Cut(end));
    Status resumed = shard.Resume(end.version, pages);
    if (resumed.ok()) resumed = shard.tree().LoadAllRegions();
    if (!IsDamage(resumed)) TF_TRY(resumed);
    return resumed.ok();
  }

  // Damage that names a shard and no file of it was shown by a root, and not by a checksum. Any of
  // its frames may then be wrong.
  bool IsDisputed(std::size_t index) const {
    return std::ranges::any_of(repair_.met_at, [&](const Location& place) {
      return place.store == shards_[index]->name() && place.file.empty();
    });
  }

  // Reading all of a large shard takes long, and the scrub will come to it anyway. So it is
  // searched only if the damage was met in it, and then only in its pages if it was met in those.
  Result<bool> ResumeIfUnsuspected(std::size_t index) {
    Shard& shard = Reopen(index);
    if (repair_.met_at.empty()) return false;
    Shard::Pages pages = Shard::Pages::kTrust;
    for (const Location& place : repair_.met_at) {
      if (shard.tree().pages().Holds(place.file)) {
        pages = Shard::Pages::kMend;
      } else if (place.store == shard.name() ||
                 ParentOf(place.file) == shard.log().options().directory) {
        return false;
      }
    }
    TF_ASSIGN(const bool resumed, ResumeAt(index, repair_.marked[1 + index], pages));
    return resumed &&
           shards_[index]->disk_bytes() >= options_.tuning.segment_bytes * kSegmentsInLargeShard;
  }

  // Leaves the shard whole, and resumed at some version from the floor up to `limit`. Its log
  // should reach `end`.
  Status Mend(std::size_t index, Progress end, Version limit) {
    TF_TRY(Examine(Reopen(index), end));
    Status local = MendFromOwnFiles(index, limit);
    if (!IsDamage(local) || fetch_is_vain_[index]) return local;
    return Fetch(index, end, limit).During(local.message());
  }

  // Comes before anything is dropped that the write sets above `version` would have to bring back.
  // It reads past damage, so that the engine learns of all of it at once.
  Status CheckCanCatchUpFrom(Version version) {
    const std::lock_guard lock(write_sets_mutex_);
    for (; read_after_ > version; read_after_ = Previous(read_after_)) {
      const Status read = repair_.write_sets(read_after_).status();
      if (!IsDamage(read)) TF_TRY(read);
      if (!read.ok() && !newest_unreadable_) newest_unreadable_.emplace(read_after_, read);
    }
    if (!newest_unreadable_ || newest_unreadable_->first <= version) return {};
    return Error(Code::kCorrupt, "it cannot be made again without the write sets: {}",
                 newest_unreadable_->second.message());
  }

  Status MendFromOwnFiles(std::size_t index, Version limit) {
    fetch_is_vain_[index] = false;
    Status mended = MendBase(*shards_[index], repair_);
    const std::shared_ptr<const Base> opened = shards_[index]->base();
    if (opened == nullptr) return mended;
    const Base& base = *opened;
    // Peers that lack a block of the base lack the shard too, and the rest of the base is of use.
    // Below a horizon, a whole base at the floor is all that they could give.
    fetch_is_vain_[index] = mended.ok()
                                ? base.version() == repair_.floor && log_floor_ > repair_.floor
                                : mended.code() == Code::kPruned;
    TF_TRY(mended);
    TF_TRY(MendStack(index, opened, StackCheck::kSuspects));
    const Tip origin = shards_[index]->OriginOver(base);
    TF_ASSIGN(const std::optional<Progress> keep,
              WholeFrames(shards_[index]->log(), origin, limit));
    const Version version = keep ? keep->version : origin.version;
    if (version < repair_.floor) {
      return Error(Code::kCorrupt, "its log is damaged below the history floor");
    }
    TF_TRY(CheckCanCatchUpFrom(version));

    if (keep) {
      if (Status resumed = ResumeAndCheck(index, *keep); !IsDamage(resumed)) return resumed;
    }
    // The pages may be the only other copy of what the sealed files hold.
    TF_TRY(MendStack(index, opened, StackCheck::kAll));
    if (keep) {
      TF_TRY(Reopen(index).DiscardCheckpoint());
      Status resumed = ResumeAndCheck(index, *keep);
      // Sealed files are of this history, so it is the frames that are not.
      if (!IsDamage(resumed) || origin.version <= repair_.floor) return resumed;
      TF_TRY(CheckCanCatchUpFrom(origin.version));
    }
    return RestartLog(index, opened);
  }

  Status MendStack(std::size_t index, const std::shared_ptr<const Base>& opened, StackCheck check) {
    const Shard& shard = *shards_[index];
    const Version version = shard.OriginOver(*opened).version;
    if (version == opened->version()) return {};
    const auto scan = [&] { return ScanBase(shard, opened, shard.place().ToPrefix()); };
    return repair_.mend_stack(
        {index, version, check, scan, FetchInOrder(shard.place(), version, repair_, &options_)});
  }

  // The frames after `keep` stay until the shard is known to do without them.
  Status ResumeAndCheck(std::size_t index, const Progress& keep) {
    Shard& shard = *shards_[index];
    TF_TRY(Examine(shard, keep));
    TF_TRY(shard.Resume(keep.version, Shard::Pages::kMend));
    TF_ASSIGN(const Frame frame, shard.log().ReadVersion(keep.version));
    TF_ASSIGN(const Subtree logged, RootIn(frame));
    if (shard.tree().summary().root != logged) {
      return Error(Code::kCorrupt, "its tree and its log disagree");
    }
    TF_TRY(shard.Cut(keep));
    return shard.log().MendLabels();
  }

  // Not even the origin's own frame is of use, so the log starts again with that version.
  Status RestartLog(std::size_t index, const std::shared_ptr<const Base>& opened) {
    Shard& shard = Reopen(index);
    const Version version = shard.OriginOver(*opened).version;
    TF_TRY(shard.DiscardCheckpoint());
    TF_TRY(shard.log().Cut(std::nullopt));
    if (version == opened->version()) {
      for (const Base::Share& share : opened->shares()) TF_TRY(share.file->PublishAtLogStart());
    }
    TF_TRY(shard.Resume(version));
    shard.StageOriginFrame();
    return FlushRemade(shard, version);
  }

  Status Fetch(std::size_t index, const Progress& end, Version limit) {
    if (log_floor_ > repair_.floor) {
      options_.runtime->Log(Severity::kWarning, "fetching the base of " + shards_[index]->name());
      TF_TRY(RefetchBase(Reopen(index), repair_));
      TF_TRY(Examine(Reopen(index), end));
      return MendFromOwnFiles(index, limit);
    }
    TF_TRY(CheckCanCatchUpFrom(repair_.floor));
    options_.runtime->Log(Severity::kWarning, "fetching all of " + shards_[index]->name());
    Status fetched = Refetch(Reopen(index), repair_);
    // Chunks that were already on the disk may have been damaged, and are now gone.
    if (fetched.code() == Code::kCorrupt) fetched = Refetch(Reopen(index), repair_);
    TF_TRY(fetched);
    return FlushRemade(*shards_[index], repair_.floor);
  }

  // Applies write sets to the shards that end before the marker's version.
  Status CatchUp() {
    Version version = repair_.version;
    for (const auto& shard : shards_) version = std::min(version, shard->log().tip()->version);
    while (version < repair_.version) {
      version = Next(version);
      TF_ASSIGN(const ByteList write_sets, repair_.write_sets(version));
      TF_ASSIGN(const std::vector<Update> updates, UpdatesOf(write_sets));
      const auto starts = ShardStarts(std::span(updates), &Update::key_hash);
      std::uint64_t state_keys = updates.size();
      for (const auto& shard : shards_) state_keys += shard->tree().summary().key_count;
      const bool too_wide = IsTooWide(options_.memory_bytes, updates.size(), state_keys);
      const auto apply = [&](std::size_t index) {
        Shard& shard = *shards_[index];
        if (shard.log().tip()->version >= version) return Status();
        const auto part = ShardPart(std::span(updates), starts, index);
        return shard.Blame(Reapply(shard, version, part, too_wide));
      };
      const std::size_t threads =
          too_wide ? WideBlockThreads(options_.memory_bytes, updates.size()) : kShardCount;
      TF_TRY(options_.workers->TryEach(kShardCount, apply, threads));
    }
    return {};
  }

  Status Reapply(Shard& shard, Version version, std::span<const Update> updates,
                 bool too_wide) const {
    const auto old_buckets = too_wide ? Shard::OldBuckets::kDropped : Shard::OldBuckets::kKept;
    TF_TRY(shard.Apply(version, updates, version, old_buckets).status());
    const bool checkpoint = too_wide || shard.pressure().backlog >= 1;
    if (checkpoint || version == repair_.version || Number(version) % kVersionsPerFlush == 0) {
      TF_TRY(FlushRemade(shard, version));
    }
    if (checkpoint) TF_TRY(shard.checkpoints().WriteWhole());
    if (too_wide) shard.tree().EmptyCache();
    return {};
  }

  Result<Progress> MendMerkleLog(bool keep_frames) {
    LogStore merkle(options_, kMerkleStore);
    const Progress& marked = repair_.marked[0];
    TF_TRY(Examine(merkle, marked));
    std::optional<Progress> keep;
    if (const Result<FrameInfo> floor = merkle.log().Find(log_floor_); keep_frames && floor.ok()) {
      TF_ASSIGN(keep, WholeFrames(merkle.log(), {log_floor_, floor->position}, marked.version));
    }
    const Version first = keep ? Next(keep->version) : log_floor_;
    if (const Status read = ForEachCrown(first, [](Version, const Crown&) { return Status(); });
        !read.ok()) {
      TF_ASSIGN(const Store::Found found, merkle.Examine(marked));
      return IsDamage(read) && Reaches(found) ? Result<Progress>(marked) : read;
    }
    TF_TRY(merkle.Cut(keep));
    TF_TRY(merkle.log().MendLabels());
    if (!keep) merkle.log().StartWith(first);
    TF_TRY(ForEachCrown(first, [&](Version version, const Crown& crown) {
      merkle.log().Stage(version, crown.Encode());
      const bool due = version == repair_.version || Number(version) % kVersionsPerFlush == 0;
      return due ? FlushRemade(merkle, version) : Status();
    }));
    return *merkle.log().tip();
  }

  // From the shards' frames, up to the marker's version.
  Status ForEachCrown(Version first, const std::function<Status(Version, const Crown&)>& visit) {
    std::deque<FrameStream> frames;
    for (const auto& shard : shards_) frames.emplace_back(shard->log(), first);
    for (Version version = first; version <= repair_.version; version = Next(version)) {
      TF_ASSIGN(const Crown crown,
                CrownOf([&](std::size_t index) { return frames[index].Next(); }));
      TF_TRY(visit(version, crown));
    }
    return {};
  }

  const StateOptions& options_;
  const StateRepair& repair_;
  const Version log_floor_;  // The oldest version that the logs must hold.
  std::vector<std::unique_ptr<Shard>> shards_;
  std::array<Status, kShardCount> left_;           // Why each shard keeps some damage, if it does.
  std::array<bool, kShardCount> fetch_is_vain_{};  // As MendFromOwnFiles last found.

  BlockingMutex write_sets_mutex_;
  Version read_after_;  // Guarded by write_sets_mutex_. Those above it have been tried.
  std::optional<std::pair<Version, Status>> newest_unreadable_;  // Guarded by write_sets_mutex_.
};

}  // namespace

Result<StateRepaired> RepairState(const StateOptions& options, const StateRepair& repair) {
  TF_CHECK(repair.marked.size() == 1 + kShardCount);
  return Repairer(options, repair).Run();
}

}  // namespace tallyfold::paged
