// What the engine costs apart from its state: the five ledger stores, the rounds of 22 syncs and
// the overall marker, on Zipf transfers. It also compares compressors on those records.
//
// Usage: ledger_benchmark NEW_DIRECTORY TRANSACTIONS_PER_BLOCK BLOCKS THREADS

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <ctime>

#include "disk/files.h"
#include "null_state.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"
#include "settlement/workload.h"

namespace tallyfold {
namespace {

using Clock = std::chrono::steady_clock;

double SecondsSince(Clock::time_point began) {
  return std::chrono::duration<double>(Clock::now() - began).count();
}

BlockRecords MakeTransfers(std::size_t count, std::mt19937_64& random) {
  const KeyPicker picker(100'000'000, Skew::kZipf);
  BlockRecords records;
  for (std::size_t index = 0; index < count; ++index) {
    const auto [payer, payee] = picker.PickPair(random);
    const std::string from = GeneratedName(payer);
    const std::string to = GeneratedName(payee);
    const std::string client = fmt::format("gate{:03}", index % 256);
    const std::uint64_t sequence = 1'000'000 + index / 256;
    const std::uint64_t amount = 1 + random() % 100;
    records.transactions.Add(
        EncodeTransaction({Transfer{from, to, amount}, Sender{client, sequence}}));
    records.outcomes.Add(std::string(1, '\0'));
    AppendEvent(records.events.buffer(), {Event::Kind::kDebited, from, amount});
    AppendEvent(records.events.buffer(), {Event::Kind::kCredited, to, amount});
    records.events.EndItem();
    std::string& writes = records.write_sets.buffer();
    AppendWrite(writes, ClientKey(client), EncodeNumber(sequence));
    AppendWrite(writes, AccountKey(from), EncodeNumber(1'000'000'000 + random() % 100'000));
    AppendWrite(writes, AccountKey(to), EncodeNumber(1'000'000'000 + random() % 100'000));
    records.write_sets.EndItem();
  }
  return records;
}

using Compressor = std::function<std::size_t(std::string_view plain, std::string& packed)>;

void TimeCompressor(std::string_view name, std::span<const BlockRecords> blocks,
                    const Compressor& compress) {
  constexpr std::size_t kPieceBytes = 64 << 10;
  std::string packed(2 * kPieceBytes, '\0');
  std::size_t bytes = 0;
  const auto began = Clock::now();
  for (const BlockRecords& block : blocks) {
    for (const ByteList* list : {&block.transactions, &block.events, &block.write_sets}) {
      for (std::size_t offset = 0; offset < list->bytes().size(); offset += kPieceBytes) {
        bytes += compress(list->bytes().substr(offset, kPieceBytes), packed);
      }
    }
  }
  const auto count = static_cast<double>(blocks.size() * blocks[0].transactions.size());
  fmt::print("{:<10} {:6.1f} B {:6.0f} ns a transfer\n", name, static_cast<double>(bytes) / count,
             SecondsSince(began) * 1e9 / count);
}

void CompareCompressors(std::span<const BlockRecords> blocks) {
  TimeCompressor("plain", blocks,
                 [](std::string_view plain, std::string&) { return plain.size(); });
  TimeCompressor("lz4", blocks, [](std::string_view plain, std::string& packed) {
    return LZ4_compress_default(plain.data(), packed.data(), static_cast<int>(plain.size()),
                                static_cast<int>(packed.size()));
  });
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  for (const int level : {-1, 1, 3}) {
    TimeCompressor(fmt::format("zstd {}", level), blocks,
                   [&](std::string_view plain, std::string& packed) {
                     return ZSTD_compressCCtx(context.get(), packed.data(), packed.size(),
                                              plain.data(), plain.size(), level);
                   });
  }
}

void PrintTimes(std::string_view name, std::vector<double> seconds) {
  std::ranges::sort(seconds);
  fmt::print("{:<22} p50 {:8.3f} ms   p99 {:8.3f} ms\n", name, seconds[seconds.size() / 2] * 1e3,
             seconds[seconds.size() * 99 / 100] * 1e3);
}

// With a depth of one each block is committed before the next is prepared.
void TimeCommits(Engine& engine, std::span<const BlockRecords> blocks, std::size_t count,
                 std::size_t depth) {
  const std::string certificate(5300, 'c');
  std::deque<std::pair<Header, Clock::time_point>> prepared;
  std::vector<double> prepares;
  std::vector<double> commits;
  const auto began = Clock::now();
  const std::clock_t processor_began = std::clock();
  for (std::size_t index = 0; index < count; ++index) {
    const BlockRecords& block = blocks[index % blocks.size()];
    const auto due = Clock::now();
    prepared.emplace_back(*engine.Prepare({.transactions = &block.transactions,
                                           .outcomes = &block.outcomes,
                                           .events = &block.events,
                                           .write_sets = &block.write_sets}),
                          due);
    prepares.push_back(SecondsSince(due));
    while (prepared.size() >= (index + 1 == count ? 1 : depth)) {
      TF_CHECK(engine.Commit(prepared.front().first, certificate).ok());
      commits.push_back(SecondsSince(prepared.front().second));
      prepared.pop_front();
    }
  }
  const auto total = static_cast<double>(count);
  fmt::print("depth {}: {:.0f} tx/s, {:.2f} ms of processor a block\n", depth,
             total * static_cast<double>(blocks[0].transactions.size()) / SecondsSince(began),
             static_cast<double>(std::clock() - processor_began) * 1e3 / CLOCKS_PER_SEC / total);
  PrintTimes("  prepare", prepares);
  PrintTimes("  prepare to committed", commits);
}

void TimeOldReads(const Engine& engine, std::mt19937_64& random) {
  const std::shared_ptr<const Snapshot> newest = *engine.ReadAt(engine.committed()->header.version);
  const Header& header = newest->header();
  const auto any = [&] { return *engine.ReadAt(Version{1 + random() % Number(header.version)}); };
  const auto time = [](std::string_view name, const std::function<Status()>& read) {
    std::vector<double> seconds(200);
    for (double& taken : seconds) {
      const auto began = Clock::now();
      TF_CHECK(read().ok());
      taken = SecondsSince(began);
    }
    PrintTimes(name, seconds);
  };
  time("old transaction",
       [&] { return any()->RecordsOf(random() % newest->transaction_count()).status(); });
  time("old version", [&] { return any()->Records().status(); });
  time("old inclusion proof",
       [&] { return newest->ProveInclusion(random() % header.accumulator_size).status(); });
}

void Run(const std::string& directory, std::size_t transactions, std::size_t count,
         std::size_t threads) {
  std::mt19937_64 random;
  std::vector<BlockRecords> blocks(1 + 400'000 / transactions);
  for (BlockRecords& block : blocks) block = MakeTransfers(transactions, random);
  CompareCompressors(blocks);

  const std::unique_ptr<Disk> disk = NewRealDisk();
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  TF_CHECK(disk->List(directory).status().code() == Code::kNotFound);
  const EngineOptions options{
      .directory = directory,
      .threads = threads,
      .scrub_bytes_per_second = 0,
      .open_state = [](const StateOptions& state) { return std::make_unique<NullState>(state); }};
  std::unique_ptr<Engine> engine = *Engine::Open(options, *disk, *runtime);
  TF_CHECK(engine->Initialize(GenesisOf({})).ok());
  TimeCommits(*engine, blocks, count, 1);
  TimeCommits(*engine, blocks, count, 4);

  const std::vector<StoreStatistics> stores = engine->statistics().stores;
  for (const StoreStatistics& store : std::span(stores).first(5)) {
    fmt::print(
        "{:<14} {:6.1f} B a transfer\n", store.name,
        static_cast<double>(store.disk_bytes) / static_cast<double>(2 * count * transactions));
  }
  engine.reset();
  engine = *Engine::Open(options, *disk, *runtime);
  fmt::print("{}\n", engine->recovery_report().ToString());
  TimeOldReads(*engine, random);
  engine.reset();
  TF_CHECK(RemoveAll(*disk, directory).ok());
}

}  // namespace
}  // namespace tallyfold

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: {} NEW_DIRECTORY TRANSACTIONS_PER_BLOCK BLOCKS THREADS\n", argv[0]);
    return 2;
  }
  tallyfold::Run(argv[1], std::stoul(argv[2]), std::stoul(argv[3]), std::stoul(argv[4]));
}
