// What a commit's 22 parallel writes and syncs cost, through the log and through other ways of
// growing a file, and what the log's reads cost. It works in ./log_benchmark.data.

#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/worker_pool.h"
#include "disk/files.h"
#include "log/log.h"

namespace tallyfold {
namespace {

constexpr std::size_t kWriters = 22;
constexpr std::size_t kCommits = 400;
constexpr const char* kDirectory = "log_benchmark.data";

struct Bench {
  Bench() {
    TF_CHECK(RemoveAll(*disk, kDirectory).ok() && CreateDirectories(*disk, kDirectory).ok());
  }
  ~Bench() { TF_CHECK(RemoveAll(*disk, kDirectory).ok()); }

  std::unique_ptr<Log> NewLog(std::size_t index) const {
    auto log = std::make_unique<Log>(*disk, LogOptions{.directory = PathOf(index)});
    TF_CHECK(log->Cut(std::nullopt).ok());
    return log;
  }
  static std::string PathOf(std::size_t index) {
    return JoinPath(kDirectory, std::to_string(index));
  }

  const std::unique_ptr<Disk> disk = NewRealDisk();
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool writers{*runtime, "writer", kWriters};
};

void CommitToLogs(benchmark::State& state) {
  Bench bench;
  std::vector<std::unique_ptr<Log>> logs(kWriters);
  for (std::size_t i = 0; i < kWriters; ++i) logs[i] = bench.NewLog(i);
  const std::string payload(state.range(0) * 500 / 512 - kFrameHeaderBytes, 'x');
  Version version{};
  while (state.KeepRunning()) {
    bench.writers.ForEach(kWriters, [&](std::size_t i) {
      logs[i]->Stage(version, payload);
      TF_CHECK(logs[i]->Flush(version).ok());
      logs[i]->Release(version);
    });
    version = Next(version);
  }
}

// With `ahead_bytes`, a file grows by that many zeros at a time, inside the timing, so that most
// syncs have no size to record.
void CommitToFiles(benchmark::State& state, std::size_t ahead_bytes) {
  Bench bench;
  std::vector<std::unique_ptr<File>> files(kWriters);
  for (std::size_t i = 0; i < kWriters; ++i) {
    files[i] = *bench.disk->Open(Bench::PathOf(i), OpenMode::kCreate);
  }
  const std::size_t frame_bytes = state.range(0);
  const AlignedBuffer bytes(frame_bytes + ahead_bytes);
  std::ranges::fill(bytes.span(), 0);
  std::uint64_t size = 0;
  for (std::uint64_t offset = 0; state.KeepRunning(); offset += frame_bytes) {
    const std::size_t length = offset + frame_bytes > size ? bytes.size() : frame_bytes;
    bench.writers.ForEach(kWriters, [&](std::size_t i) {
      TF_CHECK(files[i]->Write(offset, bytes.span().first(length)).ok() && files[i]->Sync().ok());
    });
    size = std::max(size, offset + length);
  }
}

void Shape(benchmark::internal::Benchmark* commits) {
  commits->Arg(4 << 10)->Arg(44 << 10)->Iterations(kCommits);
  commits->UseRealTime()->MeasureProcessCPUTime()->Unit(benchmark::kMillisecond);
}
BENCHMARK(CommitToLogs)->Apply(Shape);
BENCHMARK_CAPTURE(CommitToFiles, appending, 0)->Apply(Shape);
BENCHMARK_CAPTURE(CommitToFiles, zeroed_ahead, 1 << 20)->Apply(Shape);

// Frames of uneven size, under a load that swells and fades.
std::unique_ptr<Log> FilledLog(const Bench& bench, std::uint64_t versions) {
  std::unique_ptr<Log> log = bench.NewLog(0);
  std::mt19937_64 random;
  for (std::uint64_t v = 0; v < versions; ++v) {
    log->Stage(Version{v}, std::string(random() % (v / 5000 % 2 == 0 ? 2000 : 12000), 'x'));
    if (v % 1000 == 999) TF_CHECK(log->Flush(Version{v}).ok());
    log->Release(Version{v});
  }
  return log;
}

void FindVersion(benchmark::State& state) {
  const Bench bench;
  const std::unique_ptr<Log> log = FilledLog(bench, state.range(0));
  std::mt19937_64 random;
  while (state.KeepRunning()) TF_CHECK(log->Find(Version{random() % state.range(0)}).ok());
  state.counters["reads"] = benchmark::Counter(static_cast<double>(bench.disk->counters().reads),
                                               benchmark::Counter::kAvgIterations);
}
BENCHMARK(FindVersion)->Arg(10'000)->Arg(100'000)->Iterations(2000)->UseRealTime();

void ScatteredReads(benchmark::State& state) {
  const Bench bench;
  const std::unique_ptr<Log> log = FilledLog(bench, 100'000);
  std::mt19937_64 random;
  std::vector<LogRead> reads(1000);
  while (state.KeepRunning()) {
    for (LogRead& read : reads) read = {log.get(), random() % log->flushed_position(), 200};
    TF_CHECK(Log::ReadMany(reads).ok());
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(reads));
}
BENCHMARK(ScatteredReads)->Iterations(200)->UseRealTime();

}  // namespace
}  // namespace tallyfold
