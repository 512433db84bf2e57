#include "engine/gate.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr Duration kRollbackPatience = std::chrono::seconds(1);

Status Pruned(Version version, Version floor) {
  return Error(Code::kPruned, "version {} is below the history floor, which is {}", Number(version),
               Number(floor));
}

}  // namespace

std::vector<Part> PartsOf(const OverallMarker& marker) {
  std::vector<Part> parts = {{sealed::kLiveRange, marker.floor, marker.version()}};
  for (const OlderRange& range : marker.older | std::views::reverse) {
    parts.push_back({range.id, range.first, range.last, range.last < parts.back().first});
  }
  return parts;
}

Version View::FloorAt(Version version) const {
  Version floor = marker->floor;
  for (const OlderRange& range : marker->older | std::views::reverse) {
    if (range.last < std::min(floor, version)) break;
    floor = range.first;
  }
  return floor;
}

Part View::PartAt(Version version) const {
  if (version < marker->floor) {
    for (const Part& part : PartsOf(*marker)) {
      if (part.first <= version) return part;
    }
  }
  return {sealed::kLiveRange, marker->floor, marker->version()};
}

std::optional<Part> View::PartBelow(const Part& part) const {
  const std::vector<Part> parts = PartsOf(*marker);
  const auto below = std::next(std::ranges::find(parts, part.id, &Part::id));
  return below == parts.end() || below->may_grow ? std::nullopt : std::optional(*below);
}

Gate::Gate(Runtime& runtime) : runtime_(runtime), changed_(runtime.NewCondition()) {
  view_.marker = std::make_shared<const OverallMarker>();
}

Gate::Pass::Pass(Gate& gate) : gate_(&gate), view_(gate.view_), era_(gate.era_) {
  ++gate.passes_[era_];
}

Gate::Pass::Pass(Pass&& other) noexcept
    : gate_(std::exchange(other.gate_, nullptr)), view_(std::move(other.view_)), era_(other.era_) {}

Gate::Pass::~Pass() {
  if (gate_ == nullptr) return;
  const std::lock_guard lock(gate_->mutex_);
  const bool awaited = gate_->closed_ || gate_->era_ != era_;
  if (--gate_->passes_[era_] == 0 && awaited) gate_->changed_->NotifyAll();
}

Result<Gate::Pass> Gate::Enter() {
  std::unique_lock lock(mutex_);
  const auto settled = [this] { return !closed_ || !refusal_.ok(); };
  if (!settled() && !changed_->WaitUntil(lock, runtime_.Now() + kRollbackPatience, settled)) {
    return Error(Code::kNotReady, "the engine is recovering");
  }
  TF_TRY(refusal_);
  if (view_.marker->phase == Phase::kEmpty) {
    return Error(Code::kNotYetCommitted, "no version has been committed");
  }
  if (view_.marker->phase == Phase::kRestoring) {
    return Error(Code::kNotReady, "the engine is restoring a snapshot");
  }
  return Pass(*this);
}

Result<Gate::Pass> Gate::EnterAt(Version version, std::optional<std::uint64_t> history) {
  TF_ASSIGN(Pass pass, Enter());
  if (history && *history != pass->history) {
    return Error(Code::kPruned, "version {} was discarded", Number(version));
  }
  if (version > pass->marker->version()) {
    return Error(Code::kNotYetCommitted, "version {} is above the commit point, which is {}",
                 Number(version), Number(pass->marker->version()));
  }
  if (pass->Holds(version)) return pass;
  if (pass->marker->archive == ArchiveState::kAttached || IsAwaited(version)) {
    return Error(Code::kUnavailable, "version {} is in an archive that has not been imported yet",
                 Number(version));
  }
  if (version < pass->marker->oldest()) return Pruned(version, pass->marker->oldest());
  return Error(Code::kPruned,
               "version {} is in a gap in this node's history, which goes on at version {}",
               Number(version), Number(pass->FloorAt(version)));
}

class Gate::LeasePin final : public Pin {
 public:
  LeasePin(std::shared_ptr<Gate> gate, std::uint64_t id) : gate_(std::move(gate)), id_(id) {}
  ~LeasePin() override { gate_->EndLease(id_); }

 private:
  const std::shared_ptr<Gate> gate_;
  const std::uint64_t id_;
};

Result<std::unique_ptr<Pin>> Gate::Lease(const View& view, Version version) {
  std::uint64_t id = 0;
  {
    const std::lock_guard lock(mutex_);
    const Version floor = std::max(claimed_floor_, view_.FloorAt(version));
    if (version < floor) return Pruned(version, floor);
    id = next_lease_id_++;
    leases_[id] = {.version = version, .history = view.history};
  }
  std::unique_ptr<Pin> pin = std::make_unique<LeasePin>(shared_from_this(), id);
  TF_TRY(PinInState(view, id, version));
  return pin;
}

Status Gate::PinInState(const View& view, std::uint64_t id, Version version) {
  if (version < view.marker->floor) return {};
  StoreSet& stores = *view.stores;
  TF_ASSIGN(std::unique_ptr<Pin> state_pin, stores.Watch(stores.state().Lease(version)));
  const std::lock_guard lock(mutex_);
  if (const auto lease = leases_.find(id); lease != leases_.end()) {
    lease->second.state_pin.swap(state_pin);
  }
  return {};
}

void Gate::EndLease(std::uint64_t id) {
  std::unique_lock lock(mutex_);
  const auto lease = leases_.extract(id);
  std::unique_ptr<Pin> state_pin = lease ? std::move(lease.mapped().state_pin) : nullptr;
  if (state_pin == nullptr) return;
  const Pass keeps_the_state(*this);
  lock.unlock();
  state_pin.reset();
}

std::shared_ptr<const OverallMarker> Gate::marker() const {
  const std::lock_guard lock(mutex_);
  return view_.marker;
}

Gate::Summary Gate::Summarize() const {
  const std::lock_guard lock(mutex_);
  Summary summary{.committed = view_.marker->commit_point()};
  if (summary.committed) summary.floor = view_.floor();
  summary.archive_unopened = view_.marker->archive == ArchiveState::kAttached || !awaited_.empty();
  return summary;
}

void Gate::AwaitImport(std::vector<VersionSpan> versions) {
  const std::lock_guard lock(mutex_);
  awaited_.swap(versions);
}

bool Gate::IsAwaited(Version version) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(awaited_, [&](const VersionSpan& span) {
    return span.first <= version && version <= span.last;
  });
}

void Gate::Publish(OverallMarker marker) {
  auto shared = std::make_shared<const OverallMarker>(std::move(marker));
  const std::lock_guard lock(mutex_);
  if (view_.marker->phase == Phase::kLive && shared->phase != Phase::kLive) ++view_.history;
  view_.marker.swap(shared);
}

bool Gate::is_closed() const {
  const std::lock_guard lock(mutex_);
  return closed_;
}

void Gate::Close() {
  std::vector<std::unique_ptr<Pin>> state_pins;  // Released outside the lock.
  std::unique_lock lock(mutex_);
  closed_ = true;
  refusal_ = {};
  changed_->Wait(lock, [this] { return passes_[0] + passes_[1] == 0; });
  state_pins.reserve(leases_.size());
  for (auto& [id, lease] : leases_) state_pins.push_back(std::move(lease.state_pin));
  view_.stores = nullptr;
  claimed_floor_ = {};
}

void Gate::Open(StoreSet& stores) {
  std::map<std::uint64_t, Version> leased;
  {
    const std::lock_guard lock(mutex_);
    view_.stores = &stores;
    closed_ = false;
    for (const auto& [id, lease] : leases_) {
      if (lease.history == view_.history) leased[id] = lease.version;
    }
  }
  changed_->NotifyAll();
  for (const auto& [id, version] : leased) {
    // Without the state's pin a lease still holds the floor, and its exports are only slower.
    if (const Result<Pass> pass = EnterAt(version); pass.ok()) {
      static_cast<void>(PinInState(**pass, id, version));
    }
  }
}

void Gate::Refuse(Status cause) {
  {
    const std::lock_guard lock(mutex_);
    refusal_ = std::move(cause);
  }
  changed_->NotifyAll();
}

Version Gate::ClaimFloor(Version wanted) {
  const std::lock_guard lock(mutex_);
  for (const auto& [id, lease] : leases_) {
    if (lease.history == view_.history) wanted = std::min(wanted, lease.version);
  }
  claimed_floor_ = wanted;
  return wanted;
}

void Gate::BreakLeasesBelow(Version floor) {
  {
    const std::lock_guard lock(mutex_);
    claimed_floor_ = floor;
  }
  EndLeasesBelow(floor);
}

void Gate::EndLeasesBelow(Version floor) {
  std::vector<std::unique_ptr<Pin>> state_pins;  // Released outside the lock.
  const std::lock_guard lock(mutex_);
  for (auto& [id, lease] : leases_) {
    if (lease.version < floor) state_pins.push_back(std::move(lease.state_pin));
  }
  std::erase_if(leases_, [floor](const auto& lease) { return lease.second.version < floor; });
}

void Gate::WaitForEarlierPasses() {
  std::unique_lock lock(mutex_);
  const std::size_t earlier = std::exchange(era_, 1 - era_);
  changed_->Wait(lock, [&] { return passes_[earlier] == 0; });
}

}  // namespace tallyfold
