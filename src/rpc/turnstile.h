#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/check.h"

namespace tallyfold {

// Bounds how much of one kind of work is under way. Each call holds a server thread, so a turnstile
// for each kind keeps a flood of one from starving the others. Any thread may call it.
class Turnstile {
  struct Leave {
    void operator()(Turnstile* turnstile) const { --turnstile->inside_; }
  };

 public:
  using Pass = std::unique_ptr<Turnstile, Leave>;

  // `work` is a plural, such as "reads", and must outlive the turnstile.
  Turnstile(std::string_view work, std::uint32_t limit) : work_(work), limit_(limit) {}

  // Never waits. A full turnstile is kOverloaded.
  Result<Pass> Enter() {
    const std::uint32_t inside = ++inside_;
    Pass pass(this);
    if (inside <= limit_) return pass;
    return Error(Code::kOverloaded, "{} {} are already under way", limit_, work_);
  }

 private:
  const std::string_view work_;
  const std::uint32_t limit_;
  std::atomic<std::uint32_t> inside_ = 0;
};

}  // namespace tallyfold
