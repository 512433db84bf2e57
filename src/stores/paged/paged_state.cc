#include "stores/paged/paged_state.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/turns.h"
#include "stores/cache_lender.h"
#include "stores/paged/cache/loans.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/cache/warmer.h"
#include "stores/paged/checkpoint/checkpointer.h"
#include "stores/paged/format/crown.h"
#include "stores/paged/history/read_helpers.h"
#include "stores/paged/history/shard_history.h"
#include "stores/paged/history/state_view.h"
#include "stores/paged/repair/checks.h"
#include "stores/paged/repair/live_mend.h"
#include "stores/paged/repair/repair.h"
#include "stores/paged/shard.h"
#include "stores/paged/wide_block.h"

namespace tallyfold::paged {
namespace {

// Waking a worker costs about as much as this many keys do.
constexpr std::size_t kUpdatesPerTask = 48;
constexpr std::size_t kLookupsPerTask = 256;
constexpr std::size_t kKeysPerTipRead = 1024;
constexpr std::size_t kWideTasks = 4;
constexpr std::size_t kRecentCrowns = 64;
constexpr std::uint64_t kMemoryPerMemoByte = 128;
constexpr std::size_t kProofMemoBytes = 256 << 10;
constexpr std::size_t kMostBucketKeys = 1024;
constexpr std::uint64_t kLeastVerifyBytes = 16 << 20;

struct PrefetchPin final : Pin {
  std::array<CachePin, kShardCount> shards;
};

// Shares nothing with the state, so it may outlive a rollback.
// Exports share the memo, but only pins share this, so a lease ends however many are under way.
struct Leased {
  std::shared_ptr<TierMemo> memo;
};

struct LeasePin final : Pin {
  std::shared_ptr<Leased> leased;
};

struct PagedMemory final : State::Memory {
  std::array<std::unique_ptr<Shard::Memory>, kShardCount> shards;
};

class PagedState final : public State {
 public:
  explicit PagedState(StateOptions options)
      : options_(std::move(options)), merkle_(options_, kMerkleStore) {
    for (std::size_t i = 0; i < kShardCount; ++i) {
      shards_.push_back(std::make_unique<Shard>(options_, i));
    }
  }

  std::vector<Store*> stores() override {
    std::vector<Store*> all{&merkle_};
    for (const auto& shard : shards_) all.push_back(shard.get());
    return all;
  }

  Result<Hash> Resume(Version floor, Version version) override {
    TF_TRY(EachShard([&](std::size_t index) { return shards_[index]->Resume(version); }));
    TF_ASSIGN(const Crown stored, ReadCrown(version));
    for (std::size_t i = 0; i < kShardCount; ++i) {
      if (shards_[i]->tree().summary().root != stored.shard(i)) {
        return Error(Code::kCorrupt, "{} and merkle disagree at version {}", shards_[i]->name(),
                     Number(version))
            .At({.store = shards_[i]->name()});
      }
    }
    TF_TRY(EachShard([&](std::size_t index) { return shards_[index]->MergeBuckets(); }));
    Start(floor, version, stored);
    return stored.root();
  }

  std::unique_ptr<Memory> Bequeath() override {
    if (checkpointer_ == nullptr) return nullptr;
    warmer_.reset();
    enrolment_.reset();
    const auto can_rewind = [&](const auto& shard) { return shard->tree().CanRewind(committed_); };
    if (!checkpointer_->Stop().ok() || !shard_turns_->error().ok() ||
        !std::ranges::all_of(shards_, can_rewind)) {
      return nullptr;
    }
    auto memory = std::make_unique<PagedMemory>();
    const Status rewound = EachShard([&](std::size_t index) -> Status {
      TF_ASSIGN(memory->shards[index], shards_[index]->Bequeath(committed_));
      return {};
    });
    return rewound.ok() ? std::move(memory) : nullptr;
  }

  void Inherit(std::unique_ptr<Memory> memory) override {
    for (std::size_t i = 0; i < kShardCount; ++i) {
      shards_[i]->Inherit(std::move(static_cast<PagedMemory&>(*memory).shards[i]));
    }
  }

  Result<std::vector<Prefix>> BeginLoad(Version version) override {
    TF_TRY(merkle_.Cut(std::nullopt));
    std::array<std::vector<Prefix>, kShardCount> chunks;
    TF_TRY(EachShard([&](std::size_t index) -> Status {
      TF_ASSIGN(chunks[index], shards_[index]->BeginLoad(version));
      return {};
    }));
    loading_ = version;
    std::vector<Prefix> all;
    for (const auto& some : chunks) all.insert(all.end(), some.begin(), some.end());
    return all;
  }

  Status LoadChunk(const Prefix& prefix, const EntryList& entries) override {
    if (prefix.length < kShardBits) return Error(Code::kInvalid, "a chunk spans several shards");
    Shard& shard = *shards_[ShardOf(prefix.bits)];
    return shard.Blame(shard.LoadChunk(prefix, entries));
  }

  Result<Hash> FinishLoad() override {
    TF_TRY(EachShard([&](std::size_t index) { return shards_[index]->FinishLoad(); }));
    std::array<Subtree, kShardCount> roots;
    for (std::size_t i = 0; i < kShardCount; ++i) roots[i] = shards_[i]->tree().summary().root;
    const Crown crown(roots);
    merkle_.log().Stage(loading_, crown.Encode());
    Start(loading_, loading_, crown);
    return crown.root();
  }

  Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash> key_hashes) override {
    auto pin = std::make_unique<PrefetchPin>();
    if (IsTooWide(key_hashes.size())) return pin;
    const auto starts = ShardStarts(key_hashes, std::identity());
    std::array<Tree::Reservation, kShardCount> reservations;
    TF_TRY(EachShard(
        [&](std::size_t index) {
          Tree& tree = shards_[index]->tree();
          if (tree.WhollyCached()) return Status();
          TF_TRY(tree.Reserve(ShardPart(key_hashes, starts, index), reservations[index]));
          pin->shards[index] = reservations[index].pin;
          return Status();
        },
        key_hashes.size() / kLookupsPerTask));
    std::vector<BucketHandle*> missing;
    for (Tree::Reservation& reservation : reservations) {
      for (BucketHandle& handle : reservation.missing) missing.push_back(&handle);
    }
    // This thread waits for the disk, so that no worker does.
    TF_TRY(LoadBuckets(*options_.disk, missing, {.workers = options_.workers}));
    return pin;
  }

  Status MakeRoom(std::uint64_t bytes) override {
    if (bytes <= std::max(options_.memory_bytes / kMemoryPerSpareByte, kLeastRoomBytes)) return {};
    if (checkpointer_ == nullptr) return {};
    // A small state leaves room as it is. With its holes, a cache may take twice what it holds.
    std::uint64_t held_bytes = 0;
    for (const auto& shard : shards_) held_bytes += shard->tree().summary().cached_bytes;
    if (2 * held_bytes + bytes <= options_.memory_bytes) return {};
    // Writing takes memory too, so the clean buckets go first.
    for (const auto& shard : shards_) shard->tree().EmptyCache();
    return EachShard([this](std::size_t index) { return Evacuate(index); }, kWideTasks);
  }

  Result<std::vector<Value>> ReadTip(std::span<const Hash> key_hashes) override {
    std::vector<Value> values(key_hashes.size());
    const bool too_wide = IsTooWide(key_hashes.size());
    const auto starts = ShardStarts(key_hashes, std::identity());
    TF_TRY(EachShard(
        [&](std::size_t index) {
          for (std::size_t at = starts[index]; at < starts[index + 1]; at += kKeysPerTipRead) {
            const std::size_t count = std::min(kKeysPerTipRead, starts[index + 1] - at);
            TF_TRY(Settled(tip_, nullptr, nullptr, [&](StateView& view) {
              return view.ReadTip(key_hashes.subspan(at, count),
                                  std::span(values).subspan(at, count));
            }));
          }
          if (too_wide) shards_[index]->tree().EmptyCache();
          return Status();
        },
        too_wide ? kWideTasks : key_hashes.size() / kLookupsPerTask));
    return values;
  }

  Result<Hash> Apply(Version version, std::span<const Update> updates) override {
    TF_ASSIGN(const std::vector<Hash> roots, ApplyRun(version, {&updates, 1}, [] {}));
    return roots.front();
  }

  // Each shard goes through the whole run by itself, and the first to end makes room for the next
  // run. So no thread waits for the slowest shard while there is more to do.
  Result<std::vector<Hash>> ApplyRun(Version first, std::span<const std::span<const Update>> run,
                                     const std::function<void()>& on_room) override {
    TF_CHECK(checkpointer_ != nullptr);
    TF_TRY(shard_turns_->error());
    TF_TRY(checkpointer_->WaitForRoom());
    std::vector<std::array<std::size_t, kShardCount + 1>> starts;
    std::size_t update_count = 0;
    std::size_t widest = 0;
    for (const std::span<const Update> updates : run) {
      starts.push_back(ShardStarts(updates, &Update::key_hash));
      update_count += updates.size();
      widest = std::max(widest, updates.size());
    }
    const bool too_wide = IsTooWide(widest);
    const std::size_t threads =
        too_wide ? WideBlockThreads(options_.memory_bytes, widest) : update_count / kUpdatesPerTask;
    std::vector<std::array<Subtree, kShardCount>> shard_roots(run.size());
    const Version end{Number(first) + run.size()};
    std::atomic_flag room_made;
    const auto apply_to_a_shard = [&](std::size_t /*task*/) {
      const Result<std::size_t> index = shard_turns_->Take(first);
      if (!index.ok()) return;
      Shard& shard = *shards_[*index];
      for (std::size_t i = 0; i < run.size(); ++i) {
        const Result<Subtree> root = shard.Apply(
            Version{Number(first) + i}, ShardPart(run[i], starts[i], *index), committed_,
            too_wide ? Shard::OldBuckets::kDropped : Shard::OldBuckets::kKept);
        if (!root.ok()) return Fail(shard.Blame(root.status()));
        shard_roots[i][*index] = *root;
      }
      if (const Status room = too_wide ? Evacuate(*index) : Status(); !room.ok()) return Fail(room);
      shard_turns_->Pass(*index, end);
      if (!too_wide && !room_made.test_and_set()) on_room();
    };
    options_.workers->ForEach(kShardCount, apply_to_a_shard, threads);
    TF_TRY(shard_turns_->error());

    TF_ASSIGN(const std::size_t lane, crown_turns_->Take(first));
    std::vector<Hash> roots;
    for (const auto& version_roots : shard_roots) {
      const auto crown = std::make_shared<const Crown>(version_roots);
      merkle_.log().Stage(Next(tip_), crown->Encode());
      roots.push_back(crown->root());
      const std::lock_guard lock(mutex_);
      crowns_.push_back(crown);
      if (crowns_.size() > kRecentCrowns) crowns_.pop_front();
      tip_ = Next(tip_);
    }
    crown_turns_->Pass(lane, end);
    checkpointer_->OnApplied();
    return roots;
  }

  void OnCommitted(Version version) override {
    committed_ = version;
    if (checkpointer_ != nullptr) checkpointer_->OnCommitted(version);
  }

  Result<std::vector<Value>> Get(Version version, std::span<const Hash> key_hashes) override {
    return ReadKeys(version, key_hashes, &StateView::Get, nullptr);
  }

  Result<std::vector<StateProof>> Prove(Version version,
                                        std::span<const Hash> key_hashes) override {
    // Old proofs of one call share the upper tiers.
    TierMemo memo(kProofMemoBytes);
    return ReadKeys(version, key_hashes, &StateView::Prove, &memo);
  }

  Result<std::vector<StateProof>> ProveKnownKeys(Version version,
                                                 std::span<const Hash> key_hashes) override {
    TierMemo memo(kProofMemoBytes);
    return ReadKeys(version, key_hashes, &StateView::ProveKnownKeys, &memo);
  }

  Result<std::vector<Snapshot::EntrySize>> Sizes(Version version,
                                                 std::span<const Hash> key_hashes) override {
    return Read(version, [&](StateView& view) { return view.Sizes(key_hashes); });
  }

  Result<std::vector<Snapshot::Change>> Changes(Version version, const Hash& key_hash,
                                                std::size_t limit, Version floor) override {
    return Read(version, [&](StateView& view) {
      return view.Changes(key_hash, std::min(std::max(floor, floor_.load()), version), limit);
    });
  }

  Result<std::vector<Value>> GetChecked(Version version,
                                        std::span<const Hash> key_hashes) override {
    TierMemo memo(kProofMemoBytes);
    return ReadKeys(version, key_hashes, &StateView::GetChecked, &memo);
  }

  Result<std::vector<Snapshot::Change>> ChangesChecked(Version version, const Hash& key_hash,
                                                       std::size_t limit, Version floor) override {
    while (true) {
      floor = std::max(floor, floor_.load());
      TF_ASSIGN(std::vector<Snapshot::Change> changes, Changes(version, key_hash, limit, floor));
      const Status checked = CheckChanges(version, key_hash, limit, floor, changes);
      // The list ends at the floor, which pruning may have raised meanwhile.
      if (checked.code() == Code::kPruned && floor_ > floor) continue;
      TF_TRY(checked);
      return changes;
    }
  }

  Result<std::unique_ptr<Pin>> Lease(Version version) override {
    TF_TRY(CheckReadable(version));
    auto pin = std::make_unique<LeasePin>();
    const std::lock_guard lock(mutex_);
    if (version < promised_floor_) {
      return Error(Code::kPruned, "version {} is being pruned", Number(version));
    }
    std::erase_if(leases_, [](const auto& lease) { return lease.second.expired(); });
    pin->leased = leases_[version].lock();
    if (pin->leased == nullptr) {
      pin->leased = std::make_shared<Leased>(
          std::make_shared<TierMemo>(options_.memory_bytes / kMemoryPerMemoByte));
      leases_[version] = pin->leased;
    }
    return pin;
  }

  Result<std::optional<Chunk>> Export(Version version, const Prefix& prefix,
                                      std::size_t limit_bytes) override {
    std::shared_ptr<TierMemo> memo;
    {
      const std::lock_guard lock(mutex_);
      const auto leased = leases_.contains(version) ? leases_[version].lock() : nullptr;
      if (leased) memo = leased->memo;
    }
    return Read(
        version, [&](StateView& view) { return view.Export(prefix, limit_bytes); }, memo.get());
  }

  std::unique_ptr<ShardHistory> HistoryOf(std::size_t shard) override {
    return NewShardHistory(*shards_[shard]);
  }

  // One shard after another, so that these checkpoints too come as an even stream.
  Result<Version> PrepareHorizon(Version wanted) override {
    for (std::size_t index = 0; index < kShardCount; ++index) {
      TF_TRY(checkpointer_->Request(index, wanted));
      if (shards_[index]->checkpoints().durable().version < wanted) break;
    }
    Version oldest = committed_;
    for (const auto& shard : shards_) {
      oldest = std::min(oldest, shard->checkpoints().durable().version);
    }
    return oldest;
  }

  std::uint64_t key_count() const override {
    std::uint64_t total = 0;
    for (const auto& shard : shards_) total += shard->tree().key_count();
    return total;
  }

  // Nothing need be written first: a shard keeps its old base and log until it has a new base.
  Result<Version> PrepareFloor(Version wanted) override {
    const std::lock_guard lock(mutex_);
    Version reached = std::min(wanted, committed_.load());
    for (const auto& [version, lease] : leases_) {
      if (!lease.expired()) reached = std::min(reached, version);
    }
    promised_floor_ = std::max(promised_floor_, reached);
    return reached;
  }

  void OnFloorRaised(Version floor) override { floor_ = std::max(floor_.load(), floor); }

  // The shards take turns, and a call writes one file of a base at most. A turn lasts while the
  // next file is due, but no longer than to the shard's end.
  Result<bool> DropBelow(Version floor) override {
    OnFloorRaised(floor);
    TF_ASSIGN(const FrameInfo frame,
              merkle_.log().Find(std::max(floor_.load(), merkle_.log().horizon().version)));
    TF_TRY(merkle_.log().DropBelow(frame.position));
    if (std::exchange(pruned_for_, floor_) != floor_ || shards_to_prune_ == 0) {
      shards_to_prune_ = kShardCount;
    }
    for (bool worked = false; !worked && shards_to_prune_ > 0;) {
      const Result<Pruned> pruned = Prune(next_to_prune_);
      const Status status = shards_[next_to_prune_]->Blame(pruned.status());
      // Damage or an absent volume may be there to stay, so its shard loses its turn.
      if (status.code() != Code::kCorrupt && status.code() != Code::kUnavailable) TF_TRY(status);
      if (pruned.ok() && *pruned == Pruned::kPart) return false;
      next_to_prune_ = (next_to_prune_ + 1) % kShardCount;
      --shards_to_prune_;
      if (pruned.ok() && *pruned == Pruned::kToItsEnd) shards_to_prune_ = kShardCount;
      TF_TRY(status);
      worked = *pruned != Pruned::kNothing;
    }
    return shards_to_prune_ == 0;
  }

  void Interrupt() override {
    interrupted_ = true;
    if (checkpointer_ != nullptr) checkpointer_->Interrupt();
  }

  Result<Hash> Verify(Version version) override {
    TF_ASSIGN(const std::shared_ptr<const Crown> crown, CrownAt(version));
    const Version floor = std::max(floor_.load(), merkle_.log().horizon().version);
    TF_TRY(VerifyLogs(floor, version));
    TF_TRY(EachShard([&](std::size_t index) {
      return VerifyShard(*shards_[index], floor, version, crown->shard(index));
    }));
    return crown->root();
  }

  // A reader cannot write out the buckets that replay changes, and the writer may have had far more
  // memory. So each shard is resumed, checked and dropped, as many at a time as turn out to fit.
  Result<Hash> VerifyUnresumed(Version floor, Version version) override {
    TF_ASSIGN(const Crown crown, ReadCrown(version));
    std::array<bool, kShardCount> verified{};
    const std::uint64_t room_bytes = std::max(options_.memory_bytes / 2, kLeastVerifyBytes);
    for (std::size_t tasks = kShardCount;; tasks /= 4) {
      const auto verify = [&](std::size_t index) -> Status {
        if (verified[index]) return {};
        Shard shard(options_, index);
        TF_TRY(shard.Examine(shards_[index]->log().tip()).status());
        shard.LimitReplay(room_bytes / tasks);
        TF_TRY(shard.Resume(version));
        TF_TRY(VerifyShard(shard, floor, version, crown.shard(index)));
        verified[index] = true;
        return {};
      };
      const Status status = EachShard(verify, tasks);
      if (status.ok()) break;
      if (status.code() != Code::kOverloaded || tasks == 1) return status;
    }
    TF_TRY(VerifyLogs(floor, version));
    return crown.root();
  }

  Result<ScrubStep> Scrub(std::uint64_t budget_bytes) override {
    return scrubber_.Step(merkle_.log(), shards_, floor_, budget_bytes);
  }

  Result<ScrubStep> ScrubOldLogs(std::uint64_t budget_bytes) override {
    return scrubber_.StepThroughOldLogs(shards_, budget_bytes);
  }

  Status CheckCheckpointsBefore(Version version) override {
    for (const auto& shard : shards_) {
      if (shard->checkpoints().durable().version >= version) continue;
      TF_TRY(shard->Blame(shard->checkpoints().CheckReplacedPages(interrupted_)));
    }
    return {};
  }

  void StartScrubAt(double share) override { scrubber_.StartAt(share, shards_); }

  Result<bool> Mend(const Location& damage, const LiveMending& mending) override {
    return MendLive({merkle_.log(), shards_, *checkpointer_}, damage, mending);
  }

  Result<StateRepaired> Repair(const StateRepair& repair) override {
    return RepairState(options_, repair);
  }

  std::uint64_t replayed_versions(std::string_view store_name) const override {
    for (const auto& shard : shards_) {
      if (shard->name() == store_name) return shard->replayed_versions();
    }
    return 0;
  }

 private:
  bool IsTooWide(std::size_t keys) const {
    return paged::IsTooWide(options_.memory_bytes, keys, key_count());
  }

  Status WrongHistory(const Hash& key_hash, Version version) const {
    const std::string& name = shards_[ShardOf(key_hash)]->name();
    return Error(Code::kCorrupt, "the changes of a key in {} disagree with version {}", name,
                 Number(version))
        .At({.store = name});
  }

  Status CheckHolds(Version version, const Hash& key_hash, const Value& value) {
    TF_ASSIGN(const std::vector<Value> held,
              Read(version, [&](StateView& view) { return view.GetChecked({&key_hash, 1}); }));
    return held[0] == value ? Status() : WrongHistory(key_hash, version);
  }

  // The root would also agree with a record that names a later version than the one that it is in.
  Status CheckChange(const Hash& key_hash, const Snapshot::Change& change, Version floor) {
    TF_TRY(CheckHolds(change.version, key_hash, change.value));
    if (change.version <= floor) return {};
    const Result<std::vector<Snapshot::Change>> before =
        Changes(Previous(change.version), key_hash, 1, floor);
    if (before.status().code() == Code::kPruned) return {};
    TF_TRY(before.status());
    if (before->empty() || before->front().version < change.version) return {};
    return WrongHistory(key_hash, change.version);
  }

  Status CheckChanges(Version version, const Hash& key_hash, std::size_t limit, Version floor,
                      std::span<const Snapshot::Change> changes) {
    // A list that ends short of the limit also says that the key was absent before it.
    const bool says_absent =
        changes.size() < limit && (changes.empty() || changes.back().version > floor);
    const auto check = [&](std::size_t index) {
      if (index < changes.size()) return CheckChange(key_hash, changes[index], floor);
      return CheckHolds(changes.empty() ? version : Previous(changes.back().version), key_hash,
                        std::nullopt);
    };
    const std::size_t count = changes.size() + (says_absent ? 1 : 0);
    return helpers_.TryEach(count, count, [&](std::size_t index) {
      const Status agrees = check(index);
      // The floor has nothing before it.
      const bool before_floor = index == changes.size() && !changes.empty();
      return before_floor && agrees.code() == Code::kPruned ? Status() : agrees;
    });
  }

  Status VerifyLogs(Version floor, Version version) {
    TF_ASSIGN(const FrameInfo first, merkle_.log().Find(floor));
    TF_TRY(merkle_.log().CheckLabels(first.position));
    return CheckHistory(options_, merkle_.log(), shards_, floor, version, interrupted_);
  }

  Status VerifyShard(Shard& shard, Version floor, Version version, const Subtree& wanted) {
    TF_TRY(CheckShardFiles(shard, floor, interrupted_));
    TF_ASSIGN(const Subtree root, RecomputeRoot(shard, version, interrupted_));
    if (root == wanted && shard.tree().summary().root == wanted) return {};
    return Error(Code::kCorrupt, "its values do not give the root of version {}", Number(version));
  }

  Status Evacuate(std::size_t index) {
    TF_TRY(checkpointer_->WriteDirty(index));
    shards_[index]->tree().EmptyCache();
    return {};
  }

  // Some shards may now be ahead of others, so nothing more can be applied.
  void Fail(const Status& error) {
    shard_turns_->Fail(error);
    crown_turns_->Fail(error);
  }

  // Runs on up to `tasks` threads. An error names its shard.
  Status EachShard(const std::function<Status(std::size_t)>& body,
                   std::size_t tasks = kShardCount) {
    tasks = std::bit_floor(std::clamp<std::size_t>(tasks, 1, kShardCount));
    return options_.workers->TryEach(tasks, [&](std::size_t task) {
      for (std::size_t index = task; index < kShardCount; index += tasks) {
        TF_TRY(shards_[index]->Blame(body(index)));
      }
      return Status();
    });
  }

  template <typename Query>
  using Answer = std::invoke_result_t<Query, StateView&>;

  // Asks until pruning has not overtaken the answer.
  template <typename Query>
  Answer<Query> Settled(Version version, const Crown* crown, TierMemo* memo, const Query& query) {
    while (true) {
      StateView view(shards_, version, crown, memo);
      auto answer = query(view);
      if (!view.stale()) return answer;
    }
  }

  template <typename Query>
  Answer<Query> Read(Version version, const Query& query, TierMemo* memo = nullptr) {
    TF_ASSIGN(const std::shared_ptr<const Crown> crown, CrownAt(version));
    return Settled(version, crown.get(), memo, query);
  }

  template <typename T>
  Result<std::vector<T>> ReadKeys(Version version, std::span<const Hash> key_hashes,
                                  Result<std::vector<T>> (StateView::*query)(std::span<const Hash>),
                                  TierMemo* memo) {
    const auto ask = [&](std::span<const Hash> part) {
      return Read(version, [&](StateView& view) { return (view.*query)(part); }, memo);
    };
    const bool is_old = version < opened_at_ || Number(version) + kRecentCrowns < Number(tip_);
    return is_old && key_hashes.size() > 1 ? helpers_.ByShard<T>(key_hashes, ask) : ask(key_hashes);
  }

  void Start(Version floor, Version version, const Crown& crown) {
    floor_ = floor;
    opened_at_ = version;
    committed_ = version;
    {
      const std::lock_guard lock(mutex_);
      promised_floor_ = floor;
      tip_ = version;
      crowns_ = {std::make_shared<const Crown>(crown)};
    }
    if (options_.read_only) return;
    shard_turns_.emplace(*options_.runtime, kShardCount, Next(version));
    crown_turns_.emplace(*options_.runtime, 1, Next(version));
    checkpointer_ = std::make_unique<Checkpointer>(options_, shards_, version);
    for (std::size_t index = 0; index < kShardCount; ++index) {
      shards_[index]->MendPagesAsMet(
          std::bind_front(&Checkpointer::RequestAnother, checkpointer_.get(), index));
    }
    if (options_.lender != nullptr) enrolment_ = options_.lender->Enrol(AsBorrower());
    warmer_.emplace(options_, shards_);
  }

  CacheLender::Borrower AsBorrower() {
    const auto total = [this](std::size_t Tree::Summary::* bytes) {
      std::uint64_t sum = 0;
      for (const auto& shard : shards_) sum += shard->tree().summary().*bytes;
      return sum;
    };
    return {.loan_bytes = total(&Tree::Summary::loan_bytes),
            .room_bytes = std::bind_front(total, &Tree::Summary::unfilled_bytes),
            .set_loan = [this](std::uint64_t bytes) { SetLoans(shards_, bytes); }};
  }

  Status CheckReadable(Version version) const {
    if (version < floor_)
      return Error(Code::kPruned, "version {} has been pruned", Number(version));
    if (version > tip_) {
      return Error(Code::kNotYetCommitted, "version {} is not committed", Number(version));
    }
    return {};
  }

  Result<Crown> ReadCrown(Version version) const {
    TF_ASSIGN(const Frame frame, merkle_.log().ReadVersion(version));
    return Crown::Decode(frame.payload);
  }

  Result<std::shared_ptr<const Crown>> CrownAt(Version version) {
    TF_TRY(CheckReadable(version));
    auto& cached = old_crowns_[Number(version) % old_crowns_.size()];
    {
      const std::lock_guard lock(mutex_);
      const std::uint64_t age = Number(tip_) - Number(version);
      if (age < crowns_.size()) return crowns_[crowns_.size() - 1 - age];
      if (cached.second != nullptr && cached.first == version) return cached.second;
    }
    TF_ASSIGN(const Crown crown, ReadCrown(version));
    TF_TRY(CheckCrowns(options_, version, {&crown, 1}));
    const std::lock_guard lock(mutex_);
    cached = {version, std::make_shared<const Crown>(crown)};
    return cached.second;
  }

  enum class Pruned : std::uint8_t {
    kNothing,   // Nothing was worth doing.
    kAll,       // All that it can for now.
    kPart,      // One file, and the next may be due.
    kToItsEnd,  // Its last file, and the first may be due.
  };

  Result<Pruned> Prune(std::size_t index) {
    TF_ASSIGN(const Pruned rebased, Rebase(index));
    bool swept = false;
    const auto checkpoint = [&]() -> Result<bool> {
      swept = true;
      Result<bool> made = checkpointer_->AwaitAnother(index);
      // Pruning the other shards is the way out of a full disk.
      if (made.status().code() == Code::kDiskFull) return false;
      return made;
    };
    TF_TRY(shards_[index]->ForgetDeletedKeys(checkpoint, interrupted_));
    return rebased == Pruned::kNothing && swept ? Pruned::kAll : rebased;
  }

  Result<Pruned> Rebase(std::size_t index) {
    Shard& shard = *shards_[index];
    TF_TRY(shard.DropBelowBase());
    TF_ASSIGN(const bool worth, shard.WorthRebasing(floor_));
    Result<Pruned> pruned = worth ? RebaseNextFile(index) : Upgrade(shard);
    // With no room for a new file the log stays for now, and the half-written file goes.
    if (pruned.status().code() == Code::kDiskFull) pruned = Pruned::kAll;
    TF_TRY(pruned.status());
    TF_TRY(shard.DropBelowBase());
    return pruned;
  }

  Result<Pruned> Upgrade(Shard& shard) {
    TF_ASSIGN(const bool copied, shard.UpgradeBase(interrupted_));
    return copied ? Pruned::kPart : Pruned::kNothing;
  }

  Result<Pruned> RebaseNextFile(std::size_t index) {
    Shard& shard = *shards_[index];
    // Replay must still find the log that follows the checkpoint.
    const Status requested = checkpointer_->Request(index, floor_);
    // A file short of the floor would stay for long, so only a full disk is worth that.
    if (requested.code() != Code::kDiskFull) TF_TRY(requested);
    const Version version = std::min(floor_.load(), shard.checkpoints().durable().version);
    TF_ASSIGN(const bool worth, shard.WorthRebasing(version));
    if (!worth) return Pruned::kAll;
    TF_ASSIGN(const Place place, shard.Rebase(version, interrupted_));
    if (place.last() < shard.place().last()) return Pruned::kPart;
    return shard.base()->version() < version ? Pruned::kToItsEnd : Pruned::kAll;
  }

  const StateOptions options_;
  LogStore merkle_;
  ReadHelpers helpers_{options_};
  std::vector<std::unique_ptr<Shard>> shards_;
  Version opened_at_{};
  std::atomic<Version> floor_{};
  std::atomic<Version> committed_{};
  std::atomic<bool> interrupted_ = false;

  // The writer's.
  Version loading_{};
  std::optional<Turns> shard_turns_;
  std::optional<Turns> crown_turns_;

  // The pruning thread's.
  std::optional<Version> pruned_for_;
  std::size_t shards_to_prune_ = 0;  // Those that have not had a turn since the floor last moved.
  std::size_t next_to_prune_ = 0;

  StateScrubber scrubber_;  // The scrubbing thread's.

  mutable std::mutex mutex_;
  std::atomic<Version> tip_{};                       // Changes under mutex_.
  std::deque<std::shared_ptr<const Crown>> crowns_;  // Guarded by mutex_. The last is the tip's.
  // Guarded by mutex_. The old versions that were read last, by the low bits of their numbers.
  std::array<std::pair<Version, std::shared_ptr<const Crown>>, kRecentCrowns> old_crowns_;
  std::map<Version, std::weak_ptr<Leased>> leases_;  // Guarded by mutex_.
  Version promised_floor_{};                         // Guarded by mutex_.

  // Last, so that they stop first.
  std::unique_ptr<Checkpointer> checkpointer_;
  std::optional<Warmer> warmer_;
  std::unique_ptr<Pin> enrolment_;
};

}  // namespace
}  // namespace tallyfold::paged

namespace tallyfold {

Result<std::unique_ptr<State>> OpenPagedState(const StateOptions& options) {
  const Tuning& tuning = options.tuning;
  if (tuning.bucket_keys == 0 || tuning.bucket_keys > paged::kMostBucketKeys) {
    return Error(Code::kInvalid, "bucket_keys must be from 1 to {}", paged::kMostBucketKeys);
  }
  if (tuning.segment_bytes < kPageBytes || tuning.replay_bytes == 0 || tuning.replay_reads == 0) {
    return Error(Code::kInvalid, "segment_bytes, replay_bytes or replay_reads is too small");
  }
  return std::make_unique<paged::PagedState>(options);
}

}  // namespace tallyfold
