// Runs the simulation over many seeds, or replays one with its log.
//
//   simulate FIRST_SEED COUNT [THREADS]
//   simulate SEED

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <atomic>
#include <cstdio>
#include <mutex>
#include <thread>
#include <vector>

#include "sim/simulation.h"

namespace tallyfold::sim {
namespace {

class Totals {
 public:
  void Add(std::uint64_t seed, const SimulationResult& result) {
    const std::lock_guard lock(mutex_);
    faults_ += result.faults;
    for (const auto& [name, count] : result.tallies) tallies_[name] += count;
    if (!result.verdict.ok()) {
      ++violations_;
      fmt::print("seed {}: {}\n", seed, result.verdict.message());
    }
    if (++runs_ % 1000 == 0) PrintSummary();
    std::fflush(stdout);
  }

  // Returns the exit code.
  int Print() const {
    for (const auto& [name, count] : tallies_) fmt::print("{:>12}  {}\n", count, name);
    PrintSummary();
    return violations_ == 0 ? 0 : 1;
  }

 private:
  void PrintSummary() const {
    fmt::print("{} runs, {} faults, {} violations\n", runs_, faults_, violations_);
  }

  std::mutex mutex_;
  Tallies tallies_;
  std::uint64_t runs_ = 0;
  std::uint64_t faults_ = 0;
  std::uint64_t violations_ = 0;
};

int Replay(std::uint64_t seed) {
  const auto print = [](Severity, std::string_view line) { fmt::print(stderr, "{}\n", line); };
  Totals totals;
  totals.Add(seed, Simulate({.seed = seed, .log = print}));
  return totals.Print();
}

int Sweep(std::uint64_t first_seed, std::uint64_t count, std::uint64_t threads) {
  Totals totals;
  std::atomic<std::uint64_t> taken = 0;
  std::vector<std::jthread> workers;
  while (workers.size() < threads) {
    workers.emplace_back([&] {
      for (std::uint64_t index = taken++; index < count; index = taken++) {
        totals.Add(first_seed + index, Simulate({.seed = first_seed + index}));
      }
    });
  }
  workers.clear();
  return totals.Print();
}

}  // namespace
}  // namespace tallyfold::sim

int main(int argc, char** argv) {
  std::vector<std::uint64_t> numbers;
  for (int i = 1; i < argc && absl::SimpleAtoi(argv[i], &numbers.emplace_back());) {
    if (++i < argc) continue;
    if (numbers.size() == 1) return tallyfold::sim::Replay(numbers[0]);
    if (numbers.size() == 2) numbers.push_back(std::thread::hardware_concurrency());
    if (numbers.size() == 3) return tallyfold::sim::Sweep(numbers[0], numbers[1], numbers[2]);
  }
  fmt::print(stderr, "usage: simulate SEED, or simulate FIRST_SEED COUNT [THREADS]\n");
  return 2;
}
