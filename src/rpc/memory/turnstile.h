#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace tallyfold {

// Bounds how much of one kind of work is under way, in calls or in bytes. One for each kind keeps a
// flood of it from starving the others. It never waits: when it is full, the caller is refused with
// kOverloaded. Any thread may call it.
class Turnstile {
 public:
  // Gives back what it holds when it is destroyed.
  class Pass {
   public:
    explicit Pass(Turnstile& turnstile) : turnstile_(turnstile) {}
    Pass(Pass&& other) noexcept
        : turnstile_(other.turnstile_), held_(std::exchange(other.held_, 0)) {}
    ~Pass() { turnstile_.inside_ -= held_; }

    // A pass that is alone may hold any amount.
    Status Take(std::uint64_t amount) {
      held_ += amount;
      const std::uint64_t inside = turnstile_.inside_ += amount;
      if (inside > turnstile_.limit_ && inside != held_) {
        return Error(Code::kOverloaded, "{} {} are already under way", turnstile_.limit_,
                     turnstile_.work_);
      }
      if (turnstile_.on_taken_) turnstile_.on_taken_(amount);
      return {};
    }

   private:
    Turnstile& turnstile_;
    std::uint64_t held_ = 0;
  };

  // `work` is a plural, such as "reads", and must outlive the turnstile. `on_taken` hears of each
  // amount that is let in.
  Turnstile(std::string_view work, std::uint64_t limit,
            std::function<void(std::uint64_t)> on_taken = nullptr)
      : work_(work), limit_(limit), on_taken_(std::move(on_taken)) {}

  std::uint64_t limit() const { return limit_; }
  bool HasRoomFor(std::uint64_t amount) const {
    const std::uint64_t inside = inside_;
    return inside == 0 || inside + amount <= limit_;
  }

  Result<Pass> Enter() {
    Pass pass(*this);
    TF_TRY(pass.Take(1));
    return pass;
  }

 private:
  const std::string_view work_;
  const std::uint64_t limit_;
  const std::function<void(std::uint64_t)> on_taken_;
  std::atomic<std::uint64_t> inside_ = 0;
};

}  // namespace tallyfold
