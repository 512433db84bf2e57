#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <ostream>
#include <string>
#include <vector>

#include "stores/state.h"

namespace tallyfold {

// An implementation of State, and how it is set up.
struct Layout {
  std::string name;
  StateOpener open;
  Tuning tuning;
  std::uint64_t memory_bytes = std::uint64_t{64} << 20;
  bool needs_real_files = false;
};

std::vector<Layout> AllLayouts();

inline void PrintTo(const Layout& layout, std::ostream* out) { *out << layout.name; }

}  // namespace tallyfold

#define INSTANTIATE_FOR_ALL_LAYOUTS(suite)                             \
  INSTANTIATE_TEST_SUITE_P(, suite, ::testing::ValuesIn(AllLayouts()), \
                           ::testing::PrintToStringParamName())
