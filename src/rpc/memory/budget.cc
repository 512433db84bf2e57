#include "rpc/memory/budget.h"

#include <algorithm>
#include <utility>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// Until the first waiter has waited this long, a newcomer that fits may pass it. Strict order would
// make every caller sleep once a queue had formed.
constexpr auto kOvertakingTime = 10ms;
// How often a waiter looks at its patience and at overdue holders.
constexpr auto kWaitStep = 50ms;
constexpr auto kUrgentPatience = 1s;

}  // namespace

std::uint64_t Budget::Counted(std::uint64_t amount) const {
  return amount <= options_.exempt ? 0 : std::min(amount, options_.limit);
}

std::uint64_t Budget::held() {
  const std::lock_guard lock(mutex_);
  return held_;
}

std::optional<Budget::Rank> Budget::waiting() {
  const std::lock_guard lock(mutex_);
  return waiters_.empty() ? std::nullopt : std::optional(waiters_.front().rank);
}

std::uint64_t Budget::HeldForClients() const {
  std::uint64_t all = 0;
  for (const Share* share : evictable_) all += share->held_;
  return all;
}

bool Budget::MayOverdraw(const Waiter& waiter) const {
  return waiter.rank != Rank::kOrdinary &&
         HeldForClients() + waiter.amount <= options_.limit + options_.overdraft;
}

bool Budget::MayPass(const Waiter& waiter, const Waiter& earlier) const {
  const std::uint64_t needed = Counted(earlier.amount);
  if (!options_.pass_the_stuck_for || earlier.rank != Rank::kOrdinary ||
      HeldForClients() + needed <= options_.limit) {
    return false;
  }
  if (Clock::now() < earlier.since + *options_.pass_the_stuck_for) return true;
  std::uint64_t passing = Counted(waiter.amount);
  for (const Share* share : evictable_) {
    if (share->served_at_ > earlier.since) passing += share->held_;
  }
  return passing + needed <= options_.limit;
}

bool Budget::CanServe(const Waiter& waiter) const {
  for (const Waiter& earlier : waiters_) {
    if (&earlier == &waiter) break;
    if (!MayPass(waiter, earlier)) return false;
  }
  return Fits(Counted(waiter.amount)) || (MayOverdraw(waiter) && held_ == HeldForClients());
}

void Budget::EvictFor(const Waiter& waiter) {
  const std::uint64_t amount = Counted(waiter.amount);
  std::uint64_t staying = held_;
  for (const Share* share : evictable_) staying -= share->evicted_ ? share->held_ : 0;
  Clock::time_point now = Clock::now();
  if (waiter.rank != Rank::kOrdinary && now > waiter.since + kUrgentPatience &&
      !MayOverdraw(waiter)) {
    now = Clock::time_point::max();
  }
  // The list is in the order in which the holders began to wait for their clients.
  for (Share* share : evictable_) {
    if (staying + amount <= options_.limit) return;
    if (share->due_ > now || std::exchange(share->evicted_, true)) continue;
    staying -= share->held_;
    share->evict_();
  }
}

void Budget::WakeFirst() {
  if (!waiters_.empty()) waiters_.front().turn.notify_one();
}

Status Budget::Share::GrowTo(std::uint64_t amount) {
  amount = budget_.Counted(amount);
  if (amount <= held_) return {};
  const std::lock_guard lock(budget_.mutex_);
  const std::list<Waiter>& waiters = budget_.waiters_;
  const bool may_pass = waiters.empty() || Clock::now() < waiters.front().since + kOvertakingTime;
  if (!may_pass || !budget_.Fits(amount - held_)) return budget_.Refusal();
  budget_.held_ += amount - std::exchange(held_, amount);
  return {};
}

void Budget::Share::ShrinkTo(std::uint64_t amount) {
  amount = budget_.Counted(amount);
  if (amount >= held_) return;
  Reprieve();
  const std::lock_guard lock(budget_.mutex_);
  budget_.held_ -= std::exchange(held_, amount) - amount;
  budget_.WakeFirst();
}

Status Budget::Share::Await(std::uint64_t amount, const std::function<bool()>& patient, Rank rank) {
  ShrinkTo(0);
  if (GrowTo(amount).ok()) return {};

  std::unique_lock lock(budget_.mutex_);
  const auto self = budget_.waiters_.emplace(std::ranges::find_if(
      budget_.waiters_, [rank](const Waiter& other) { return other.rank < rank; }));
  self->rank = rank;
  self->amount = amount;
  self->since = Clock::now();
  const auto first = [&] { return self == budget_.waiters_.begin(); };
  const auto served = [&] { return budget_.CanServe(*self); };
  for (bool waiting = true; waiting && !served();) {
    if (first()) budget_.EvictFor(*self);
    lock.unlock();
    waiting = patient();
    lock.lock();
    if (waiting) self->turn.wait_for(lock, kWaitStep, served);
  }
  if (served()) held_ = budget_.Counted(amount);
  served_at_ = Clock::now();
  budget_.held_ += held_;
  budget_.waiters_.erase(self);
  budget_.WakeFirst();
  return held_ > 0 ? Status() : budget_.Refusal();
}

void Budget::Share::EvictAfter(Clock::time_point due, std::function<void()> evict) {
  if (held_ == 0) return;
  Reprieve();
  const std::lock_guard lock(budget_.mutex_);
  due_ = due;
  evict_ = std::move(evict);
  evicted_ = false;
  listing_ = budget_.evictable_.insert(budget_.evictable_.end(), this);
}

void Budget::Share::Reprieve() {
  if (!listing_) return;
  const std::lock_guard lock(budget_.mutex_);
  budget_.evictable_.erase(*listing_);
  listing_.reset();
}

}  // namespace tallyfold
