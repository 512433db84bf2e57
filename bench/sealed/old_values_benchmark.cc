// Times plain reads at random old versions of a data directory, from the opening of the snapshot.
//
//   old_values_benchmark DIRECTORY NEWEST_VERSION

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "tallyfold/engine.h"

int main(int argc, char** argv) {
  using namespace tallyfold;
  constexpr std::size_t kReads = 2000;
  if (argc != 3) {
    fmt::print(stderr, "usage: old_values_benchmark DIRECTORY NEWEST_VERSION\n");
    return 2;
  }
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Engine> engine =
      *Engine::OpenReadOnly({.directory = argv[1], .memory_bytes = 1 << 30}, *disk, *runtime);
  const std::uint64_t newest = std::max(std::strtoull(argv[2], nullptr, 10), 1ULL);
  std::mt19937_64 random(newest);
  const auto any_snapshot = [&] { return *engine->ReadAt(Version{1 + random() % newest}); };

  // Keys are asked for as often as they are written, and at any version.
  std::vector<std::string> keys;
  while (keys.size() < kReads) {
    const auto snapshot = any_snapshot();
    if (snapshot->transaction_count() == 0) continue;
    const StoredTransaction one = *snapshot->RecordsOf(random() % snapshot->transaction_count());
    const std::vector<Write> writes = *DecodeWriteSet(one.write_set);
    if (!writes.empty()) keys.emplace_back(writes[random() % writes.size()].key);
  }
  const std::uint64_t reads_before = disk->counters().reads;
  std::vector<double> times_ms;
  for (const std::string_view key : keys) {
    const Time began = runtime->Now();
    if (!any_snapshot()->Get({&key, 1}).ok()) return 1;
    times_ms.push_back(std::chrono::duration<double, std::milli>(runtime->Now() - began).count());
  }
  std::ranges::sort(times_ms);
  const SealedStatistics sealed = engine->statistics().sealed;
  fmt::print(
      "sealed through {} of {} in {} files: p50 {:.2f} ms, p99 {:.2f} ms, {} disk reads each\n",
      Number(sealed.point.value_or(Version{0})), Number(engine->committed()->header.version),
      sealed.files, times_ms[kReads / 2], times_ms[kReads * 99 / 100],
      (disk->counters().reads - reads_before) / kReads);
  return 0;
}
