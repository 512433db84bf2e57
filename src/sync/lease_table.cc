#include "sync/lease_table.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"

namespace tallyfold {
namespace {

// Several times as many as a member has in flight.
constexpr std::size_t kRememberedChunks = 256;

}  // namespace

LeaseTable::LeaseTable(const Engine& engine, Runtime& runtime, LeaseOptions options)
    : engine_(engine),
      runtime_(runtime),
      options_(options),
      granting_(runtime),
      emptied_(runtime.NewCondition()) {}

LeaseTable::~LeaseTable() {
  std::map<Version, Lease> dropped;
  {
    const std::lock_guard lock(mutex_);
    dropped.swap(leases_);
    emptied_->NotifyAll();
  }
  expirer_.reset();
}

Status LeaseTable::Renew(NodeId holder, Version version) {
  if (RenewIfLeased(holder, version)) return {};
  const std::lock_guard granting(granting_);
  if (RenewIfLeased(holder, version)) return {};
  return Grant(holder, version);
}

Status LeaseTable::RenewForChunk(NodeId holder, const ChunkRequest& request) {
  // A command that cannot store a chunk ends.
  if (IsCommand(holder)) return Renew(holder, request.version);
  const std::pair chunk(request.version, request.prefix);
  {
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(asked_[holder], chunk) > 0) return {};
  }
  TF_TRY(Renew(holder, request.version));
  const std::lock_guard lock(mutex_);
  auto& asked = asked_[holder];
  asked.push_back(chunk);
  if (asked.size() > kRememberedChunks) asked.pop_front();
  return {};
}

bool LeaseTable::RenewIfLeased(NodeId holder, Version version) {
  Pins dropped;
  const std::lock_guard lock(mutex_);
  MakeRoomFor(holder, version);
  Sweep(dropped);
  const auto lease = leases_.find(version);
  if (lease == leases_.end()) return false;
  lease->second.renewed[holder] = runtime_.Now();
  return true;
}

Status LeaseTable::Grant(NodeId holder, Version version) {
  TF_ASSIGN(const auto snapshot, engine_.ReadAt(version));
  if (!HasRoomOrMakesIt(holder)) {
    return Error(Code::kOverloaded, "{} other versions are leased", options_.versions);
  }
  TF_ASSIGN(std::unique_ptr<Pin> pin, snapshot->Lease());
  {
    const std::lock_guard lock(mutex_);
    const Time now = runtime_.Now();
    leases_[version] = {.pin = std::move(pin), .granted = now, .renewed = {{holder, now}}};
    if (std::exchange(expiring_, true)) return {};
  }
  auto expirer = TrySpawn(runtime_, "leases", [this] { ExpireUntilEmpty(); });
  if (expirer.ok()) {
    expirer_ = *std::move(expirer);
    return {};
  }
  // Nothing would ever end these leases.
  Pins dropped;
  const std::lock_guard lock(mutex_);
  expiring_ = false;
  for (auto& [leased, lease] : leases_) lease.renewed.clear();
  Sweep(dropped);
  return expirer.status();
}

// Commands come under any number of names, and one that fails leaves its lease behind. Together
// they can count on no more versions than one holder has, so they lock nobody out.
bool LeaseTable::HasRoomOrMakesIt(NodeId holder) {
  Pins dropped;
  const std::lock_guard lock(mutex_);
  if (leases_.size() < options_.versions) return true;
  std::vector<std::pair<Time, Version>> of_commands;
  for (const auto& [leased, lease] : leases_) {
    if (std::ranges::all_of(lease.renewed | std::views::keys, IsCommand)) {
      of_commands.emplace_back(std::ranges::max(lease.renewed | std::views::values), leased);
    }
  }
  const std::size_t wanted = of_commands.size() + (IsCommand(holder) ? 1 : 0);
  if (of_commands.empty() || wanted <= options_.versions_per_holder) return false;
  leases_.at(std::ranges::min(of_commands).second).renewed.clear();
  Sweep(dropped);
  return true;
}

void LeaseTable::Release(NodeId holder, Version version) {
  Pins dropped;
  const std::lock_guard lock(mutex_);
  if (const auto lease = leases_.find(version); lease != leases_.end()) {
    lease->second.renewed.erase(holder);
  }
  asked_.erase(holder);
  Sweep(dropped);
}

std::size_t LeaseTable::size() const {
  const std::lock_guard lock(mutex_);
  return leases_.size();
}

LeaseHolders LeaseTable::holders() const {
  LeaseHolders holders;
  const std::lock_guard lock(mutex_);
  for (const auto& [version, lease] : leases_) {
    if (!lease.pin || version < engine_.FloorAt(version)) continue;
    for (const NodeId holder : lease.renewed | std::views::keys) {
      holders.emplace(IsCommand(holder) ? CommandHolder(0) : holder, version);
    }
  }
  return holders;
}

void LeaseTable::MakeRoomFor(NodeId holder, Version version) {
  std::vector<std::pair<Time, Version>> others;
  for (const auto& [leased, lease] : leases_) {
    const auto renewed = lease.renewed.find(holder);
    if (leased != version && renewed != lease.renewed.end()) {
      others.emplace_back(renewed->second, leased);
    }
  }
  if (!others.empty() && others.size() >= options_.versions_per_holder) {
    leases_.at(std::ranges::min(others).second).renewed.erase(holder);
  }
}

void LeaseTable::Sweep(Pins& dropped) {
  const Time now = runtime_.Now();
  for (auto next = leases_.begin(); next != leases_.end();) {
    Lease& lease = next->second;
    if (next->first < engine_.FloorAt(next->first))
      lease.renewed.clear();  // The engine has broken it.
    std::erase_if(lease.renewed,
                  [&](const auto& renewal) { return now >= renewal.second + options_.term; });
    if (lease.pin && (lease.renewed.empty() || now >= lease.granted + options_.longest)) {
      dropped.push_back(std::move(lease.pin));
    }
    next = lease.renewed.empty() ? leases_.erase(next) : std::next(next);
  }
  if (leases_.empty()) emptied_->NotifyAll();
}

void LeaseTable::ExpireUntilEmpty() {
  for (;;) {
    Pins dropped;
    std::unique_lock lock(mutex_);
    if (emptied_->WaitUntil(lock, runtime_.Now() + options_.term / 10,
                            [this] { return leases_.empty(); })) {
      expiring_ = false;
      return;
    }
    Sweep(dropped);
  }
}

}  // namespace tallyfold
