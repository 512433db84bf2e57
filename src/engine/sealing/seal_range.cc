#include "engine/sealing/seal_range.h"

#include <algorithm>

#include "base/check.h"
#include "engine/sealing/write_check.h"

namespace tallyfold {
namespace {

// Even an empty version has a sector in every log.
constexpr std::uint64_t kBatchVersions = 64;
constexpr std::uint64_t kMemoryPerBatchByte = 16;
constexpr std::uint64_t kLargestBatchBytes = 4 << 20;
// Reading ahead in all the logs takes a seventh of the memory.
constexpr std::uint64_t kMemoryPerLedgerReadByte = 64;
constexpr std::uint64_t kMemoryPerShardReadByte = 256;
constexpr std::uint64_t kLargestReadBytes = 1 << 20;
// Without this much for each shard, they take turns with one longer read.
constexpr std::uint64_t kLeastKeptReadBytes = 32 << 10;
constexpr std::uint64_t kLoneReadBytes = 256 << 10;

class RangeCopy {
 public:
  RangeCopy(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace, Version first,
            std::uint64_t memory_bytes)
      : gate_(gate),
        workshop_(workshop),
        pace_(pace),
        memory_bytes_(memory_bytes),
        first_(first),
        next_(first),
        bookmark_{std::clamp(memory_bytes / kMemoryPerLedgerReadByte, kLeastKeptReadBytes,
                             kLargestReadBytes),
                  workshop.workers} {}

  // Three batches are under way at once: one is read, one checked, and one added to the files.
  Result<SealedRange> Run(Version last) {
    SealedRange range;
    Batch to_check;
    Batch to_add;
    for (bool reads = true; range.obstacle.ok();) {
      // The rest is for reading ahead, and for the workers.
      const std::uint64_t batch_bytes = to_check.bytes + to_add.bytes;
      reads = reads && next_ <= last && loan_ == nullptr && to_check.obstacle.ok() &&
              (sealer_ ? sealer_->memory_bytes() : 0) + batch_bytes < memory_bytes_ / 4 * 3;
      if (!reads && to_check.empty() && to_add.empty()) break;
      Batch read;
      TF_TRY(TryEach(workshop_.workers, 3, [&](std::size_t stage) {
        if (stage == 0) return Add(to_add);
        // A check that failed may have left some shards' readers behind, even below the floor.
        if (stage == 1 && !to_check.versions.empty() && to_add.obstacle.ok())
          to_check.obstacle = Check(to_check);
        if (stage == 2 && reads && batch_bytes < memory_bytes_ / 4)
          read.obstacle = Read(last, read);
        return pace_.Yield();
      }));
      range.obstacle = to_add.obstacle;
      to_add = std::exchange(to_check, std::move(read));
    }
    bookmark_ = {};
    shards_ = {};
    if (sealer_) {
      TF_ASSIGN(range.files, sealer_->Finish());
    }
    return range;
  }

 private:
  struct Batch {
    std::vector<VersionRecords> versions;
    std::uint64_t bytes = 0;
    sealed::ShardRoots roots_before;        // Set in the range's first batch.
    std::vector<sealed::ShardRoots> roots;  // Of the versions that have passed the check.
    Status obstacle;                        // Why the range ends after those.

    bool empty() const { return versions.empty() && obstacle.ok(); }
  };

  // Pruning waits for a pass, so each lasts for one short read, and no rest is taken under it.
  template <typename Query>
  std::invoke_result_t<Query, StoreSet&> FromLogs(Version first, const Query& query) {
    TF_TRY(pace_.Yield());
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(Previous(first)));
    return query(*pass->stores);
  }

  // Reads from `from`, where the last call ended, for the batch that starts at `first`.
  Result<std::vector<sealed::ShardRoots>> ReadShards(Version first, Version from, std::size_t count,
                                                     std::span<WriteCheck> checks,
                                                     WorkerPool* workers) {
    const std::size_t kept_bytes =
        std::min(memory_bytes_ / kMemoryPerShardReadByte, kLargestReadBytes);
    const bool keeps = kept_bytes >= kLeastKeptReadBytes;
    std::vector<sealed::ShardRoots> roots(count);
    TF_TRY(TryEach(workers, kShardCount, [&](std::size_t shard) {
      return FromLogs(first, [&](StoreSet& stores) -> Status {
        ShardHistory::ChangeReader read = std::exchange(shards_[shard], nullptr);
        if (!read) {
          read = stores.state().HistoryOf(shard)->FollowChanges(
              from, keeps ? kept_bytes : kLoneReadBytes);
        }
        for (std::size_t i = 0; i < count; ++i) {
          const auto compare = [&](Version, const Write& change) {
            if (i < checks.size()) checks[i].AddLogged(shard, change);
          };
          TF_ASSIGN(roots[i][shard], stores.Watch(read(compare)));
        }
        if (keeps) shards_[shard] = std::move(read);
        return {};
      });
    }));
    return roots;
  }

  // A version that is too large for the sealer's own memory ends its range, on borrowed memory.
  Status BorrowIfLarge() {
    const auto measure = [&](StoreSet& stores) { return stores.ledger().BytesToRead(next_); };
    TF_ASSIGN(const Snapshot::ReadingBytes reading, FromLogs(next_, measure));
    if (reading.version <= memory_bytes_ / 2) return {};
    TF_ASSIGN(loan_, pace_.Borrow(next_, 2 * reading.version + reading.one_transaction));
    return {};
  }

  Status Read(Version last, Batch& batch) {
    last = std::min(last, Version{Number(next_) + kBatchVersions - 1});
    const std::size_t bytes = std::min(memory_bytes_ / kMemoryPerBatchByte, kLargestBatchBytes);
    const auto read = [&](std::uint64_t most_bytes) {
      return FromLogs(next_, [&](StoreSet& stores) {
        return stores.ledger().RecordsOfRun(next_, last, bytes, most_bytes, &bookmark_);
      });
    };
    // Measuring a version takes several reads, which one that fits a batch can do without.
    if (next_ > first_) {
      TF_ASSIGN(batch.versions, read(bytes));
    }
    if (batch.versions.empty()) {
      TF_TRY(BorrowIfLarge());
      TF_ASSIGN(batch.versions, read(UINT64_MAX));
    }
    for (const VersionRecords& version : batch.versions)
      batch.bytes += RecordsBytes(version.records);
    next_ = Version{Number(next_) + batch.versions.size()};
    return {};
  }

  Status Check(Batch& batch) {
    const Version first = batch.versions.front().header.version;
    if (first == first_) {
      // That version may be of any size, so its frames are read one at a time.
      TF_ASSIGN(const auto before, ReadShards(first, Previous(first), 1, {}, nullptr));
      batch.roots_before = before.front();
    }
    // Each worker holds a shard's frame, and those of a large version would not fit together.
    WorkerPool* const workers = batch.bytes < memory_bytes_ / 4 ? workshop_.workers : nullptr;
    std::vector<WriteCheck> checks(batch.versions.size());
    TF_TRY(TryEach(workers, checks.size(), [&](std::size_t index) {
      checks[index].Expect(batch.versions[index].records.write_sets);
      return Status();
    }));
    TF_ASSIGN(const auto roots, ReadShards(first, first, checks.size(), checks, workers));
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
      batch.roots.push_back(roots[i]);
    }
    return {};
  }

  Status Add(const Batch& batch) {
    for (std::size_t i = 0; i < batch.roots.size(); ++i) {
      const auto& [header, parent, peaks, records] = batch.versions[i];
      if (!sealer_) {
        TF_ASSIGN(Frontier frontier, Frontier::FromPeaks(parent.accumulator_size, peaks));
        const sealed::Boundary start{parent, batch.roots_before, std::move(frontier)};
        TF_ASSIGN(sealer_, sealed::RangeSealer::Begin(workshop_, start));
      }
      TF_TRY(sealer_->Add(header, batch.roots[i], records));
      TF_TRY(pace_.Yield());
    }
    return {};
  }

  Gate& gate_;
  const sealed::Workshop& workshop_;
  BackgroundPace& pace_;
  const std::uint64_t memory_bytes_;
  const Version first_;
  Version next_;  // To be read.
  Ledger::Bookmark bookmark_;
  std::array<ShardHistory::ChangeReader, kShardCount> shards_;
  std::shared_ptr<Pin> loan_;
  std::optional<sealed::RangeSealer> sealer_;
};

}  // namespace

Result<SealedRange> SealRange(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace,
                              Version first, Version last, std::uint64_t memory_bytes) {
  return RangeCopy(gate, workshop, pace, first, memory_bytes).Run(last);
}

}  // namespace tallyfold
