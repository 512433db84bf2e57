#pragma once

#include <benchmark/benchmark.h>

#include <cstddef>

namespace tallyfold {

// Times `pass`, and reports the time for each of the `items` that one pass handles.
template <typename Pass>
void TimeEach(benchmark::State& state, std::size_t items, const Pass& pass) {
  for ([[maybe_unused]] auto iteration : state) {
    pass();
    benchmark::ClobberMemory();
  }
  using benchmark::Counter;
  state.counters["each"] =
      Counter(static_cast<double>(items), Counter::kIsIterationInvariantRate | Counter::kInvert);
}

}  // namespace tallyfold
