#include "engine/sealing/seal_range.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

// Even an empty version has a sector in every log.
constexpr std::uint64_t kBatchVersions = 64;
constexpr std::uint64_t kMemoryPerBatchByte = 8;
constexpr std::uint64_t kLargestBatchBytes = 4 << 20;

// Compares what one version's write sets say with what the shards logged.
class WriteCheck {
 public:
  explicit WriteCheck(const ByteList& write_sets) {
    Result<std::vector<Update>> updates = UpdatesOf(write_sets);
    agrees_ = updates.ok();
    if (agrees_) updates_ = *std::move(updates);
    logged_.resize(updates_.size());
  }

  void AddLogged(const Write& change) {
    // Changes mostly come in order, which spares hashing their keys.
    if (next_ == updates_.size() || updates_[next_].key != change.key) {
      next_ = std::ranges::lower_bound(updates_, Sha256(change.key), {}, &Update::key_hash) -
              updates_.begin();
    }
    if (next_ < updates_.size() && updates_[next_].key == change.key &&
        updates_[next_].value == change.value) {
      logged_[next_++] = true;
    } else {
      agrees_ = false;
    }
  }

  // Only the deletion of a key that was absent goes unlogged.
  Result<bool> Agrees(State& state, Version version) const {
    if (!agrees_) return false;
    for (std::size_t i = 0; i < updates_.size(); ++i) {
      if (logged_[i]) continue;
      if (updates_[i].value) return false;
      TF_ASSIGN(const std::vector<Value> held, state.Get(version, {&updates_[i].key_hash, 1}));
      if (held.front()) return false;
    }
    return true;
  }

 private:
  std::vector<Update> updates_;
  std::vector<bool> logged_;
  std::size_t next_ = 0;
  bool agrees_ = false;
};

class RangeCopy {
 public:
  RangeCopy(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace, Version first,
            std::uint64_t memory_bytes)
      : gate_(gate), workshop_(workshop), pace_(pace), memory_bytes_(memory_bytes), next_(first) {}

  Result<SealedRange> Run(Version last) {
    SealedRange range;
    // The tables' buffers grow by doubling, and the batch needs room beside them.
    while (next_ <= last && range.obstacle.ok() && loan_ == nullptr &&
           (!sealer_ || sealer_->memory_bytes() < memory_bytes_ / 4 * 3)) {
      TF_TRY(pace_.Yield());
      Batch batch;
      range.obstacle = Read(last, batch);
      TF_TRY(Add(batch));
    }
    TF_TRY(pace_.Yield());
    if (sealer_) {
      TF_ASSIGN(range.files, sealer_->Finish());
    }
    return range;
  }

 private:
  struct Batch {
    sealed::ShardRoots roots_before;  // Set in the range's first batch.
    std::vector<VersionRecords> versions;
    std::vector<sealed::ShardRoots> roots;  // Of those that have passed the check.
  };

  // Pruning waits for a pass, so each lasts for one short read, and no rest is taken under it.
  template <typename Query>
  std::invoke_result_t<Query, StoreSet&> FromLogs(const Query& query) {
    TF_TRY(pace_.Yield());
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(Previous(next_)));
    return query(*pass->stores);
  }

  Result<std::vector<sealed::ShardRoots>> ReadShards(Version first, std::size_t count,
                                                     const ShardHistory::ChangeVisitor& visit) {
    std::vector<sealed::ShardRoots> roots(count);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const auto read = [&](StoreSet& stores) {
        return stores.Watch(stores.state().HistoryOf(shard)->ReadChanges(first, count, visit));
      };
      TF_ASSIGN(const std::vector<Subtree> own, FromLogs(read));
      for (std::size_t i = 0; i < count; ++i) roots[i][shard] = own[i];
    }
    return roots;
  }

  // A version that is too large for the sealer's own memory ends its range, on borrowed memory.
  Status BorrowIfLarge() {
    const auto measure = [&](StoreSet& stores) { return stores.ledger().BytesToRead(next_); };
    TF_ASSIGN(const Snapshot::ReadingBytes reading, FromLogs(measure));
    if (reading.version <= memory_bytes_ / 2) return {};
    TF_ASSIGN(loan_, pace_.Borrow(2 * reading.version + reading.one_transaction));
    return {};
  }

  Status Read(Version last, Batch& batch) {
    TF_TRY(BorrowIfLarge());
    if (!sealer_) {
      TF_ASSIGN(const auto before, ReadShards(Previous(next_), 1, [](Version, const Write&) {}));
      batch.roots_before = before.front();
    }
    last = std::min(last, Version{Number(next_) + kBatchVersions - 1});
    const std::size_t bytes = std::min(memory_bytes_ / kMemoryPerBatchByte, kLargestBatchBytes);
    const auto read = [&](StoreSet& stores) {
      return stores.ledger().RecordsOfRun(next_, last, bytes);
    };
    TF_ASSIGN(batch.versions, FromLogs(read));

    std::vector<WriteCheck> checks;
    checks.reserve(batch.versions.size());
    for (const VersionRecords& version : batch.versions)
      checks.emplace_back(version.records.write_sets);
    const auto compare = [&](Version version, const Write& change) {
      checks.at(Number(version) - Number(next_)).AddLogged(change);
    };
    TF_ASSIGN(const auto roots, ReadShards(next_, checks.size(), compare));
    for (std::size_t i = 0; i < checks.size(); ++i) {
      const Version version{Number(next_) + i};
      const auto check = [&](StoreSet& stores) {
        return stores.Watch(checks[i].Agrees(stores.state(), version));
      };
      TF_ASSIGN(const bool agrees, FromLogs(check));
      if (!agrees) {
        return Error(Code::kMismatch, "the write sets of version {} are not what the state logged",
                     Number(version));
      }
      batch.roots.push_back(roots[i]);
    }
    return {};
  }

  Status Add(const Batch& batch) {
    for (std::size_t i = 0; i < batch.roots.size(); ++i, next_ = Next(next_)) {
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
  Version next_;
  std::shared_ptr<Pin> loan_;
  std::optional<sealed::RangeSealer> sealer_;
};

}  // namespace

Result<SealedRange> SealRange(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace,
                              Version first, Version last, std::uint64_t memory_bytes) {
  return RangeCopy(gate, workshop, pace, first, memory_bytes).Run(last);
}

}  // namespace tallyfold
