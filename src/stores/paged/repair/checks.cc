#include "stores/paged/repair/checks.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "base/check.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/shard_view.h"

namespace tallyfold::paged {
namespace {

constexpr std::uint64_t kStepBytes = 1 << 20;
constexpr std::size_t kVersionsPerRun = 1024;

Status Interrupted() { return Error(Code::kCancelled, "checking was interrupted"); }

// Checks the log from `position`, which it advances. Returns the bytes, or zero at the end.
Result<std::uint64_t> ScrubLog(const Log& log, std::uint64_t& position,
                               std::uint64_t budget_bytes) {
  position = std::max(position, log.begin_position());
  if (position >= log.flushed_position()) return std::uint64_t{0};
  TF_ASSIGN(const Log::Scrubbed scrubbed, log.Scrub(position, budget_bytes));
  if (scrubbed.damaged_position) {
    return Error(Code::kCorrupt, "the log of {} is damaged at {}", log.options().store,
                 *scrubbed.damaged_position)
        .At(log.Locate(*scrubbed.damaged_position));
  }
  return scrubbed.next_position - std::exchange(position, scrubbed.next_position);
}

}  // namespace

Result<std::uint64_t> ShardScrubber::Step(std::uint64_t budget_bytes) {
  budget_bytes = std::clamp<std::uint64_t>(budget_bytes, 1, kStepBytes);
  Result<std::uint64_t> checked = std::uint64_t{0};
  switch (part_) {
    case Part::kLog:
      // Commits may add to the log faster than the scrub reads it.
      log_end_ = std::min(log_end_, shard_->log().flushed_position());
      // The log before the base is about to go, and nothing reads it.
      if (cursor_ == 0) {
        cursor_ = 1;
        TF_TRY(shard_->Blame(shard_->log().CheckLabels(shard_->base()->log_position())));
      }
      cursor_ = std::max(cursor_, shard_->base()->log_position());
      if (cursor_ >= log_end_) break;
      checked = ScrubLog(shard_->log(), cursor_, std::min(budget_bytes, log_end_ - cursor_));
      break;
    case Part::kBase:
      checked = CheckBase(budget_bytes);
      break;
    case Part::kPages:
      checked = CheckPages(budget_bytes);
      break;
    case Part::kCheckpoint:
      checked = shard_->checkpoints().Check(cursor_);
      break;
    case Part::kDone:
      return checked;
  }
  if (checked.status().code() != Code::kCorrupt) TF_TRY(shard_->Blame(checked.status()));
  // Damage may be there to stay, and whoever mends a file searches the rest of it.
  const auto segment = shard_->log().SegmentAt(checked.status().location());
  if (part_ == Part::kLog && segment && segment->second > cursor_) {
    cursor_ = segment->second;
  } else if (!checked.ok() || *checked == 0) {
    part_ = static_cast<Part>(static_cast<int>(part_) + 1);
    cursor_ = 0;
  }
  TF_TRY(shard_->Blame(checked.status()));
  return checked;
}

Result<std::uint64_t> ShardScrubber::CheckBase(std::uint64_t budget_bytes) {
  const std::shared_ptr<const Base> base = shard_->base();
  Result<std::uint64_t> checked = base->Scrub(cursor_, budget_bytes);
  // Pruning may have removed that file meanwhile.
  return !checked.ok() && shard_->base() != base ? CheckBase(budget_bytes) : checked;
}

Result<std::uint64_t> ShardScrubber::CheckPages(std::uint64_t budget_bytes) {
  TF_TRY(shard_->tree().LoadAllRegions());
  NodeId next = cursor_;
  std::vector<PageHandle> pages = shard_->tree().PagesIn(FileSet().set(), next, budget_bytes);
  cursor_ = next;
  std::ranges::sort(pages, {}, &PageHandle::address);
  std::vector<Extent> extents;
  extents.reserve(pages.size());
  for (const PageHandle& page : pages) extents.push_back(page.extent());
  TF_ASSIGN(const AlignedBuffer buffer, ReadExtents(shard_->disk(), extents, 0));
  TF_TRY(shard_->tree().UnsealOrMend(pages, extents, [](const PageHandle&, std::string_view) {}));
  return buffer.size();
}

void StateScrubber::StartAt(double share, Shards shards) {
  shard_index_ = share * kShardCount;
  shard_.reset();
  has_ended_in_damage_ = false;
  merkle_position_ = 0;
  log_ends_.clear();
  for (const auto& shard : shards) log_ends_.push_back(shard->log().flushed_position());
}

Result<State::ScrubStep> StateScrubber::Step(const Log& merkle, Shards shards,
                                             const std::atomic<Version>& floor,
                                             std::uint64_t budget_bytes) {
  State::ScrubStep step{.pass_ended = std::exchange(has_ended_in_damage_, false)};
  while (step.checked_bytes < budget_bytes && !step.pass_ended) {
    const std::uint64_t left_bytes = budget_bytes - step.checked_bytes;
    const bool in_merkle = shard_index_ == kShardCount;
    if (in_merkle) log_ends_.clear();
    if (!in_merkle && !shard_) {
      shard_.emplace(*shards[shard_index_],
                     log_ends_.empty() ? UINT64_MAX : log_ends_[shard_index_]);
    }
    const Result<std::uint64_t> checked =
        in_merkle ? CheckMerkle(merkle, floor, left_bytes) : shard_->Step(left_bytes);
    // Damage may be there to stay, so the scrub goes on past it.
    if (checked.status().code() != Code::kCorrupt) TF_TRY(checked.status());
    if (in_merkle ? !checked.ok() || *checked == 0 : shard_->done()) {
      shard_.reset();
      merkle_position_ = 0;
      shard_index_ = in_merkle ? 0 : shard_index_ + 1;
      step.pass_ended = in_merkle;
      has_ended_in_damage_ = in_merkle && !checked.ok();
    }
    TF_TRY(checked.status());
    step.checked_bytes += *checked;
  }
  return step;
}

Result<State::ScrubStep> StateScrubber::StepThroughOldLogs(Shards shards,
                                                           std::uint64_t budget_bytes) {
  State::ScrubStep step;
  while (old_log_index_ < kShardCount && step.checked_bytes < budget_bytes) {
    const Shard& shard = *shards[old_log_index_];
    const std::uint64_t end = shard.log().opened_position();
    old_log_position_ =
        std::max({old_log_position_, shard.log().begin_position(), shard.base()->log_position()});
    Result<std::uint64_t> checked = std::uint64_t{0};
    if (old_log_position_ < end) {
      checked = ScrubLog(shard.log(), old_log_position_,
                         std::min({kStepBytes, budget_bytes, end - old_log_position_}));
    }
    if (!checked.ok() || *checked == 0) {
      ++old_log_index_;
      old_log_position_ = 0;
    }
    TF_TRY(shard.Blame(checked.status()));
    step.checked_bytes += *checked;
  }
  step.pass_ended = old_log_index_ == kShardCount;
  return step;
}

Result<std::uint64_t> StateScrubber::CheckMerkle(const Log& merkle, Version floor,
                                                 std::uint64_t budget_bytes) {
  // The frames before the floor are about to go, and nothing reads them.
  TF_ASSIGN(const FrameInfo first, merkle.Find(std::max(floor, merkle.horizon().version)));
  if (merkle_position_ == 0) {
    TF_TRY(merkle.CheckLabels(first.position));
    merkle_end_ = merkle.flushed_position();
  }
  merkle_position_ = std::max(merkle_position_, first.position);
  if (merkle_position_ >= merkle_end_) return std::uint64_t{0};
  return ScrubLog(merkle, merkle_position_, budget_bytes);
}

Result<Subtree> RecomputeRoot(Shard& shard, Version version, const std::atomic<bool>& interrupted) {
  ShardView view(shard, version);
  TF_TRY(view.CheckRetained());
  SubtreeFold fold;
  const auto visit = [&](ShardView::Buckets& buckets) -> Result<bool> {
    if (interrupted) return Interrupted();
    // Fetching checks each outside value against the hash in its entry.
    TF_TRY(view.FetchInParts(buckets.entries, [](std::span<const Entry>) { return Status(); }));
    HashValues(buckets.entries);
    for (std::size_t i = 0; i < buckets.places.size(); ++i) {
      fold.Add(buckets.places[i], RootOfEntries(buckets.of(i), buckets.places[i].depth));
    }
    return true;
  };
  TF_TRY(view.Scan(shard.place().bits, shard.place().last(), visit));
  return fold.result();
}

Status CheckShardFiles(Shard& shard, Version floor, const std::atomic<bool>& interrupted) {
  TF_ASSIGN(const FrameInfo first, shard.log().Find(floor));
  TF_TRY(shard.log().CheckLabels(first.position));
  for (ShardScrubber scrubber(shard, first.position); !scrubber.done();) {
    if (interrupted) return Interrupted();
    TF_TRY(scrubber.Step(kStepBytes).status());
  }
  return {};
}

Status CheckCrowns(const StateOptions& options, Version first, std::span<const Crown> crowns) {
  if (!options.committed_roots) return {};
  TF_ASSIGN(const std::vector<Hash> roots, options.committed_roots(first, crowns.size()));
  for (std::size_t i = 0; i < crowns.size(); ++i) {
    if (roots[i] == crowns[i].root()) continue;
    return Error(Code::kCorrupt, "merkle and the header disagree at version {}", Number(first) + i);
  }
  return {};
}

Status CheckHistory(const StateOptions& options, const Log& merkle, Shards shards, Version first,
                    Version last, const std::atomic<bool>& interrupted) {
  FrameStream merkle_frames(merkle, first);
  std::deque<FrameStream> shard_frames;
  for (const auto& shard : shards) shard_frames.emplace_back(shard->log(), first);
  // The shards go through a run of versions in parallel.
  while (first <= last) {
    if (interrupted) return Interrupted();
    const Version run_start = first;
    std::vector<Crown> crowns;
    for (; first <= last && crowns.size() < kVersionsPerRun; first = Next(first)) {
      TF_ASSIGN(const Frame frame, merkle_frames.Next());
      TF_ASSIGN(const Crown crown, Crown::Decode(frame.payload));
      crowns.push_back(crown);
    }
    TF_TRY(CheckCrowns(options, run_start, crowns));
    TF_TRY(options.workers->TryEach(shards.size(), [&](std::size_t index) -> Status {
      for (const Crown& crown : crowns) {
        TF_ASSIGN(const Frame frame, shard_frames[index].Next());
        TF_ASSIGN(const Subtree root, RootIn(frame));
        if (root == crown.shard(index)) continue;
        return Error(Code::kCorrupt, "{} and merkle disagree at version {}", shards[index]->name(),
                     Number(frame.info.version()))
            .At({.store = shards[index]->name()});
      }
      return {};
    }));
  }
  return {};
}

}  // namespace tallyfold::paged
