// Prints the simulated figures of 120 validators at three sites. See wide_area.h.
//
//   wide_area CASE [SEED [TRANSFERS_PER_SECOND]]

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <fmt/ranges.h>
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <map>
#include <ranges>
#include <string>
#include <unordered_map>

#include "sim/wide_area.h"

// Every validator checks the same signatures and compresses the same records. The linker sends
// those calls here, where each is done once, with the same result. The program has one thread.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,google-runtime-int)
extern "C" {

int __real_crypto_sign_verify_detached(const void*, const void*, unsigned long long, const void*);
int __wrap_crypto_sign_verify_detached(const void* signature, const void* message,
                                       unsigned long long bytes, const void* key) {
  static std::unordered_map<std::uint64_t, int> results;
  const auto [result, is_new] = results.try_emplace(XXH3_64bits_withSeed(
      message, bytes, XXH3_64bits_withSeed(signature, 64, XXH3_64bits(key, 32))));
  if (is_new) result->second = __real_crypto_sign_verify_detached(signature, message, bytes, key);
  return result->second;
}

std::size_t __real_ZSTD_compressCCtx(ZSTD_CCtx*, char*, std::size_t, const void*, std::size_t, int);
std::size_t __wrap_ZSTD_compressCCtx(ZSTD_CCtx* context, char* out, std::size_t room,
                                     const void* plain, std::size_t bytes, int level) {
  static std::unordered_map<std::uint64_t, std::string> results;
  const std::uint64_t key = XXH3_64bits_withSeed(plain, bytes, room * 64 + level);
  if (const auto found = results.find(key); found != results.end()) {
    return found->second.copy(out, room);
  }
  const std::size_t size = __real_ZSTD_compressCCtx(context, out, room, plain, bytes, level);
  if (ZSTD_isError(size) == 0) results.try_emplace(key, out, size);
  return size;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,google-runtime-int)

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  using namespace tallyfold::sim;
  // As those of the runs on separate machines, whose hosts withheld 7% of their time.
  const Host machine{.megabits_per_second = 700, .pause = 7ms, .between_pauses = 100ms};
  const auto returning_harsh = [&](std::size_t validators) {
    const std::size_t dying = (validators - 1) / 3;
    return WideAreaCase{.validators = validators,
                        .fan_out = static_cast<std::size_t>(std::ceil(std::sqrt(validators))),
                        .is_harsh = true,
                        .validator = machine,
                        .stub = machine,
                        .transfers_per_second = 80'000,
                        .dying_validators = dying,
                        .dead_return = true,
                        .between_starts = 3200ms / dying,
                        .warm_up = 1500ms,
                        .measured = 3s};
  };
  const auto slow_disks = [](std::uint64_t memory_bytes) {
    return WideAreaCase{.validators = 7,
                        .fan_out = 3,
                        .memory_bytes = memory_bytes,
                        .disk_latency = 35ms,
                        .transfers_per_second = 100'000,
                        .measured = 3s};
  };
  const std::map<std::string, WideAreaCase> cases = {
      {"healthy", {}},
      {"weak",
       {.validator = {.megabits_per_second = 150, .pause = 100ms},
        .stub = {.megabits_per_second = 400}}},
      {"lossy", {.loss = 0.01}},
      {"dying", {.dying_validators = 39}},
      {"national", {.followers = 3, .transfers_per_second = 100'000, .measured = 3s}},
      {"returning",
       {.transfers_per_second = 80'000,
        .dying_validators = 39,
        .dead_return = true,
        .between_starts = 40ms,
        .warm_up = 1500ms,
        .measured = 3s}},
      {"national-harsh",
       {.is_harsh = true,
        .validator = machine,
        .stub = machine,
        .transfers_per_second = 100'000,
        .measured = 3s}},
      {"returning-harsh", returning_harsh(120)},
      {"returning-harsh-36", returning_harsh(36)},
      {"returning-starved",
       [&] {
         WideAreaCase starved = returning_harsh(10);
         starved.last_slowness = 3;
         starved.transfers_per_second = 40'000;
         return starved;
       }()},
      {"sick", {.validator = {.megabits_per_second = 200}, .sick_validators = 10}},
      {"thin", {.validator = {.megabits_per_second = 30}, .transfers_per_second = 10'000}},
      {"overload",
       {.validator = {.megabits_per_second = 30},
        .transfers_per_second = 5'000,
        .surge_per_second = 19'000,
        .measured = 30s}},
      {"storm",
       {.validators = 24,
        .transfers_per_second = 20'000,
        .patience = 2s,
        .surge_per_second = 600'000,
        .warm_up = 500ms,
        .measured = 5s}},
      {"change", {.followers = 1, .replaces_validator = true, .measured = 6s}},
      {"change-dying",
       {.followers = 1, .dying_validators = 30, .replaces_validator = true, .measured = 6s}},
      {"slow-disks", slow_disks(std::uint64_t{2} << 30)},
      {"slow-disks-small", slow_disks(512 << 20)},
      {"large", {.validators = 300, .measured = 3s}},
      {"four", {.validators = 4}},
      {"four-coded", {.validators = 4, .fan_out = 3}},
  };
  std::uint64_t seed = 1;
  std::uint32_t rate = 0;
  if (argc < 2 || argc > 4 || !cases.contains(argv[1]) ||
      (argc >= 3 && !absl::SimpleAtoi(argv[2], &seed)) ||
      (argc == 4 && !absl::SimpleAtoi(argv[3], &rate))) {
    fmt::print(stderr, "usage: wide_area {} [SEED [TRANSFERS_PER_SECOND]]\n",
               fmt::join(std::views::keys(cases), "|"));
    return 2;
  }
  WideAreaCase chosen = cases.at(argv[1]);
  chosen.seed = seed;
  if (rate > 0) chosen.transfers_per_second = rate;
  const tallyfold::Result<WideAreaFigures> figures = RunWideArea(chosen);
  if (!figures.ok()) {
    fmt::print(stderr, "{}\n", figures.status().message());
    return 1;
  }
  fmt::print("{} {}: {}\n", argv[1], seed, Describe(chosen, *figures));
  return 0;
}
