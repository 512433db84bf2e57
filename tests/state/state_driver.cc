#include "state/state_driver.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"

namespace tallyfold {

StateDriver::StateDriver(const Layout& layout)
    : layout_(layout),
      own_directory_(std::make_unique<TemporaryDirectory>()),
      own_runtime_(NewRealRuntime()),
      own_disk_(layout.needs_real_files ? NewRealDisk() : NewMemoryDisk()),
      directory_(own_directory_->path()),
      runtime_(*own_runtime_),
      disk_(*own_disk_),
      workers_(runtime_, "state-test", 3) {
  TF_CHECK(CreateDirectories(disk_, directory_).ok());
}

StateDriver::StateDriver(const Layout& layout, Disk& disk, Runtime& runtime, std::string directory)
    : layout_(layout),
      directory_(std::move(directory)),
      runtime_(runtime),
      disk_(disk),
      workers_(runtime_, "state-test", 3) {}

Status StateDriver::Open(bool read_only) {
  state_.reset();
  const auto directory_of = [this](std::string_view name) { return JoinPath(directory_, name); };
  TF_ASSIGN(state_, layout_.open({.disk = &disk_,
                                  .runtime = &runtime_,
                                  .workers = &workers_,
                                  .directory_of = directory_of,
                                  .ledger = ModelSha256("state-test"),
                                  .memory_bytes = layout_.memory_bytes,
                                  .read_only = read_only,
                                  .tuning = layout_.tuning}));
  return {};
}

Status StateDriver::OpenEmpty() {
  TF_TRY(Open());
  marker_.clear();
  for (Store* store : state_->stores()) {
    TF_TRY(store->Examine(std::nullopt).status());
    TF_TRY(store->Cut(std::nullopt));
  }
  return {};
}

Result<Hash> StateDriver::FinishLoad(Version version) {
  TF_ASSIGN(const Hash root, state_->FinishLoad());
  floor_ = version;
  tip_ = version;
  TF_TRY(Commit(version));
  return root;
}

Result<Hash> StateDriver::Load(const KeyValues& entries, Version version,
                               std::size_t prefix_length) {
  TF_TRY(OpenEmpty());
  TF_TRY(state_->BeginLoad(version).status());
  TF_TRY(workers_.TryEach(std::size_t{1} << prefix_length, [&](std::size_t index) {
    const Prefix prefix = Prefix::Nth(index, prefix_length);
    return state_->LoadChunk(prefix, ModelEntries(entries, prefix));
  }));
  return FinishLoad(version);
}

Result<Hash> StateDriver::Apply(const TestBlock& block) { return Apply(block.Executed().updates); }

Result<Hash> StateDriver::Apply(std::span<const Update> updates) {
  tip_ = Next(tip_);
  return state_->Apply(tip_, updates);
}

Status StateDriver::Commit(Version version) {
  const std::vector<Store*> stores = state_->stores();
  TF_TRY(workers_.TryEach(stores.size(),
                          [&](std::size_t index) { return stores[index]->Flush(version); }));
  marker_.clear();
  for (Store* store : stores) marker_.push_back(store->ProgressAt(version));
  for (Store* store : stores) store->Release(version);
  state_->OnCommitted(version);
  return {};
}

Status StateDriver::Prune(Version wanted) {
  TF_ASSIGN(const Version reached, state_->PrepareFloor(wanted));
  floor_ = std::max(floor_, reached);
  for (bool done = false; !done;) {
    TF_ASSIGN(done, state_->DropBelow(floor_));
  }
  return {};
}

Result<std::size_t> StateDriver::Repair(const Model& model, bool with_peers,
                                        std::optional<Location> met_at) {
  TF_TRY(Open());
  std::atomic<std::size_t> fetched = 0;
  const StateRepair repair{
      .floor = floor_,
      .version = marker_.front().version,
      .marked = marker_,
      .write_sets = [&](Version version) -> Result<ByteList> {
        TF_CHECK(version > floor_);
        return model.block(version).records.write_sets;
      },
      .root = [&](Version version) -> Result<Hash> { return model.header(version).state_root; },
      .fetch = [&](Version version, const Prefix& prefix) -> Result<EntryList> {
        TF_CHECK(version >= floor_);
        if (!with_peers) return Error(Code::kUnavailable, "there are no peers");
        EntryList entries = ModelEntries(model.StateAt(version), prefix);
        fetched += entries.size();
        return entries;
      },
      .met_at = met_at ? std::vector{*std::move(met_at)} : std::vector<Location>()};
  TF_ASSIGN(const StateRepaired repaired, state_->Repair(repair));
  marker_ = repaired.ends;
  if (!repaired.left.empty()) return repaired.left.front();
  return fetched.load();
}

Result<std::vector<Store::Standing>> StateDriver::Examine() {
  std::vector<Store::Standing> standings;
  for (Store* store : state_->stores()) {
    TF_ASSIGN(const Store::Found found, store->Examine(marker_.at(standings.size())));
    standings.push_back(found.standing);
  }
  return standings;
}

Result<Hash> StateDriver::Recover(bool read_only) { return RecoverWith(nullptr, read_only); }

Result<bool> StateDriver::RollBack() {
  std::unique_ptr<State::Memory> memory = state_->Bequeath();
  const bool kept = memory != nullptr;
  TF_TRY(RecoverWith(std::move(memory), /*read_only=*/false).status());
  return kept;
}

Result<Hash> StateDriver::RecoverWith(std::unique_ptr<State::Memory> kept, bool read_only) {
  TF_TRY(Open(read_only));
  TF_ASSIGN(const std::vector<Store::Standing> standings, Examine());
  if (kept != nullptr) state_->Inherit(std::move(kept));
  const std::vector<Store*> stores = state_->stores();
  TF_TRY(workers_.TryEach(stores.size(), [&](std::size_t index) -> Status {
    if (standings[index] != Store::Standing::kAtMarker &&
        standings[index] != Store::Standing::kAhead) {
      return Error(Code::kCorrupt, "{} does not reach the marker", stores[index]->name());
    }
    return read_only ? Status() : stores[index]->Cut(marker_[index]);
  }));
  tip_ = marker_.front().version;
  return state_->Resume(floor_, tip_);
}

}  // namespace tallyfold
