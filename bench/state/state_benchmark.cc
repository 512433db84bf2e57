// The paged state alone, with every sync on and no execution or ledger stores. It loads a fresh
// directory, runs skewed updates, stops without warning, recovers, and then times reads.

#include <malloc.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <deque>
#include <future>

#include "base/allocator.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "merkle/sha256_lanes.h"
#include "merkle/verify.h"
#include "settlement/opening_state.h"
#include "settlement/workload.h"
#include "stores/paged/paged_state.h"

namespace tallyfold {
namespace {

using Seconds = std::chrono::duration<double>;
constexpr std::size_t kBlocksAhead = 3;
// They show how soon the rate comes back.
constexpr int kSpansAfterRecovery = 6;
constexpr std::uint64_t kBlocksPerSpan = 8;

struct Settings {
  std::string directory;
  std::uint64_t keys = 10'000'000;
  std::size_t record_bytes = 0;  // Zero is accounts.
  std::uint64_t memory_mib = 6000;
  std::size_t threads = 16;
  std::size_t block_updates = 4000;
  std::uint64_t blocks = 1000;
  bool uniform = false;
  Tuning tuning;
};

struct Block {
  ByteList keys;
  ByteList values;
  std::vector<Update> updates;
  std::unique_ptr<Pin> pin;
};

struct Usage {
  Time time;
  double cpu_seconds;
  Disk::Counters disk;
};

class Benchmark {
 public:
  explicit Benchmark(Settings settings)
      : settings_(std::move(settings)),
        picker_(settings_.keys, settings_.uniform ? Skew::kUniform : Skew::kZipf) {}

  Status Run() {
    TF_TRY(Load());
    TF_TRY(Recover("recovery after the load"));
    TF_TRY(Export("fresh"));
    TF_TRY(Update("first half", settings_.blocks / 2));
    TF_TRY(Update("second half", settings_.blocks / 2));
    TF_TRY(Recover("recovery at full load"));
    for (int i = 0; i < kSpansAfterRecovery; ++i) TF_TRY(Update("after that", kBlocksPerSpan));
    TF_TRY(Prove("newest", Number(tip_)));
    TF_TRY(Prove("old", 0));
    TF_TRY(Export("aged"));
    state_.reset();
    return RemoveAll(*disk_, settings_.directory);
  }

 private:
  Usage Measure() const {
    rusage used{};
    getrusage(RUSAGE_SELF, &used);
    const auto seconds = [](const timeval& time) { return time.tv_sec + 1e-6 * time.tv_usec; };
    return {runtime_->Now(), seconds(used.ru_utime) + seconds(used.ru_stime), disk_->counters()};
  }

  // Prints what has been used since `before`, for each of `count` items.
  void Report(std::string_view what, const Usage& before, double count) const {
    const Usage now = Measure();
    const double seconds = Seconds(now.time - before.time).count();
    fmt::print(
        "{}: {:.2f} s, {:.0f}/s, each {:.2f} us of CPU, {:.3f} reads, {:.0f} B read, "
        "{:.0f} B written\n",
        what, seconds, count / seconds, 1e6 * (now.cpu_seconds - before.cpu_seconds) / count,
        (now.disk.reads - before.disk.reads) / count,
        (now.disk.read_bytes - before.disk.read_bytes) / count,
        (now.disk.written_bytes - before.disk.written_bytes) / count);
    std::fflush(stdout);
  }

  std::string KeyOf(std::uint64_t index) const {
    return (settings_.record_bytes == 0 ? "a/" : "r/") + GeneratedName(index);
  }

  Status Open() {
    state_.reset();
    const auto directory_of = [this](std::string_view name) {
      return JoinPath(settings_.directory, name);
    };
    TF_ASSIGN(state_, OpenPagedState({.disk = disk_.get(),
                                      .runtime = runtime_.get(),
                                      .workers = &workers_,
                                      .directory_of = directory_of,
                                      .memory_bytes = settings_.memory_mib << 20,
                                      .tuning = settings_.tuning}));
    return {};
  }

  Status Load() {
    const Usage before = Measure();
    if (disk_->List(settings_.directory).ok()) {
      return Error(Code::kExists, "{} exists already", settings_.directory);
    }
    OpeningState opening{.generated_record_bytes = settings_.record_bytes};
    (settings_.record_bytes == 0 ? opening.generated_accounts : opening.generated_records) =
        settings_.keys;
    TF_ASSIGN(const GenesisState genesis, MakeGenesisState("benchmark", opening));
    TF_TRY(Open());
    TF_TRY(state_->BeginLoad(tip_).status());
    TF_TRY(
        workers_.TryEach(std::size_t{1} << genesis.prefix_length, [&](std::size_t index) -> Status {
          const Prefix prefix = Prefix::Nth(index, genesis.prefix_length);
          TF_ASSIGN(const EntryList entries, genesis.read(prefix));
          return state_->LoadChunk(prefix, entries);
        }));
    TF_ASSIGN(roots_.emplace_back(), state_->FinishLoad());
    TF_TRY(Commit(tip_));
    Report("keys loaded", before, settings_.keys);
    return {};
  }

  Status Commit(Version version) {
    const std::vector<Store*> stores = state_->stores();
    TF_TRY(
        writers_.TryEach(stores.size(), [&](std::size_t i) { return stores[i]->Flush(version); }));
    marker_.clear();
    for (Store* store : stores) {
      marker_.push_back(store->ProgressAt(version));
      store->Release(version);
    }
    state_->OnCommitted(version);
    return {};
  }

  Status Recover(std::string_view what) {
    TF_TRY(Open());
    const Usage before = Measure();
    const std::vector<Store*> stores = state_->stores();
    TF_TRY(writers_.TryEach(stores.size(), [&](std::size_t i) {
      TF_TRY(stores[i]->Examine(marker_[i]).status());
      return stores[i]->Cut(marker_[i]);
    }));
    TF_ASSIGN(const Hash root, state_->Resume(Version{0}, tip_));
    TF_CHECK(root == roots_.back());
    Report(what, before, 1);
    return {};
  }

  Result<std::unique_ptr<Block>> PrefetchBlock(std::uint64_t seed) {
    std::mt19937_64 random(seed);
    auto block = std::make_unique<Block>();
    for (std::size_t i = 0; i < settings_.block_updates; ++i) {
      block->keys.Add(KeyOf(picker_.Pick(random)));
      block->values.Add(GeneratedValue(random(), std::max<std::size_t>(settings_.record_bytes, 8)));
    }
    std::vector<Hash> hashes(block->keys.size());
    Sha256Many(block->keys, hashes);
    std::vector<std::pair<std::uint64_t, std::size_t>> order;
    order.reserve(hashes.size());
    for (const Hash& hash : hashes) order.emplace_back(hash.top(), order.size());
    std::ranges::sort(order);
    std::vector<Hash> distinct;
    for (const auto& [top, i] : order) {
      if (!distinct.empty() && distinct.back() == hashes[i]) continue;
      distinct.push_back(hashes[i]);
      block->updates.push_back({hashes[i], block->keys[i], block->values[i]});
    }
    TF_ASSIGN(block->pin, state_->Prefetch(distinct));
    return block;
  }

  Status Update(std::string_view what, std::uint64_t blocks) {
    const Usage before = Measure();
    const std::uint64_t log_bytes = LogBytes();
    std::deque<std::future<Result<std::unique_ptr<Block>>>> ahead;
    std::future<Status> committing;
    for (std::uint64_t done = 0; done < blocks; ++done) {
      while (ahead.size() < std::min<std::uint64_t>(kBlocksAhead, blocks - done)) {
        ahead.push_back(std::async(std::launch::async, &Benchmark::PrefetchBlock, this,
                                   Number(tip_) + ahead.size()));
      }
      TF_ASSIGN(const std::unique_ptr<Block> block, ahead.front().get());
      ahead.pop_front();
      if (settings_.record_bytes == 0) {
        std::vector<Hash> hashes;
        for (const auto& update : block->updates) hashes.push_back(update.key_hash);
        TF_TRY(state_->ReadTip(hashes).status());
      }
      tip_ = Next(tip_);
      TF_ASSIGN(roots_.emplace_back(), state_->Apply(tip_, block->updates));
      if (committing.valid()) TF_TRY(committing.get());
      committing = std::async(std::launch::async, &Benchmark::Commit, this, tip_);
    }
    if (committing.valid()) TF_TRY(committing.get());
    const double updates = blocks * settings_.block_updates;
    Report(fmt::format("updates, {}", what), before, updates);
    std::uint64_t disk_bytes = 0;
    for (const Store* store : state_->stores()) disk_bytes += store->disk_bytes();
    malloc_trim(0);
    fmt::print("  history {:.1f} B an update, {} MiB on disk, {} MiB in memory\n",
               (LogBytes() - log_bytes) / updates, disk_bytes >> 20, ResidentBytes() >> 20);
    return {};
  }

  std::uint64_t LogBytes() const {
    std::uint64_t total = 0;
    for (const Progress& progress : marker_) total += progress.end_position;
    return total;
  }

  Status Prove(std::string_view what, std::uint64_t oldest) {
    constexpr std::size_t kProofs = 200;
    std::mt19937_64 random(1);
    std::vector<Duration> times;
    const Usage before = Measure();
    while (times.size() < kProofs) {
      const std::uint64_t version = oldest + random() % (Number(tip_) - oldest + 1);
      const std::string key = KeyOf(random() % settings_.keys);
      const Hash key_hash = Sha256(key);
      const Time start = runtime_->Now();
      TF_ASSIGN(const auto proofs, state_->Prove(Version{version}, {&key_hash, 1}));
      times.push_back(runtime_->Now() - start);
      TF_TRY(VerifyStateProof(roots_[version], key, proofs[0]).status());
    }
    Report(fmt::format("{} proofs", what), before, kProofs);
    std::ranges::sort(times);
    fmt::print("  p50 {:.2f} ms, p99 {:.2f} ms\n", 1000 * Seconds(times[kProofs / 2]).count(),
               1000 * Seconds(times[kProofs * 99 / 100 - 1]).count());
    return {};
  }

  // Up to 256 chunks of about two megabytes, of a version a little behind the tip.
  Status Export(std::string_view what) {
    const Version version{Number(tip_) - Number(tip_) / 50};
    TF_ASSIGN(const std::unique_ptr<Pin> lease, state_->Lease(version));
    const std::uint64_t total_bytes = settings_.keys * (settings_.record_bytes + 21);
    const std::size_t length = std::max<std::size_t>(std::bit_width(total_bytes >> 21), kShardBits);
    std::atomic<std::uint64_t> bytes = 0;
    const Usage before = Measure();
    TF_TRY(workers_.TryEach(std::min(256, 1 << length), [&](std::size_t index) -> Status {
      TF_ASSIGN(const auto chunk, state_->Export(version, Prefix::Nth(index, length), SIZE_MAX));
      bytes += chunk->entries.keys.bytes().size() + chunk->entries.values.bytes().size();
      return index % 64 == 0 ? VerifyChunk(roots_[Number(version)], *chunk).status() : Status();
    }));
    Report(fmt::format("megabytes exported, {}", what), before, bytes / 1e6);
    return {};
  }

  const Settings settings_;
  const KeyPicker picker_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> disk_ = NewRealDisk();
  WorkerPool workers_{*runtime_, "worker", settings_.threads};
  WorkerPool writers_{*runtime_, "writer", 1 + kShardCount};
  std::unique_ptr<State> state_;
  Version tip_{};
  std::vector<Hash> roots_;
  std::vector<Progress> marker_;
};

}  // namespace
}  // namespace tallyfold

int main(int argc, char** argv) {
  tallyfold::Settings settings;
  // Left to itself, glibc keeps twice the largest buffer that it has seen in every thread's arena.
  mallopt(M_TRIM_THRESHOLD, 2 << 20);
  mallopt(M_MMAP_THRESHOLD, 16 << 20);
  CLI::App app("Times the paged state alone");
  app.add_option("--data", settings.directory, "A new directory, removed at the end")->required();
  app.add_option("--keys", settings.keys);
  app.add_option("--record-bytes", settings.record_bytes, "Records of this size, not accounts");
  app.add_option("--memory-mib", settings.memory_mib);
  app.add_option("--threads", settings.threads);
  app.add_option("--block", settings.block_updates, "Updates in a block, repeats included");
  app.add_option("--blocks", settings.blocks);
  app.add_flag("--uniform", settings.uniform);
  app.add_option("--bucket-keys", settings.tuning.bucket_keys);
  app.add_option("--replay-bytes", settings.tuning.replay_bytes);
  app.add_option("--replay-reads", settings.tuning.replay_reads);
  CLI11_PARSE(app, argc, argv);
  const tallyfold::Status status = tallyfold::Benchmark(settings).Run();
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return static_cast<int>(status.code());
}
