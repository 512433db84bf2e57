#include "disk/io_scheduler.h"

#include <algorithm>
#include <chrono>

#include "base/io_purpose.h"

namespace tallyfold {
namespace {

// Only real devices are scheduled, so it needs no other clock.
Time Now() { return std::chrono::steady_clock::now(); }

// Empty unless the calling thread's work can be put off.
std::optional<double> BacklogOfCaller() {
  if (!IsBackground(CurrentIoPurpose())) return std::nullopt;
  const IoBacklog* const backlog = CurrentIoBacklog();
  if (backlog == nullptr) return 0;
  return backlog->is_awaited() ? std::nullopt : std::optional(backlog->level());
}

}  // namespace

IoScheduler::Turn::Turn(IoScheduler& scheduler, Access access, std::size_t wanted_bytes)
    : scheduler_(scheduler), bytes_(wanted_bytes) {
  IoPolicy& policy = scheduler.policy_;
  const IoPurpose purpose = CurrentIoPurpose();
  if (purpose == IoPurpose::kCommitRead || purpose == IoPurpose::kLog) {
    is_commit_read_ = access == Access::kRead;
    const std::lock_guard lock(scheduler.mutex_);
    is_commit_read_ ? policy.BeginCommitRead(Now()) : policy.NoteCommit(Now());
  } else if (const std::optional<double> backlog = BacklogOfCaller()) {
    std::unique_lock lock(scheduler.mutex_);
    const Time now = Now();
    if (!policy.HasCommits(now)) return;
    bytes_ = IoPolicy::FirstPiece(wanted_bytes, *backlog);
    ticket_ = policy.Ask(now, bytes_, *backlog);
    scheduler.AwaitStart(*ticket_, lock);
  }
}

IoScheduler::Turn::~Turn() {
  if (!is_commit_read_ && !ticket_) return;
  const std::lock_guard lock(scheduler_.mutex_);
  const Time now = Now();
  ticket_ ? scheduler_.policy_.End(*ticket_) : scheduler_.policy_.EndCommitRead(now);
  scheduler_.WakeStarted(now);
}

std::optional<std::size_t> IoScheduler::PieceBytes() const {
  const std::optional<double> backlog = BacklogOfCaller();
  if (!backlog || !HasCommits()) return std::nullopt;
  return IoPolicy::PieceBytes(*backlog);
}

bool IoScheduler::HasCommits() const {
  const std::lock_guard lock(mutex_);
  return policy_.HasCommits(Now());
}

void IoScheduler::AwaitStart(IoPolicy::Ticket ticket, std::unique_lock<std::mutex>& lock) {
  std::condition_variable started;
  waiting_[ticket] = &started;
  while (waiting_.contains(ticket)) {
    const Time now = Now();
    WakeStarted(now);
    if (waiting_.contains(ticket)) started.wait_until(lock, policy_.LookAgainAt(now, ticket));
  }
}

void IoScheduler::WakeStarted(Time now) {
  for (const IoPolicy::Ticket ticket : policy_.Start(now)) {
    waiting_.extract(ticket).mapped()->notify_one();
  }
}

}  // namespace tallyfold
