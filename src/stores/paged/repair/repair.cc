// Mends the state's files from the nearest source that is whole:
//
//   damaged                  comes back from
//   a few pages              those buckets' part of the shard's base and log
//   more, or a checkpoint    all of the shard's base and log
//   a change log             the write sets after its last whole frame, applied again
//   the Merkle store's log   the roots in the shards' frames
//   a block of a base        peers, for just those keys
//   anything else            peers, for that shard at the floor, and then the write sets
//
// Every step leaves files that the next try can mend, and the result must give the certified root.

#include "stores/paged/repair/repair.h"

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <functional>
#include <memory>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "stores/paged/format/crown.h"
#include "stores/paged/format/record.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;
// A shard is fetched in parts that start small, and grow or shrink to be near this size.
constexpr std::size_t kFetchBytes = 4 << 20;
constexpr std::size_t kFirstFetchBits = 20;
constexpr std::uint64_t kSegmentsInLargeShard = 4;
constexpr std::uint64_t kVersionsPerFlush = 64;

bool IsDamage(const Status& status) {
  return status.code() == Code::kCorrupt || status.code() == Code::kPruned;
}

// Leaves the log readable as far as it goes.
Status Examine(LogStore& store, const Progress& marked) {
  TF_ASSIGN(const Store::Found found, store.Examine(marked));
  if (found.standing != Store::Standing::kForeign) return {};
  return Error(Code::kMismatch, "{} belongs to another ledger or store", store.name());
}

// The end of the frames that are whole from `position` on, up to version `limit`.
Result<std::optional<Progress>> WholeFrames(const Log& log, std::uint64_t position, Version limit) {
  std::optional<Progress> last;
  if (!log.tip()) return last;
  LogScanner scanner(log, position);
  while (!last || last->version < limit) {
    const Result<std::optional<Frame>> frame = scanner.Next();
    if (IsDamage(frame.status())) break;
    TF_TRY(frame.status());
    if (!*frame) break;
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
    TF_TRY(store.log().Cut(first.previous()));
  }
  return flushed;
}

class Repairer {
 public:
  Repairer(const StateOptions& options, const StateRepair& repair)
      : options_(options), repair_(repair), shards_(kShardCount) {}

  Result<std::vector<Progress>> Run() {
    TF_TRY(MendShards());
    TF_ASSIGN(Progress merkle, MendMerkleLog(/*keep_frames=*/true));
    if (merkle != repair_.marked[0]) {
      TF_ASSIGN(merkle, MendMerkleLog(/*keep_frames=*/false));
    }
    std::vector<Progress> ends{merkle};
    for (const auto& shard : shards_) ends.push_back(*shard->log().tip());
    return ends;
  }

 private:
  // Whole frames may still be of an abandoned block or another history. A log that ends as the
  // marker says has none. Any other is made again from the floor, and failing that from peers.
  Status MendShards() {
    TF_TRY(MendUnsettled([&](std::size_t index) -> Status {
      TF_ASSIGN(const bool spared, ResumeIfUnsuspected(index));
      return spared ? Status() : Mend(index, repair_.marked[1 + index], repair_.version);
    }));
    TF_TRY(MendUnsettled([&](std::size_t index) {
      return Mend(index, *shards_[index]->log().tip(), repair_.floor);
    }));
    if (const Status roots = CheckRoots(); !IsDamage(roots)) return roots;
    TF_TRY(MendUnsettled([&](std::size_t index) { return Refetch(index); }));
    return CheckRoots();
  }

  Status MendUnsettled(const std::function<Status(std::size_t)>& mend) {
    TF_TRY(options_.workers->TryEach(kShardCount, [&](std::size_t index) {
      if (shards_[index] && shards_[index]->log().tip() == repair_.marked[1 + index])
        return Status();
      const Status mended = mend(index);
      return shards_[index]->Blame(mended);
    }));
    return CatchUp();
  }

  Status CheckRoots() const {
    for (const Version version : {repair_.floor, repair_.version}) {
      std::array<Subtree, kShardCount> roots;
      for (std::size_t i = 0; i < kShardCount; ++i) {
        TF_ASSIGN(const Frame frame, shards_[i]->log().ReadVersion(version));
        TF_ASSIGN(roots[i], RootIn(frame));
      }
      TF_ASSIGN(const Hash wanted, repair_.root(version));
      if (Crown(roots).root() != wanted) {
        return Error(Code::kCorrupt, "the repaired state does not give the root of version {}",
                     Number(version));
      }
    }
    return {};
  }

  // A shard recovers only once, so each try starts from a new one.
  Shard& Reopen(std::size_t index) {
    shards_[index] = std::make_unique<Shard>(options_, index);
    return *shards_[index];
  }

  // Reading all of a large shard takes long, and the scrub will come to it anyway. So it is
  // searched only if the damage was met in it, and then only in its pages if it was met in those.
  Result<bool> ResumeIfUnsuspected(std::size_t index) {
    Shard& shard = Reopen(index);
    const Progress& marked = repair_.marked[1 + index];
    if (!repair_.met_at) return false;
    const Location& met_at = *repair_.met_at;
    const bool in_pages = shard.tree().pages().Holds(met_at.file);
    const bool in_shard =
        met_at.store == shard.name() || ParentOf(met_at.file) == shard.log().options().directory;
    if (in_shard && !in_pages) return false;
    TF_ASSIGN(const Store::Found found, shard.Examine(marked));
    if (found.standing != Store::Standing::kAtMarker && found.standing != Store::Standing::kAhead) {
      return false;
    }
    TF_TRY(shard.Cut(marked));
    Status resumed =
        shard.Resume(marked.version, in_pages ? Shard::Pages::kMend : Shard::Pages::kTrust);
    if (IsDamage(resumed)) return false;
    TF_TRY(resumed);
    return shard.disk_bytes() >= options_.tuning.segment_bytes * kSegmentsInLargeShard;
  }

  // Leaves the shard whole, and resumed at some version from the floor up to `limit`. Its log
  // should reach `end`.
  Status Mend(std::size_t index, Progress end, Version limit) {
    TF_TRY(Examine(Reopen(index), end));
    Status local = MendFromOwnFiles(index, limit);
    if (!IsDamage(local)) return local;
    options_.runtime->Log(Severity::kWarning, fmt::format("fetching all of {}: {}",
                                                          shards_[index]->name(), local.message()));
    return Refetch(index);
  }

  Status MendFromOwnFiles(std::size_t index, Version limit) {
    TF_ASSIGN(const Base::Opened opened, Base::Open(shards_[index]->base_files()));
    const Base& base = *opened.base;
    TF_TRY(MendBase(base, shards_[index]->place()));
    TF_ASSIGN(const std::optional<Progress> keep,
              WholeFrames(shards_[index]->log(), base.log_position(), limit));
    const Version version = keep ? keep->version : base.version();
    if (version < repair_.floor) {
      return Error(Code::kCorrupt, "its log is damaged below the history floor");
    }
    if (!keep) return RestartLog(index, opened);

    Status resumed = ResumeAndCheck(index, *keep);
    if (!IsDamage(resumed)) return resumed;
    TF_TRY(Reopen(index).DiscardCheckpoint());
    return ResumeAndCheck(index, *keep);
  }

  Status ResumeAndCheck(std::size_t index, const Progress& keep) {
    Shard& shard = *shards_[index];
    TF_TRY(Examine(shard, keep));
    TF_TRY(shard.Cut(keep));
    TF_TRY(shard.log().MendLabels());
    TF_TRY(shard.Resume(keep.version, Shard::Pages::kMend));
    TF_ASSIGN(const Frame frame, shard.log().ReadVersion(keep.version));
    TF_ASSIGN(const Subtree logged, RootIn(frame));
    if (shard.tree().summary().root != logged) {
      return Error(Code::kCorrupt, "its tree and its log disagree");
    }
    return {};
  }

  // Not even the base's own frame is left, so the log starts again at position zero.
  Status RestartLog(std::size_t index, const Base::Opened& opened) {
    Shard& shard = *shards_[index];
    TF_TRY(shard.DiscardCheckpoint());
    TF_TRY(shard.log().Cut(std::nullopt));
    TF_TRY(opened.base->AtLogStart().Publish(opened.outline));
    const Version version = opened.base->version();
    TF_TRY(shard.Resume(version));
    shard.StageBaseFrame();
    return FlushRemade(shard, version);
  }

  Status MendBase(const Base& base, const Place& shard) const {
    for (std::size_t next = 0; next < base.blocks().size();) {
      const std::size_t begin = next;
      const Status read = base.Read(next, kReadBytes).status();
      if (!IsDamage(read)) {
        TF_TRY(read);
        continue;
      }
      for (std::size_t index = begin; index < next; ++index) {
        std::size_t one = index;
        const Status read_alone = base.Read(one, 1).status();
        TF_TRY(IsDamage(read_alone) ? RefetchBlock(base, shard, index) : read_alone);
      }
    }
    return {};
  }

  Status RefetchBlock(const Base& base, const Place& shard, std::size_t index) const {
    if (base.version() < repair_.floor) {
      return Error(Code::kCorrupt, "its base is damaged, and older than the history floor");
    }
    const auto blocks = base.blocks();
    const std::uint64_t first = blocks[index].first_top;
    const std::uint64_t last =
        index + 1 < blocks.size() ? std::max(blocks[index + 1].first_top - 1, first) : shard.last();
    // One or two prefixes of this length cover the block.
    const std::size_t depth =
        std::clamp<std::size_t>(std::countl_zero(last - first), kShardBits, kMaxBucketDepth);
    EntryList entries;
    for (std::uint64_t nth = first >> (64 - depth); nth <= last >> (64 - depth); ++nth) {
      TF_ASSIGN(const EntryList fetched, repair_.fetch(base.version(), Prefix::Nth(nth, depth)));
      AppendRange(fetched, first, last, entries);
    }
    return base.RewriteBlock(index, entries);
  }

  Status Refetch(std::size_t index) {
    Shard& shard = Reopen(index);
    Place part = Place::Of(shard.place().bits, kFirstFetchBits);
    // Nothing is dropped until peers have shown that they can replace it.
    TF_ASSIGN(EntryList entries, repair_.fetch(repair_.floor, PrefixOf(part)));
    TF_TRY(shard.Cut(std::nullopt));
    TF_TRY(shard.BeginLoad(repair_.floor).status());
    while (true) {
      TF_TRY(shard.LoadChunk(PrefixOf(part), entries));
      if (part.last() == shard.place().last()) break;
      part = NextPartToFetch(part, entries.keys.bytes().size() + entries.values.bytes().size());
      TF_ASSIGN(entries, repair_.fetch(repair_.floor, PrefixOf(part)));
    }
    TF_TRY(shard.FinishLoad());
    return FlushRemade(shard, repair_.floor);
  }

  static Prefix PrefixOf(const Place& place) {
    return Prefix::Nth(place.bits >> (64 - place.depth), place.depth);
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
      TF_TRY(options_.workers->TryEach(kShardCount, [&](std::size_t index) {
        Shard& shard = *shards_[index];
        if (shard.log().tip()->version >= version) return Status();
        return shard.Blame(Reapply(shard, version, ShardPart(std::span(updates), starts, index)));
      }));
    }
    return {};
  }

  Status Reapply(Shard& shard, Version version, std::span<const Update> updates) const {
    TF_TRY(shard.Apply(version, updates, version).status());
    const bool checkpoint = shard.pressure().backlog >= 1;
    if (checkpoint || version == repair_.version || Number(version) % kVersionsPerFlush == 0) {
      TF_TRY(FlushRemade(shard, version));
    }
    return checkpoint ? shard.checkpoints().WriteWhole() : Status();
  }

  Result<Progress> MendMerkleLog(bool keep_frames) {
    LogStore merkle(options_, kMerkleStore);
    const Progress& marked = repair_.marked[0];
    TF_TRY(Examine(merkle, marked));
    std::optional<Progress> keep;
    if (const Result<FrameInfo> floor = merkle.log().Find(repair_.floor);
        keep_frames && floor.ok()) {
      TF_ASSIGN(keep, WholeFrames(merkle.log(), floor->position, marked.version));
    }
    TF_TRY(merkle.Cut(keep));
    TF_TRY(merkle.log().MendLabels());

    const Version first = keep ? Next(keep->version) : repair_.floor;
    std::deque<FrameStream> shard_frames;
    for (const auto& shard : shards_) shard_frames.emplace_back(shard->log(), first);
    for (Version version = first; version <= repair_.version; version = Next(version)) {
      std::array<Subtree, kShardCount> roots;
      for (std::size_t i = 0; i < kShardCount; ++i) {
        TF_ASSIGN(const Frame frame, shard_frames[i].Next());
        TF_ASSIGN(roots[i], RootIn(frame));
      }
      merkle.log().Stage(version, Crown(roots).Encode());
      if (version == repair_.version || Number(version) % kVersionsPerFlush == 0) {
        TF_TRY(FlushRemade(merkle, version));
      }
    }
    return *merkle.log().tip();
  }

  const StateOptions& options_;
  const StateRepair& repair_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace

Place NextPartToFetch(const Place& fetched, std::size_t bytes) {
  const std::size_t wanted_depth =
      fetched.depth + std::bit_width(bytes / kFetchBytes) - (bytes < kFetchBytes / 2 ? 1 : 0);
  const std::uint64_t start = fetched.last() + 1;
  const std::size_t least_depth = 64 - std::countr_zero(start);
  return Place::Of(start, std::clamp(wanted_depth, least_depth, kMaxBucketDepth));
}

Result<std::vector<Progress>> RepairState(const StateOptions& options, const StateRepair& repair) {
  TF_CHECK(repair.marked.size() == 1 + kShardCount);
  return Repairer(options, repair).Run();
}

}  // namespace tallyfold::paged
