#pragma once

// Reading back what is on disk.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "stores/paged/format/crown.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {

// Checks one shard's checksums, a step at a time, while commits go on. For one thread.
class ShardScrubber {
 public:
  // A caller that reads the log's frames itself from `log_end` on has no need to scrub them too.
  explicit ShardScrubber(Shard& shard, std::uint64_t log_end = UINT64_MAX)
      : shard_(&shard), log_end_(log_end) {}

  bool done() const { return part_ == Part::kDone; }
  // Returns the bytes that it checked.
  Result<std::uint64_t> Step(std::uint64_t budget_bytes);

 private:
  enum class Part : std::uint8_t { kLog, kBase, kPages, kCheckpoint, kDone };

  Result<std::uint64_t> CheckBase(std::uint64_t budget_bytes);
  Result<std::uint64_t> CheckPages(std::uint64_t budget_bytes);

  Shard* shard_;
  std::uint64_t log_end_;
  Part part_ = Part::kLog;
  std::uint64_t cursor_ = 0;  // Within the part.
};

// Goes round the shards and then the Merkle store, without end. For one thread.
class StateScrubber {
 public:
  // This pass leaves out what the shards log from now on, so that it does not chase the commits.
  void StartAt(double share, Shards shards);
  Result<State::ScrubStep> Step(const Log& merkle, Shards shards, const std::atomic<Version>& floor,
                                std::uint64_t budget_bytes);
  // One pass over the shards' logs alone, up to where their parity starts.
  Result<State::ScrubStep> StepThroughOldLogs(Shards shards, std::uint64_t budget_bytes);

 private:
  Result<std::uint64_t> CheckMerkle(const Log& merkle, Version floor, std::uint64_t budget_bytes);

  std::size_t shard_index_ = 0;
  std::vector<std::uint64_t> log_ends_;  // By shard, until the pass that StartAt began has ended.
  std::optional<ShardScrubber> shard_;
  bool has_ended_in_damage_ = false;  // The next step then says that the pass has ended.
  std::size_t old_log_index_ = 0;
  std::uint64_t old_log_position_ = 0;
  std::uint64_t merkle_position_ = 0;
  std::uint64_t merkle_end_ = 0;  // As it was when this pass came to it.
};

// The shard's root at `version`, from its stored keys and values and no stored hash.
Result<Subtree> RecomputeRoot(Shard& shard, Version version, const std::atomic<bool>& interrupted);

// Checks all of the shard's files, but for the frames from the floor on.
Status CheckShardFiles(Shard& shard, Version floor, const std::atomic<bool>& interrupted);

// Compares consecutive crowns from the Merkle store with their versions' headers.
Status CheckCrowns(const StateOptions& options, Version first, std::span<const Crown> crowns);

// Decodes every frame from `first` to `last`, and checks that the shards, the Merkle store and the
// headers agree on each version's root.
Status CheckHistory(const StateOptions& options, const Log& merkle, Shards shards, Version first,
                    Version last, const std::atomic<bool>& interrupted);

}  // namespace tallyfold::paged
