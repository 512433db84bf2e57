#include "sync/session.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/shortage.h"

namespace tallyfold {
namespace {

// A piece is held as a reply, decoded, with the hashes that prove it, and on its way to the disk.
constexpr std::size_t kMemoryPerPieceByte = 6;
constexpr std::size_t kSmallestPieceBytes = 64 << 10;
constexpr Duration kLeaseTimeout = std::chrono::seconds(1);

}  // namespace

std::size_t RequestsThatFit(const SyncOptions& options, std::uint64_t piece_bytes) {
  const std::uint64_t fitting =
      options.memory_bytes / kMemoryPerPieceByte / std::max<std::uint64_t>(piece_bytes, 1);
  return std::clamp<std::uint64_t>(fitting, 1, options.requests);
}

SyncSession::SyncSession(Runtime& runtime, Sources sources, SyncOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      pool_(runtime, std::move(sources), options_.pool),
      meter_(runtime),
      lease_ended_(runtime.NewCondition()) {
  TF_CHECK(options_.requests > 0 && options_.piece_bytes > 0);
}

SyncSession::~SyncSession() { StopRenewing(); }

std::size_t SyncSession::piece_bytes() const {
  const std::size_t share = options_.memory_bytes / (options_.requests * kMemoryPerPieceByte);
  return std::min(options_.piece_bytes, std::max(share, kSmallestPieceBytes));
}

void SyncSession::HoldLease(Version version) {
  StopRenewing();
  unreleased_.insert(version);
  {
    const std::lock_guard lock(mutex_);
    renewing_ = true;
  }
  // A lease that is not renewed may expire, which shows when its version is next asked for.
  auto renewer = TrySpawn(runtime_, "lease", [this, version] { RenewUntilStopped(version); });
  if (renewer.ok()) renewer_ = *std::move(renewer);
}

// A failure here needs no handling: an unreleased lease expires, and the loss of one shows when
// the version is next asked for.
void SyncSession::ReleaseLease() {
  StopRenewing();
  for (const Version version : std::exchange(unreleased_, {})) {
    for (Source* source : pool_.Used()) std::ignore = source->Release(version, kLeaseTimeout);
  }
}

void SyncSession::RenewUntilStopped(Version version) {
  const auto stopped_by = [this](Time deadline) {
    std::unique_lock lock(mutex_);
    return lease_ended_->WaitUntil(lock, deadline, [this] { return !renewing_; });
  };
  while (!stopped_by(runtime_.Now() + options_.renew_every)) {
    if (pool_.cancelled() || (options_.may_renew && !options_.may_renew())) continue;
    for (Source* source : pool_.InUse()) {
      std::ignore = source->Lease({.version = version, .anchor = version}, kLeaseTimeout);
      if (stopped_by(runtime_.Now())) return;
    }
  }
}

void SyncSession::StopRenewing() {
  {
    const std::lock_guard lock(mutex_);
    renewing_ = false;
    lease_ended_->NotifyAll();
  }
  renewer_.reset();
}

}  // namespace tallyfold
