#pragma once

// Terms come in eras. Validators that go on by permits may have forgotten the terms that were used,
// so they begin a new era, numbered by the clock, and no term is used twice (A10).

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "replica/certificate.h"

namespace tallyfold {

inline constexpr int kEraShift = 24;

constexpr std::uint64_t EraOf(Term term) { return Number(term) >> kEraShift; }
// The first term of the era after this term's.
constexpr Term NextEra(Term term) { return Term{(EraOf(term) + 1) << kEraShift}; }

// Eras count seconds from 2026, which keeps terms exact in a double until 2043.
constexpr Term EraAt(std::chrono::sys_seconds time) {
  using namespace std::chrono_literals;
  const std::chrono::seconds age = time - std::chrono::sys_days(2026y / 1 / 1);
  return Term{static_cast<std::uint64_t>(std::max(age, 0s).count()) << kEraShift};
}

}  // namespace tallyfold
