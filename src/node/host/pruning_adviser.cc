#include "node/host/pruning_adviser.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/wall_clock.h"
#include "merkle/ledger_leaves.h"
#include "settlement/ledger_view.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 1s;
constexpr Duration kLongestBetweenSearches = 10min;
constexpr int kSearchesPerAge = 64;

}  // namespace

PruningAdviser::PruningAdviser(const NodeConfig& config, const BackupWatch& backups,
                               Runtime& runtime)
    : config_(config), backups_(backups), runtime_(runtime), stopped_(runtime.NewCondition()) {}

void PruningAdviser::Advise(EngineOptions& options) {
  if (config_.retained_age) options.oldest_wanted = [this] { return oldest_wanted_.load(); };
  if (config_.prunes_only_backed_up)
    options.saved_elsewhere = std::bind_front(&PruningAdviser::SavedFrom, this);
}

void PruningAdviser::Start(const Replica& replica) {
  if (!config_.retained_age && !config_.prunes_only_backed_up) return;
  thread_ = runtime_.Spawn("retention", [this, &replica] {
    std::string age_problem;
    std::string backup_problem;
    const auto report = [&](std::string& last, const Status& status) {
      if (std::exchange(last, status.message()) != status.message() && !status.ok())
        runtime_.Log(Severity::kWarning, status.During("history is not being pruned").message());
    };
    Time search_at = runtime_.Now();
    std::unique_lock lock(mutex_);
    while (!stopped_->WaitUntil(lock, runtime_.Now() + kStep, [this] { return stopping_; })) {
      lock.unlock();
      // The commit point of a node that does not serve may be of a history that it will give up.
      if (!replica.ReadCertified().ok()) {
        oldest_wanted_ = Version{0};
        search_at = runtime_.Now();
      } else {
        if (config_.prunes_only_backed_up) report(backup_problem, FollowBackups(replica));
        if (config_.retained_age && runtime_.Now() >= search_at) {
          report(age_problem, FindOldVersions(replica));
          search_at = runtime_.Now() +
                      std::min(*config_.retained_age / kSearchesPerAge, kLongestBetweenSearches);
        }
      }
      lock.lock();
    }
  });
}

void PruningAdviser::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    stopped_->NotifyAll();
  }
  thread_.reset();
}

// It goes by the earlier of two clocks, so that neither alone can delete anything by running ahead.
Status PruningAdviser::FindOldVersions(const Replica& replica) {
  TF_ASSIGN(const CertifiedSnapshot newest, replica.ReadCertified());
  const Engine& engine = *replica.engine();
  const Version version = newest.snapshot->header().version;
  TF_ASSIGN(const Rules rules, RulesAt(*newest.snapshot));
  if (rules.number == 0) return Error(Code::kInvalid, "retain_age needs a ledger that has time");
  TF_ASSIGN(const std::uint64_t ledger_ms, TimeAtVersion(engine, version));
  const std::uint64_t now_ms = std::min(ledger_ms, WallClockMs());
  const auto age_ms = static_cast<std::uint64_t>(*config_.retained_age / 1ms);
  if (now_ms <= age_ms) return {};
  const Result<Version> old = VersionAtTime(engine, version, now_ms - age_ms);
  if (old.status().code() == Code::kPruned || old.status().code() == Code::kNotFound) return {};
  TF_TRY(old.status());
  // The versions before the first tick may be as young as it is.
  TF_ASSIGN(const std::uint64_t old_ms, TimeAtVersion(engine, *old));
  if (old_ms > 0) oldest_wanted_ = *old;
  return {};
}

Status PruningAdviser::FollowBackups(const Replica& replica) {
  const std::optional<BackupNote> note = backups_.note();
  const std::optional<BackupNote::Saved> saved = note ? note->saved : std::nullopt;
  // After going back, the backups have other versions of the same numbers.
  const auto is_own = [&] {
    const Result<Header> header = replica.engine()->HeaderAt(saved->last);
    return header.ok() && HeaderHash(*header) == saved->header_hash;
  };
  std::optional<VersionSpan> span;
  if (saved && is_own()) span = {saved->first, saved->last};
  const std::lock_guard lock(mutex_);
  saved_ = span;
  if (!oldest_kept_ || (span && span->first <= *oldest_kept_)) return {};
  return Error(Code::kNotFound,
               "no backup is known to hold version {0}: run `backup create "
               "--config` with --since {0}",
               Number(*oldest_kept_));
}

Version PruningAdviser::SavedFrom(Version oldest) {
  const std::lock_guard lock(mutex_);
  oldest_kept_ = oldest;
  return saved_ && saved_->first <= oldest ? std::max(saved_->last, oldest) : oldest;
}

}  // namespace tallyfold
