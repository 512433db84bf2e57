#include "engine/sealing/range_draft.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold {
namespace {

// Even an empty version has a sector in every log.
constexpr std::uint64_t kBatchVersions = 64;
constexpr std::uint64_t kMemoryPerBatchByte = 16;
constexpr std::uint64_t kLargestBatchBytes = 4 << 20;
// Less than this is not worth waking a worker for.
constexpr std::uint64_t kLeastSharedBytes = 256 << 10;
// Reading ahead in all the logs takes a seventh of the memory.
constexpr std::uint64_t kMemoryPerLedgerReadByte = 64;
constexpr std::uint64_t kMemoryPerShardReadByte = 256;
constexpr std::uint64_t kLargestReadBytes = 1 << 20;
// Without this much for each shard, they take turns with one longer read.
constexpr std::uint64_t kLeastKeptReadBytes = 32 << 10;
constexpr std::uint64_t kLoneReadBytes = 256 << 10;

}  // namespace

RangeDraft::RangeDraft(Gate& gate, sealed::Workshop workshop, BackgroundPace& pace,
                       const Plan& plan)
    : gate_(gate),
      workshop_(std::move(workshop)),
      pace_(pace),
      plan_(plan),
      bookmark_{std::clamp(plan.memory_bytes / kMemoryPerLedgerReadByte, kLeastKeptReadBytes,
                           kLargestReadBytes),
                workshop_.workers} {
  if (plan.takes_marks) marks_.emplace(gate, workshop_, pace);
}

// Pruning waits for a pass, so each lasts for one short read, and no rest is taken under it.
template <typename Query>
std::invoke_result_t<Query, StoreSet&> RangeDraft::FromLogs(Version first, const Query& query) {
  TF_TRY(pace_.Yield());
  TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(Previous(first)));
  return query(*pass->stores);
}

WorkerPool* RangeDraft::WorkersFor(std::uint64_t bytes) const {
  // Versions that are not in memory are worth it for their reads, however small they are.
  return bytes < kLeastSharedBytes && bookmark_.scanner == nullptr ? nullptr : workshop_.workers;
}

// Three batches are under way at once: one is read, one checked, and one added to the files.
Status RangeDraft::Fill(const Feed& feed) {
  Batch to_check;
  Batch to_add;
  for (bool reads = true; obstacle_.ok();) {
    const std::uint64_t batch_bytes = to_check.bytes + to_add.bytes;
    CommitPoint last;
    if (reads && loan_ == nullptr && to_check.obstacle.ok())
      last = feed({unread_, unadded_, table_bytes() + marks_bytes() + batch_bytes});
    reads = last.has_value();
    if (!reads && to_check.empty() && to_add.empty()) break;
    WorkerPool* const check_workers = WorkersFor(to_check.bytes);
    Batch read;
    TF_TRY(TryEach(WorkersFor(batch_bytes), 3, [&](std::size_t stage) {
      if (stage == 0) return Add(to_add);
      // A check that failed may have left some shards' readers behind, even below the floor.
      if (stage == 1 && !to_check.versions.empty() && to_add.obstacle.ok())
        to_check.obstacle = Check(to_check, check_workers);
      if (stage == 2 && last >= unread_ && batch_bytes < plan_.memory_bytes / 4)
        read.obstacle = Read(*last, read);
      return pace_.Yield();
    }));
    obstacle_ = to_add.obstacle;
    to_add = std::exchange(to_check, std::move(read));
  }
  bookmark_ = {};
  shards_ = {};
  return {};
}

Status RangeDraft::BorrowIfLarge() {
  const auto measure = [&](StoreSet& stores) { return stores.ledger().BytesToRead(unread_); };
  TF_ASSIGN(const Snapshot::ReadingBytes reading, FromLogs(unread_, measure));
  if (reading.version <= plan_.largest_version_bytes) return {};
  if (!plan_.may_borrow) return Error(Code::kOverloaded, "version {} is large", Number(unread_));
  TF_ASSIGN(loan_, pace_.Borrow(unread_, 2 * reading.version + reading.one_transaction));
  return {};
}

Status RangeDraft::Read(Version last, Batch& batch) {
  last = std::min(last, Version{Number(unread_) + kBatchVersions - 1});
  const std::size_t bytes = std::min(plan_.memory_bytes / kMemoryPerBatchByte, kLargestBatchBytes);
  const auto read = [&](std::uint64_t most_bytes) {
    return FromLogs(unread_, [&](StoreSet& stores) {
      return stores.ledger().RecordsOfRun(unread_, last, bytes, most_bytes, &bookmark_);
    });
  };
  // Measuring a version takes several reads, which one that fits a batch can do without.
  if (unread_ > plan_.first) {
    TF_ASSIGN(batch.versions, read(bytes));
  }
  if (batch.versions.empty()) {
    TF_TRY(BorrowIfLarge());
    TF_ASSIGN(batch.versions, read(UINT64_MAX));
  }
  for (const VersionRecords& version : batch.versions) batch.bytes += RecordsBytes(version.records);
  unread_ = Version{Number(unread_) + batch.versions.size()};
  return {};
}

Result<std::vector<RangeMarks::Logged>> RangeDraft::ReadShards(Version first, Version from,
                                                               std::size_t count,
                                                               std::span<WriteCheck> checks,
                                                               WorkerPool* workers) {
  const std::size_t kept_bytes =
      std::min(plan_.memory_bytes / kMemoryPerShardReadByte, kLargestReadBytes);
  const bool keeps = kept_bytes >= kLeastKeptReadBytes;
  std::vector<RangeMarks::Logged> logged(count);
  TF_TRY(TryEach(workers, kShardCount, [&](std::size_t shard) {
    return FromLogs(first, [&](StoreSet& stores) -> Status {
      ShardHistory::ChangeReader read = std::exchange(shards_[shard], nullptr);
      if (!read) {
        read = stores.state().HistoryOf(shard)->FollowChanges(from,
                                                              keeps ? kept_bytes : kLoneReadBytes);
      }
      for (std::size_t i = 0; i < count; ++i) {
        const auto compare = [&](Version, const Write& change) {
          if (i < checks.size()) checks[i].AddLogged(shard, change);
        };
        ShardHistory::Replaced& replaced = logged[i].replaced[shard];
        replaced.depth = marks_ ? static_cast<std::size_t>(marks_->depths()[shard]) : 0;
        TF_ASSIGN(logged[i].roots[shard], stores.Watch(read(compare, &replaced)));
      }
      if (keeps) shards_[shard] = std::move(read);
      return {};
    });
  }));
  return logged;
}

Status RangeDraft::Check(Batch& batch, WorkerPool* workers) {
  const Version first = batch.versions.front().header.version;
  if (!plan_.roots_before) {
    // That version may be of any size, so its frames are read one at a time.
    TF_ASSIGN(const auto before, ReadShards(first, Previous(first), 1, {}, nullptr));
    plan_.roots_before = before.front().roots;
  }
  if (marks_ && first == plan_.first) {
    TF_TRY(marks_->Begin(batch.versions.front().parent, *plan_.roots_before, plan_.depths_before));
  }
  // Each worker holds a shard's frame, and those of a large version would not fit together.
  if (batch.bytes >= plan_.memory_bytes / 4) workers = nullptr;
  std::vector<WriteCheck> checks(batch.versions.size());
  TF_TRY(TryEach(workers, checks.size(), [&](std::size_t index) {
    checks[index].Expect(batch.versions[index].records.write_sets);
    return Status();
  }));
  TF_ASSIGN(auto logged, ReadShards(first, first, checks.size(), checks, workers));
  for (std::size_t i = 0; i < checks.size(); ++i) {
    const Version version{Number(first) + i};
    const auto check = [&](StoreSet& stores) {
      return stores.Watch(checks[i].Agrees(&stores.state(), version));
    };
    TF_ASSIGN(const bool agrees, FromLogs(first, check));
    if (!agrees) {
      return Error(Code::kMismatch, "the write sets of version {} are not what the state logged",
                   Number(version));
    }
    batch.logged.push_back(std::move(logged[i]));
  }
  return {};
}

Status RangeDraft::Add(const Batch& batch) {
  for (std::size_t i = 0; i < batch.logged.size(); ++i) {
    const auto& [header, parent, peaks, records] = batch.versions[i];
    if (!sealer_) {
      TF_ASSIGN(Frontier frontier, Frontier::FromPeaks(parent.accumulator_size, peaks));
      const sealed::Boundary start{parent, *plan_.roots_before, std::move(frontier)};
      TF_ASSIGN(sealer_, sealed::RangeSealer::Begin(workshop_, start));
    }
    // This proves the roots, which then prove the marks.
    TF_TRY(sealer_->Add(header, batch.logged[i].roots, records));
    if (marks_) TF_TRY(marks_->Add(batch.logged[i]));
    unadded_ = Next(header.version);
    TF_TRY(pace_.Yield());
  }
  return {};
}

std::optional<sealed::ShardRoots> RangeDraft::end_roots() const {
  return sealer_ ? std::optional(sealer_->end().shard_roots) : std::nullopt;
}

Result<SealedRange> RangeDraft::Finish(WorkerPool* workers, const std::function<void()>& on_marks) {
  SealedRange range{.next = unadded_, .obstacle = obstacle_};
  if (!sealer_) return range;
  workshop_.workers = workers;
  const Header last = sealer_->end().header;
  std::vector<sealed::ListedFile> marks;
  TF_TRY(TryEach(workers, 2, [&](std::size_t part) -> Status {
    if (part == 1) {
      TF_ASSIGN(range.files, sealer_->Finish());
    } else if (marks_) {
      Result<std::vector<sealed::ListedFile>> written = marks_->Write(last);
      marks_.reset();
      if (on_marks) on_marks();
      // The floor may have passed the range.
      if (written.status().code() == Code::kPruned) return {};
      TF_ASSIGN(marks, std::move(written));
    }
    return {};
  }));
  TF_TRY(TryEach(workers, range.files.size(), [&](std::size_t index) {
    sealed::ListedFile& file = range.files[index];
    if (file.description.kind != sealed::Kind::kTable || !plan_.notes_log_spans) return Status();
    // A span only saves reads.
    if (const auto span = LogSpanOf(file.description); span.ok()) file.log_span = *span;
    return Status();
  }));
  range.files.insert(range.files.end(), marks.begin(), marks.end());
  return range;
}

Result<sealed::LogSpan> RangeDraft::LogSpanOf(const sealed::Description& table) {
  TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(Previous(table.first)));
  StoreSet& stores = *pass->stores;
  const std::unique_ptr<ShardHistory> history = stores.state().HistoryOf(table.shard);
  sealed::LogSpan span;
  TF_ASSIGN(span.begin, stores.Watch(history->LogEnd(Previous(table.first))));
  TF_ASSIGN(span.end, stores.Watch(history->LogEnd(table.last)));
  return span;
}

Result<SealedRange> SealRange(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace,
                              const RangeDraft::Plan& plan, Version last) {
  RangeDraft draft(gate, workshop, pace, plan);
  TF_TRY(draft.Fill([&](const RangeDraft::Progress& progress) {
    // The rest is for reading ahead, and for the workers.
    const bool fits = progress.held_bytes < plan.memory_bytes / 4 * 3;
    return fits && progress.unread <= last ? CommitPoint(last) : std::nullopt;
  }));
  return draft.Finish(workshop.workers);
}

}  // namespace tallyfold
