#pragma once

// Terms come in eras. Validators that go on by permits may have forgotten the terms that were used,
// so they begin a new era, numbered by the clock, and no term is used twice (A10).

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "protocol/certificate.h"

namespace tallyfold {

inline constexpr int kEraShift = 24;

constexpr std::uint64_t EraOf(Term term) { return Number(term) >> kEraShift; }
// The first term of the era after this term's.
constexpr Term NextEra(Term term) { return Term{(EraOf(term) + 1) << kEraShift}; }
// Terms that rise one by one never get this far, so a claim beyond it is granted only slowly (A15).
constexpr Term MiddleOfEra(Term term) { return Term{(2 * EraOf(term) + 1) << (kEraShift - 1)}; }

// Eras count seconds from 2026, which keeps terms exact in a double until 2043.
inline constexpr std::chrono::sys_seconds kEraZero =
    std::chrono::sys_days(std::chrono::year(2026) / 1 / 1);

// Only an operator's commands begin an era by the clock.
inline Term PresentEra() {
  const auto age =
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) - kEraZero;
  return Term{static_cast<std::uint64_t>(std::max<std::int64_t>(age.count(), 1)) << kEraShift};
}

}  // namespace tallyfold
