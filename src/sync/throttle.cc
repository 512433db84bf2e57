#include "sync/throttle.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::size_t kWaitingPerReader = 4;
// How far ahead of the byte rate replies may run.
constexpr Duration kBurst = std::chrono::milliseconds(50);

}  // namespace

bool IsLate(const WaitingBlock& block, Duration usual, Duration patience) {
  return (block.certified && block.age > patience) ||
         (!block.synced && block.age > std::max(patience / 2, 2 * usual));
}

Throttle::Throttle(Runtime& runtime, ThrottleOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      turn_freed_(runtime.NewCondition()),
      allowed_(options_.readers) {
  TF_CHECK(options_.readers > 0 && options_.bytes_per_second > 0);
}

Result<std::string> Throttle::Run(const std::function<Result<std::string>()>& read,
                                  std::optional<Time> start_by) {
  TF_TRY(Enter(start_by));
  const IoPurposeScope purpose(IoPurpose::kServing, &backlog_);
  const Time started = runtime_.Now();
  Result<std::string> reply = read();
  const Duration rest = Charge(reply.ok() ? reply->size() : 0, runtime_.Now() - started);
  if (rest > Duration::zero()) runtime_.Sleep(rest);
  Leave();
  return reply;
}

Status Throttle::Enter(std::optional<Time> start_by) {
  std::unique_lock lock(mutex_);
  if (waiting_ >= kWaitingPerReader * options_.readers) {
    return Error(Code::kOverloaded, "{} sync requests are already waiting", waiting_);
  }
  ++waiting_;
  const auto has_turn = [this] { return running_ < allowed_; };
  if (start_by) {
    turn_freed_->WaitUntil(lock, *start_by, has_turn);
  } else {
    turn_freed_->Wait(lock, has_turn);
  }
  --waiting_;
  if (!has_turn()) return Error(Code::kOverloaded, "earlier sync requests keep its disk busy");
  ++running_;
  return {};
}

Duration Throttle::Charge(std::size_t bytes, Duration worked) {
  const bool late = options_.commits_are_late && options_.commits_are_late();
  // Somebody is waiting for each reply, so the disk takes it as halfway behind.
  backlog_.Set(late ? 0 : 1, 0, 2);
  const std::chrono::duration<double> cost(static_cast<double>(bytes) /
                                           static_cast<double>(options_.bytes_per_second));
  const std::lock_guard lock(mutex_);
  const Time now = runtime_.Now();
  paid_until_ = std::max(paid_until_, now) + std::chrono::duration_cast<Duration>(cost);
  Duration rest = paid_until_ - kBurst - now;
  if (late && allowed_ == 1) rest = std::max(rest, worked);
  allowed_ = std::clamp<std::size_t>(late ? allowed_ / 2 : allowed_ + 1, 1, options_.readers);
  return rest;
}

void Throttle::Leave() {
  const std::lock_guard lock(mutex_);
  --running_;
  turn_freed_->NotifyAll();
}

}  // namespace tallyfold
