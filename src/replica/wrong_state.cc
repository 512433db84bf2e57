#include "replica/wrong_state.h"

#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "settlement/state_keys.h"
#include "stores/paged/paged_state.h"

namespace tallyfold {
namespace {

class MisreadingState final : public State {
 public:
  MisreadingState(std::unique_ptr<State> real, const std::atomic<bool>& armed,
                  const std::atomic<bool>* lies)
      : real_(std::move(real)), armed_(armed), lies_(lies) {}

  Result<std::vector<Value>> ReadTip(std::span<const Hash> key_hashes) override {
    TF_ASSIGN(std::vector<Value> values, real_->ReadTip(key_hashes));
    for (std::size_t i = 0; armed_ && i < values.size(); ++i) {
      if (!values[i]) continue;
      // Rules that this release lacks would halt the node before it computed any root.
      values[i]->front() =
          key_hashes[i] == rules_hash_ ? '\0' : static_cast<char>(values[i]->front() ^ 1);
    }
    return values;
  }

  std::vector<Store*> stores() override { return real_->stores(); }
  Result<Hash> Resume(Version floor, Version version) override {
    return real_->Resume(floor, version);
  }
  Result<std::vector<Prefix>> BeginLoad(Version version) override {
    return real_->BeginLoad(version);
  }
  Status LoadChunk(const Prefix& prefix, const EntryList& entries) override {
    return real_->LoadChunk(prefix, entries);
  }
  Result<Hash> FinishLoad() override { return real_->FinishLoad(); }
  Status MakeRoom(std::uint64_t bytes) override { return real_->MakeRoom(bytes); }
  Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash> key_hashes) override {
    return real_->Prefetch(key_hashes);
  }
  Result<Hash> Apply(Version version, std::span<const Update> updates) override {
    return real_->Apply(version, updates);
  }
  Result<std::vector<Hash>> ApplyRun(Version first, std::span<const std::span<const Update>> run,
                                     const std::function<void()>& on_room) override {
    return real_->ApplyRun(first, run, on_room);
  }
  void OnCommitted(Version version) override { real_->OnCommitted(version); }
  Result<std::vector<Value>> Get(Version version, std::span<const Hash> key_hashes) override {
    return real_->Get(version, key_hashes);
  }
  Result<std::vector<StateProof>> Prove(Version version,
                                        std::span<const Hash> key_hashes) override {
    return real_->Prove(version, key_hashes);
  }
  Result<std::vector<Snapshot::EntrySize>> Sizes(Version version,
                                                 std::span<const Hash> key_hashes) override {
    return real_->Sizes(version, key_hashes);
  }
  Result<std::vector<Snapshot::Change>> Changes(Version version, const Hash& key_hash,
                                                std::size_t limit, Version floor) override {
    return real_->Changes(version, key_hash, limit, floor);
  }
  Result<std::vector<Value>> GetChecked(Version version,
                                        std::span<const Hash> key_hashes) override {
    return real_->GetChecked(version, key_hashes);
  }
  Result<std::vector<Snapshot::Change>> ChangesChecked(Version version, const Hash& key_hash,
                                                       std::size_t limit, Version floor) override {
    return real_->ChangesChecked(version, key_hash, limit, floor);
  }
  Result<std::unique_ptr<Pin>> Lease(Version version) override { return real_->Lease(version); }
  Result<std::optional<Chunk>> Export(Version version, const Prefix& prefix,
                                      std::size_t limit_bytes) override {
    TF_ASSIGN(std::optional<Chunk> chunk, real_->Export(version, prefix, limit_bytes));
    if (!chunk || lies_ == nullptr || !*lies_) return chunk;
    const ByteList values = std::exchange(chunk->entries.values, {});
    for (std::size_t i = 0; i < values.size(); ++i) {
      std::string value(values[i]);
      if (i == values.size() / 2 && !value.empty()) value.back() ^= 1;
      chunk->entries.values.Add(value);
    }
    return chunk;
  }
  std::unique_ptr<ShardHistory> HistoryOf(std::size_t shard) override {
    return real_->HistoryOf(shard);
  }
  Result<Version> PrepareHorizon(Version wanted) override { return real_->PrepareHorizon(wanted); }
  std::uint64_t key_count() const override { return real_->key_count(); }
  Result<Version> PrepareFloor(Version wanted) override { return real_->PrepareFloor(wanted); }
  void OnFloorRaised(Version floor) override { real_->OnFloorRaised(floor); }
  Result<bool> DropBelow(Version floor) override { return real_->DropBelow(floor); }
  void Interrupt() override { real_->Interrupt(); }
  Result<Hash> Verify(Version version) override { return real_->Verify(version); }
  Status CheckCheckpointsBefore(Version version) override {
    return real_->CheckCheckpointsBefore(version);
  }
  void StartScrubAt(double share) override { real_->StartScrubAt(share); }
  Result<ScrubStep> Scrub(std::uint64_t budget_bytes) override {
    return real_->Scrub(budget_bytes);
  }
  Result<ScrubStep> ScrubOldLogs(std::uint64_t budget_bytes) override {
    return real_->ScrubOldLogs(budget_bytes);
  }
  Result<bool> Mend(const Location& damage, const LiveMending& mending) override {
    return real_->Mend(damage, mending);
  }
  Result<StateRepaired> Repair(const StateRepair& repair) override { return real_->Repair(repair); }
  std::uint64_t replayed_versions(std::string_view store_name) const override {
    return real_->replayed_versions(store_name);
  }

 private:
  const std::unique_ptr<State> real_;
  const Hash rules_hash_ = Sha256(kRulesKey);
  const std::atomic<bool>& armed_;
  const std::atomic<bool>* const lies_;
};

}  // namespace

StateOpener WrongState(StateOpener inner, const std::atomic<bool>& armed,
                       const std::atomic<bool>* lies) {
  if (!inner) inner = OpenPagedState;
  return [inner = std::move(inner), &armed,
          lies](const StateOptions& options) -> Result<std::unique_ptr<State>> {
    TF_ASSIGN(std::unique_ptr<State> real, inner(options));
    return std::make_unique<MisreadingState>(std::move(real), armed, lies);
  };
}

}  // namespace tallyfold
