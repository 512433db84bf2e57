#pragma once

#include "base/check.h"
#include "stores/ledger/ledger_store.h"
#include "stores/state.h"

namespace tallyfold {

// A state that holds nothing, but still costs a commit its 17 writes and syncs.
class NullState final : public State {
 public:
  explicit NullState(const StateOptions& options) {
    for (const std::string& name : std::span(StoreNames()).last(kShardCount + 1)) {
      stores_.push_back(std::make_unique<LedgerStore>(
          *options.disk, LogOptions{options.directory_of(name), options.ledger, name},
          std::nullopt));
    }
  }

  std::vector<Store*> stores() override {
    std::vector<Store*> list;
    list.reserve(stores_.size());
    for (const auto& store : stores_) list.push_back(store.get());
    return list;
  }

  Result<Hash> Apply(Version version, std::span<const Update>) override {
    for (const auto& store : stores_) store->Stage(version, [] { return std::string(); });
    return Hash{};
  }
  Result<Hash> FinishLoad() override { return Apply(Version{0}, {}); }
  Result<Hash> Resume(Version, Version) override { return Hash{}; }
  Result<Hash> Verify(Version) override { return Hash{}; }
  Result<std::vector<Prefix>> BeginLoad(Version) override { return std::vector<Prefix>(); }
  Status LoadChunk(const Prefix&, const EntryList&) override { return {}; }
  void OnCommitted(Version) override {}
  std::uint64_t key_count() const override { return 0; }
  Result<bool> DropBelow(Version) override { return true; }

  Result<Version> PrepareFloor(Version) override { return Unused(); }
  Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash>) override { return Unused(); }
  Result<std::unique_ptr<Pin>> Lease(Version) override { return Unused(); }
  Result<std::vector<Value>> ReadTip(std::span<const Hash>) override { return Unused(); }
  Result<std::vector<Value>> Get(Version, std::span<const Hash>) override { return Unused(); }
  Result<std::vector<StateProof>> Prove(Version, std::span<const Hash>) override {
    return Unused();
  }
  Result<std::vector<Snapshot::Change>> Changes(Version, const Hash&, std::size_t,
                                                Version) override {
    return Unused();
  }
  Result<std::optional<Chunk>> Export(Version, const Prefix&, std::size_t) override {
    return Unused();
  }

 private:
  static Status Unused() { return Error(Code::kInvalid, "the null state holds nothing"); }

  std::vector<std::unique_ptr<LedgerStore>> stores_;
};

}  // namespace tallyfold
