#pragma once

// Copies committed versions into new, proved files, in two steps that may have different threads.
//
// It reads them through the stores, which keep their newest versions in memory. So a draft that
// follows the commits reads nothing from the logs, and one that falls behind gets the same bytes.
//
// Tables are built from write sets, which no header ties to the state's root: an embedder gives the
// engine both, and they may disagree. So a version is sealed only if its write sets make exactly
// the changes that the shards logged. Any other stays with the logs.

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "engine/sealing/pace.h"
#include "engine/sealing/range_marks.h"
#include "engine/sealing/write_check.h"

namespace tallyfold {

struct SealedRange {
  // The records, the tables, and any marks. Empty if the first version could not be sealed.
  std::vector<sealed::ListedFile> files;
  Version next{};
  Status obstacle;  // Why that version cannot be sealed: kMismatch if it never can.
};

// One thread at a time may call it.
class RangeDraft {
 public:
  struct Plan {
    Version first{};  // Above the floor.
    // From the range before, they spare some reads.
    std::optional<sealed::ShardRoots> roots_before;
    RangeMarks::Depths depths_before{};
    std::uint64_t memory_bytes = 0;
    // A version that takes more than this to read ends the range: with it, on borrowed memory, or
    // else before it, with kOverloaded.
    std::uint64_t largest_version_bytes = memory_bytes / 2;
    bool may_borrow = true;
    bool takes_marks = false;
    bool notes_log_spans = true;  // They are of use only in the live range.
  };
  RangeDraft(Gate& gate, sealed::Workshop workshop, BackgroundPace& pace, const Plan& plan);

  struct Progress {
    Version unread{};  // The first.
    Version unadded{};
    std::uint64_t held_bytes = 0;
  };
  // Gives the last version that may be read for now, or nothing to read no more. It may wait.
  using Feed = std::function<CommitPoint(const Progress&)>;
  // After an error the draft can only be abandoned.
  Status Fill(const Feed& feed);

  // These come between the steps.
  Version next() const { return unadded_; }
  const Status& obstacle() const { return obstacle_; }
  std::optional<sealed::ShardRoots> end_roots() const;
  RangeMarks::Depths depths() const { return marks_ ? marks_->depths() : RangeMarks::Depths{}; }
  std::uint64_t table_bytes() const { return sealer_ ? sealer_->memory_bytes() : 0; }
  std::uint64_t marks_bytes() const { return marks_ ? marks_->memory_bytes() : 0; }

  // `on_marks` is told when the memory of the marks has been freed.
  Result<SealedRange> Finish(WorkerPool* workers, const std::function<void()>& on_marks = {});

 private:
  struct Batch {
    std::vector<VersionRecords> versions;
    std::uint64_t bytes = 0;
    std::vector<RangeMarks::Logged> logged;  // Of the versions that have passed the check.
    Status obstacle;                         // Why the range ends after those.

    bool empty() const { return versions.empty() && obstacle.ok(); }
  };

  template <typename Query>
  std::invoke_result_t<Query, StoreSet&> FromLogs(Version first, const Query& query);
  WorkerPool* WorkersFor(std::uint64_t bytes) const;
  Status BorrowIfLarge();
  Status Read(Version last, Batch& batch);
  // Reads from `from`, where the last call ended, for the batch that starts at `first`.
  Result<std::vector<RangeMarks::Logged>> ReadShards(Version first, Version from, std::size_t count,
                                                     std::span<WriteCheck> checks,
                                                     WorkerPool* workers);
  Status Check(Batch& batch, WorkerPool* workers);
  Status Add(const Batch& batch);
  Result<sealed::LogSpan> LogSpanOf(const sealed::Description& table);

  Gate& gate_;
  sealed::Workshop workshop_;
  BackgroundPace& pace_;
  Plan plan_;
  Version unread_ = plan_.first;
  Version unadded_ = plan_.first;
  Status obstacle_;
  Ledger::Bookmark bookmark_;
  std::array<ShardHistory::ChangeReader, kShardCount> shards_;
  std::shared_ptr<Pin> loan_;
  std::optional<sealed::RangeSealer> sealer_;
  std::optional<RangeMarks> marks_;
};

// Both steps on the caller's thread, until `last` or until the memory is used.
Result<SealedRange> SealRange(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace,
                              const RangeDraft::Plan& plan, Version last);

}  // namespace tallyfold
