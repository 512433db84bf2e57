#include "engine/sealing/pace.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr Duration kTurn = std::chrono::milliseconds(10);
constexpr Duration kLongestRest = std::chrono::seconds(2);
constexpr Duration kWatch = std::chrono::milliseconds(500);
constexpr std::int64_t kShare = 16;
constexpr std::int64_t kBusyPercent = 50;

}  // namespace

BackgroundPace::BackgroundPace(const Site& site, const Gate& gate,
                               std::function<Duration()> busy_time)
    : site_(site),
      gate_(gate),
      busy_time_(std::move(busy_time)),
      stopped_or_lent_(site.runtime.NewCondition()),
      turn_at_(site.runtime.Now()),
      watched_at_(turn_at_) {}

WorkerPool* BackgroundPace::Hurry(std::size_t wanted_threads) {
  std::unique_lock lock(mutex_);
  const Time now = site_.runtime.Now();
  WatchCommits(now);
  const std::size_t width =
      GivesWay(now) ? 1 : std::min<std::size_t>(wanted_threads, site_.options.threads / 2);
  width_ = std::max<std::int64_t>(width, 1);
  lock.unlock();
  if (width <= 1) {
    workers_.reset();
  } else if (workers_ == nullptr || workers_->width() != width) {
    workers_ = std::make_unique<WorkerPool>(site_.runtime, "sealer", width);
  }
  return workers_.get();
}

void BackgroundPace::PressUntil(Time time) {
  const std::lock_guard lock(mutex_);
  pressed_until_ = std::max(pressed_until_, time);
}

bool BackgroundPace::IsPressed() {
  const std::lock_guard lock(mutex_);
  return site_.runtime.Now() < pressed_until_;
}

bool BackgroundPace::GivesWay(Time now) const {
  return commits_are_urgent_ || (commits_are_busy_ && now >= pressed_until_);
}

void BackgroundPace::WatchCommits(Time now) {
  if (now - watched_at_ < kWatch) return;
  const Duration busy = busy_time_();
  commits_are_urgent_ = AreCommitsUrgent(site_.options);
  commits_are_busy_ = 100 * (busy - busy_when_watched_) > kBusyPercent * (now - watched_at_);
  busy_when_watched_ = busy;
  watched_at_ = now;
}

Status BackgroundPace::Yield() {
  std::unique_lock lock(mutex_);
  const Time now = site_.runtime.Now();
  const Duration worked = now - turn_at_;
  if (worked >= kTurn && loan_.expired()) {
    turn_at_ = now;
    WatchCommits(now);
    const Version committed = gate_.marker()->version();
    const bool gives_way = GivesWay(now) || (width_ == 1 && now >= pressed_until_);
    if (std::exchange(seen_, committed) != committed && gives_way) {
      const auto threads = std::min<std::int64_t>(site_.options.threads, kShare / 4 * 3);
      turn_at_ += std::min(worked * (width_ * kShare - threads) / threads, kLongestRest);
    }
  }
  if (turn_at_ > now && loan_.expired()) AwaitTurn(lock);
  return stopping_ ? Error(Code::kCancelled, "the engine is stopping") : Status();
}

bool BackgroundPace::Rest(Duration duration) {
  std::unique_lock lock(mutex_);
  turn_at_ = site_.runtime.Now() + duration;
  AwaitTurn(lock);
  return !stopping_;
}

void BackgroundPace::EndRest() {
  const std::lock_guard lock(mutex_);
  turn_at_ = site_.runtime.Now();
}

void BackgroundPace::AwaitTurn(std::unique_lock<std::mutex>& lock) {
  const Time due = turn_at_;
  stopped_or_lent_->WaitUntil(lock, due, [this] { return stopping() || !loan_.expired(); });
  // Waking late is not work.
  if (turn_at_ == due) turn_at_ = site_.runtime.Now();
}

Result<std::shared_ptr<Pin>> BackgroundPace::Borrow(Version version, std::uint64_t bytes) {
  std::shared_ptr<Pin> loan;
  if (site_.options.lend) {
    if (refuses_loans_ || (version > at_once_through_ && !HasAged(version)))
      return Error(Code::kNotReady, "commits may need that memory");
    awaits_loan_ = true;
    auto lent = site_.options.lend({.bytes = bytes, .given_up = [this] { return stopping(); }});
    awaits_loan_ = false;
    TF_ASSIGN(loan, std::move(lent));
  }
  const std::lock_guard lock(mutex_);
  loan_ = loan;
  stopped_or_lent_->NotifyAll();
  return loan;
}

bool BackgroundPace::HasAged(Version version) {
  const std::lock_guard lock(mutex_);
  const Time now = site_.runtime.Now();
  if (version > awaited_) {
    awaited_ = gate_.marker()->version();
    borrow_at_ = now + std::chrono::milliseconds(site_.options.tuning.seal_interval_ms);
  }
  return now >= borrow_at_;
}

void BackgroundPace::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stopped_or_lent_->NotifyAll();
}

}  // namespace tallyfold
