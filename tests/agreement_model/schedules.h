#pragma once

// Helps tests to write schedules for the model in model.h.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>
#include <string_view>

#include "agreement_model/search.h"

namespace tallyfold::agreement_model {

// Each of the validators, which are named by letters, takes the step in turn.
inline std::string Each(std::string_view validators, std::string_view step) {
  std::string steps;
  for (const char validator : validators) steps += fmt::format("{} {}; ", validator, step);
  return steps;
}

inline std::string WinTerm(int term, int chain, std::string_view granters) {
  return Each(granters, fmt::format("grants {}", term)) +
         Each(granters, fmt::format("confirms {}", term)) +
         fmt::format("stub {} wins {}; ", term, chain);
}

inline std::string Heal(char healer, std::string_view others) {
  const std::string round = Each(others, fmt::format("answers {}", healer));
  return fmt::format("{0} asks; {1}{1}{0} heals; ", healer, round);
}

inline std::string WipeAndHeal(char healer, std::string_view others) {
  return fmt::format("{} wiped; ", healer) + Heal(healer, others);
}

struct Counterexample {
  Options options;
  std::string schedule;
};

inline void ExpectNeeded(std::string_view clause, Counterexample example) {
  EXPECT_EQ(Play(Model(example.options), example.schedule), Violation::kNone) << clause;
  example.options.without = ClauseNamed(clause);
  EXPECT_NE(Play(Model(example.options), example.schedule), Violation::kNone) << clause;
}

}  // namespace tallyfold::agreement_model
