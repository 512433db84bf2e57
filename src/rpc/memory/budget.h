#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "base/check.h"

namespace tallyfold {

// An amount that calls share, such as bytes of replies. Unlike at a Turnstile, a caller may wait,
// and one that has stalled can be made to leave.
//
//   - Nobody waits while holding a part of the same budget, so waiting cannot deadlock.
//   - Waiters are served in order, so a large one is not starved by small ones.
//   - An amount above the limit counts as the whole budget, so every amount can be had.
//   - A holder is evicted only if it is overdue and the first waiter needs its part.
//   - A waiter passes those of lower rank. Above the ordinary rank it never waits long for a
//     client: it overdraws if that is enough, and otherwise counts all as overdue after a second.
//
// Any thread may use the budget, and one thread at a time a share.
class Budget {
 public:
  using Clock = std::chrono::steady_clock;

  enum class Rank : std::uint8_t { kOrdinary, kUrgent, kFirst };

  struct Options {
    std::string refusal;  // The message of kOverloaded.
    std::uint64_t limit = 0;
    // A share up to this size is not counted, and so never waits.
    std::uint64_t exempt = 0;
    // How far an urgent waiter may pass the limit, beside holders that all wait for their clients.
    std::uint64_t overdraft = 0;
    // If set, others may pass an ordinary waiter that cannot fit until a client has moved. Once it
    // has waited this long, they may take only what it will not need.
    std::optional<Clock::duration> pass_the_stuck_for;
  };

  // Gives back what it holds when it is destroyed.
  class Share {
   public:
    explicit Share(Budget& budget) : budget_(budget) {}
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { ShrinkTo(0); }

    // Holds at least `amount` in all, or fails at once with kOverloaded and holds what it did.
    Status GrowTo(std::uint64_t amount);
    void ShrinkTo(std::uint64_t amount);
    // Gives back what it holds, and waits for `amount` as long as `patient` says so.
    Status Await(std::uint64_t amount, const std::function<bool()>& patient,
                 Rank rank = Rank::kOrdinary);
    std::uint64_t held() const { return held_; }

    // From `due` until Reprieve or the share's end, another thread may call `evict` once, under the
    // budget's lock. That must make the holder let go soon.
    void EvictAfter(Clock::time_point due, std::function<void()> evict);
    void Reprieve();

   private:
    friend Budget;

    Budget& budget_;
    // Written under the budget's lock. Other threads write only `evicted_`.
    std::uint64_t held_ = 0;
    std::optional<std::list<Share*>::iterator> listing_;
    Clock::time_point due_;
    Clock::time_point served_at_;  // When its last wait ended.
    std::function<void()> evict_;
    bool evicted_ = false;
  };

  explicit Budget(Options options) : options_(std::move(options)) {}

  std::uint64_t limit() const { return options_.limit; }
  std::uint64_t held();
  // The highest rank that waits, if any does.
  std::optional<Rank> waiting();

 private:
  struct Waiter {
    Clock::time_point since;
    Rank rank = Rank::kOrdinary;
    std::uint64_t amount = 0;  // As it was asked for.
    std::condition_variable turn;
  };

  std::uint64_t Counted(std::uint64_t amount) const;
  Status Refusal() const { return {Code::kOverloaded, options_.refusal}; }
  // These need the lock.
  bool Fits(std::uint64_t more) const { return held_ + more <= options_.limit; }
  std::uint64_t HeldForClients() const;
  bool MayOverdraw(const Waiter& waiter) const;
  bool MayPass(const Waiter& waiter, const Waiter& earlier) const;
  bool CanServe(const Waiter& waiter) const;
  void EvictFor(const Waiter& waiter);
  void WakeFirst();

  const Options options_;
  std::mutex mutex_;  // Guards everything below.
  std::uint64_t held_ = 0;
  std::list<Waiter> waiters_;
  std::list<Share*> evictable_;
};

}  // namespace tallyfold
