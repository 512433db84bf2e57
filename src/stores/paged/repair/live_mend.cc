// Mends one of the state's files while reads and commits go on:
//
//   damaged              comes back from                      a crash meanwhile leaves
//   sectors of a log     its parity, and then for the Merkle  the same frames damaged
//                        store the roots in the shards' logs
//   a checkpoint         the tree in memory                   the old files, until a lap is whole
//   pages                the origin and the log               the old checkpoint
//   a file of a base     its parity, and then peers for just  the old file, until its copy is whole
//                        the keys that are lost
//
// A sector must pass its checksum, a frame its chained one, and a bucket must give its root.

#include "stores/paged/repair/live_mend.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "disk/files.h"
#include "stores/paged/format/crown.h"
#include "stores/paged/format/record.h"
#include "stores/paged/repair/refetch.h"

namespace tallyfold::paged {
namespace {

constexpr std::uint64_t kStepBytes = 1 << 20;

Status CheckNotStopped(const LiveMending& mending) {
  return mending.should_stop() ? Error(Code::kCancelled, "the repair was stopped") : Status();
}

// Searches the rest of a segment too. `remake` is for the bad sectors that parity cannot give.
Result<bool> MendSegment(Log& log, const Location& damage, std::uint64_t needed_from,
                         const LiveMending& mending,
                         const std::function<Result<bool>(std::uint64_t position)>& remake) {
  const auto [first, segment_end] = *log.SegmentAt(damage);
  const std::uint64_t end = std::min(segment_end, log.flushed_position());
  std::uint64_t position = std::max({first, needed_from, log.begin_position()});
  if (position >= end) return true;
  // A scrub passes over the label of a segment whose start has been dropped.
  TF_TRY(log.RestoreFromParity(position, mending.between_commits).status());
  for (std::optional<std::uint64_t> mended_at; position < end;) {
    TF_TRY(CheckNotStopped(mending));
    TF_ASSIGN(const Log::Scrubbed scrubbed,
              log.Scrub(position, std::min(kStepBytes, end - position)));
    position = std::min(scrubbed.damaged_position.value_or(scrubbed.next_position),
                        log.NextRebuilt(position).value_or(UINT64_MAX));
    if (position >= std::min(end, scrubbed.next_position)) continue;
    if (scrubbed.broken_seam || mended_at >= position) return false;
    mended_at = position;
    Result<bool> mended = log.RestoreFromParity(position, mending.between_commits);
    if (mended.ok() && !*mended) mended = remake(position);
    if (!mended.ok() || !*mended) return mended;
  }
  return log.CheckLabels(first).location().file != damage.file;
}

Result<std::string> MerkleFrame(Shards shards, Version version) {
  std::array<Subtree, kShardCount> roots;
  for (std::size_t i = 0; i < kShardCount; ++i) {
    TF_ASSIGN(const Frame frame, shards[i]->log().ReadVersion(version));
    TF_ASSIGN(roots[i], RootIn(frame));
  }
  return Crown(roots).Encode();
}

Result<bool> MendMerkleLog(const LiveState& state, const Location& damage,
                           const LiveMending& mending) {
  const Result<FrameInfo> floor = state.merkle.Find(mending.log_floor);
  return MendSegment(
      state.merkle, damage, floor.ok() ? floor->position : 0, mending, [&](std::uint64_t position) {
        return mending.rewrite_merkle(position, std::bind_front(MerkleFrame, state.shards));
      });
}

Status AwaitCheckpoint(const LiveState& state, std::size_t index) {
  TF_ASSIGN(const bool is_made, state.checkpointer.AwaitAnother(index));
  return is_made ? Status() : Error(Code::kUnavailable, "a new checkpoint is waiting for a commit");
}

Result<bool> RenewCheckpoint(const LiveState& state, std::size_t index,
                             const LiveMending& mending) {
  // Memory can replace the files only if it has all that they hold.
  const Status loaded = state.shards[index]->tree().LoadAllRegions();
  if (loaded.code() == Code::kCorrupt) return false;
  TF_TRY(loaded);
  Checkpoints& checkpoints = state.shards[index]->checkpoints();
  for (checkpoints.Distrust(); checkpoints.needs_distrusted_files();) {
    TF_TRY(CheckNotStopped(mending));
    TF_TRY(AwaitCheckpoint(state, index));
  }
  return true;
}

bool IsInBase(const Shard& shard, const std::string& path) {
  return path.starts_with(JoinPath(shard.log().options().directory, kBaseStem));
}

Result<bool> MendBaseFile(Shard& shard, const std::string& path, const LiveMending& mending) {
  // An index that is beyond its parity, and that memory never had, costs its whole file.
  const Status listed = shard.base()->ReadIndexes();
  if (listed.code() == Code::kCorrupt) return false;
  TF_TRY(listed);
  TF_ASSIGN(const std::vector<LostRange> lost, shard.base()->Mend(path));
  const StateRepair source{.fetch = [&](Version, const Prefix& prefix) -> Result<EntryList> {
    TF_TRY(CheckNotStopped(mending));
    return mending.fetch(mending.floor, prefix);
  }};
  TF_TRY(shard.ReplaceInBase(lost, mending.floor,
                             std::bind_front(FetchRange, std::cref(source), mending.floor)));
  return true;
}

}  // namespace

Result<bool> MendLive(const LiveState& state, const Location& damage, const LiveMending& mending) {
  if (state.merkle.SegmentAt(damage)) return MendMerkleLog(state, damage, mending);
  for (std::size_t index = 0; index < kShardCount; ++index) {
    Shard& shard = *state.shards[index];
    if (shard.log().SegmentAt(damage)) {
      return MendSegment(shard.log(), damage, shard.base()->log_position(), mending,
                         [](std::uint64_t) { return false; });
    }
    if (IsInBase(shard, damage.file)) return MendBaseFile(shard, damage.file, mending);
    if (shard.checkpoints().Holds(damage.file)) return RenewCheckpoint(state, index, mending);
    if (shard.tree().pages().Holds(damage.file)) {
      TF_TRY(shard.MendPagesIn(damage.file, std::bind_front(CheckNotStopped, std::cref(mending))));
      TF_TRY(AwaitCheckpoint(state, index));
      return true;
    }
  }
  return false;
}

}  // namespace tallyfold::paged
