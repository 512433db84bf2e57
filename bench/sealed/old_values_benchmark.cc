// Times values, statements and proofs at old versions of a data directory, from the opening of the
// snapshot. It times the newest version first, then seals the directory and deletes its logs, and
// then times everything. No node may be using the directory.
//
//   old_values_benchmark DIRECTORY

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "base/check.h"
#include "merkle/sha256.h"
#include "tallyfold/engine.h"

int main(int argc, char** argv) {
  using namespace tallyfold;
  constexpr std::size_t kReads = 2000;
  if (argc != 2) {
    fmt::print(stderr, "usage: old_values_benchmark DIRECTORY\n");
    return 2;
  }
  const std::unique_ptr<Disk> real_disk = NewRealDisk();
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const Header last =
      (*Engine::OpenReadOnly({.directory = argv[1]}, *real_disk, *runtime))->committed()->header;
  const EngineOptions options{.directory = argv[1],
                              .ledger = last.ledger,
                              .validators = last.validators,
                              .memory_bytes = 1 << 30,
                              .tuning = {.seal_interval_ms = UINT32_MAX, .logged_versions = 0}};
  const std::unique_ptr<Engine> engine = *Engine::Open(options, *real_disk, *runtime);
  const std::uint64_t newest = Number(engine->committed()->header.version);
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
  // `read` gives the number of its answers.
  const auto measure = [&](std::string_view name, std::size_t count, const auto& read) {
    const std::uint64_t reads_before = real_disk->counters().reads;
    const std::clock_t clock_before = std::clock();
    std::vector<double> times_ms;
    std::size_t answers = 0;
    for (const std::string_view key : std::span(keys).first(count)) {
      const Time began = runtime->Now();
      answers += read(key);
      times_ms.push_back(std::chrono::duration<double, std::milli>(runtime->Now() - began).count());
    }
    std::ranges::sort(times_ms);
    const auto each = [&](auto total) {
      return static_cast<double>(total) / static_cast<double>(answers);
    };
    fmt::print(
        "{}: p50 {:.2f} ms, p99 {:.2f} ms; {:.0f} a second, {:.1f} disk reads and {:.0f} us of "
        "processor time each\n",
        name, times_ms[count / 2], times_ms[count * 99 / 100],
        1000 / each(std::reduce(times_ms.begin(), times_ms.end())),
        each(real_disk->counters().reads - reads_before),
        1e6 * each(std::clock() - clock_before) / CLOCKS_PER_SEC);
  };
  const auto statement = [&](std::string_view key) {
    const auto page = *(*engine->ReadAt(Version{newest}))->Writes(key, {.threads = 4});
    std::size_t entries = 0;
    for (const Snapshot::VersionWrites& version : page.versions) entries += version.writes.size();
    return entries;
  };
  const auto prove = [&](std::string_view key) { return any_snapshot()->Prove({&key, 1})->size(); };
  const auto export_from = [&](const Snapshot& snapshot) {
    return (*snapshot.Export(Prefix::Nth(random() % 1024, 10), SIZE_MAX))->entries.size();
  };
  std::map<std::string_view, std::size_t> counts;
  for (const std::string& key : keys) ++counts[key];
  std::vector<std::string_view> ranked(keys.begin(), keys.end());
  std::ranges::stable_sort(ranked, {}, [&](std::string_view key) { return counts[key]; });

  const auto measure_newest = [&](std::string_view source) {
    const auto snapshot = *engine->ReadAt(Version{newest});
    // A proof of absence needs its neighbours' keys, which pages omit.
    measure(fmt::format("newest absences from {}", source), kReads, [&](std::string_view key) {
      return snapshot->Prove(std::array{key.substr(1)})->size();
    });
    measure(fmt::format("execution's reads from {}", source), 50, [&](std::string_view) {
      std::set<Hash> hashes;
      for (int i = 0; i < 200; ++i) hashes.insert(Sha256(keys[random() % keys.size()]));
      return engine->ReadTip(std::vector(hashes.begin(), hashes.end()))->size();
    });
    measure(fmt::format("newest exported keys from {}", source), 30,
            [&](std::string_view) { return export_from(*snapshot); });
  };

  measure_newest("logs");
  TF_CHECK(engine->Compact().ok());
  fmt::print("sealed {} versions in {} files\n", newest, engine->statistics().sealed.files);
  measure_newest("files");
  measure("values", kReads,
          [&](std::string_view key) { return any_snapshot()->Get({&key, 1})->size(); });
  measure("busy entries", 10, [&](std::string_view) { return statement(ranked.back()); });
  auto rare = ranked.begin();
  measure("sparse entries", 200, [&](std::string_view) { return statement(*rare++); });
  measure("proofs", 200, prove);
  measure("absences", 200, [&](std::string_view key) { return prove(key.substr(1)); });
  measure("exported keys", 30, [&](std::string_view) { return export_from(*any_snapshot()); });
  return 0;
}
