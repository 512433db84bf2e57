#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "agreement_model/model.h"

namespace tallyfold::agreement_model {

struct Finding {
  Violation violation = Violation::kNone;
  std::string schedule;  // A shortest one that leads to the violation.
  std::uint64_t states = 0;
  // The highest versions in any state, which show that the search was not vacuous.
  int certified = 0;
  int acknowledged = 0;
  // If it stopped at its limit, every schedule of up to so many steps was tried.
  std::optional<int> bounded_at;
};

// Visits every state that the model can reach, or stops at the first violation. States that differ
// only in the validators' names count as one, and each is remembered by a 64-bit hash.
Finding Search(const Model& model, std::optional<std::uint64_t> most_states = {});

// Takes the steps that a schedule names, between semicolons. It skips those that the rules refuse,
// so that one schedule serves with and without a clause. An unknown step is a bug in the caller.
Violation Play(const Model& model, const std::string& schedule);

}  // namespace tallyfold::agreement_model
