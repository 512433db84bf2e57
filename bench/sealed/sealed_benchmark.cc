// What sealed files cost, on transfers between accounts with names of 64 digits, run by the real
// executor. Shard roots are stand-ins, which change when the true ones would. Files are in memory,
// and times are one thread's processor time.
//
// Usage: sealed_benchmark zipf|uniform ACCOUNTS TRANSFERS_PER_BLOCK BLOCKS RANGES
//                         [RECORDS_PIECE_BYTES TABLE_PIECE_BYTES]

#include <ctime>
#include <map>

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "sealed/merging.h"
#include "sealed/sealing.h"
#include "sealed/stack.h"
#include "settlement/execution.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"
#include "settlement/workload.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kClients = 256;
constexpr std::size_t kReads = 2000;

void Must(const Status& status) {
  if (!status.ok()) CheckFailed(__FILE__, __LINE__, status.ToString());
}

template <typename Body>
double Microseconds(Body body) {
  const std::clock_t began = std::clock();
  body();
  return 1e6 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

class Ledger {
 public:
  Ledger(Runtime& runtime, Skew skew, std::uint64_t accounts)
      : workers_(runtime, "bench", 1), picker_(accounts, skew) {
    for (Subtree& root : tip_.shard_roots) root = Subtree::Inner(RandomHash());
    tip_.header = {.state_root = JoinLevel(tip_.shard_roots).hash,
                   .accumulator_root = tip_.frontier.Root()};
  }

  const Boundary& tip() const { return tip_; }
  Hash PickKey() { return KeyOf(picker_.Pick(random_)); }
  Hash KeyOfRank(std::uint64_t rank) const { return KeyOf(picker_.ItemOfRank(rank)); }

  BlockRecords Execute(std::size_t transfers) {
    ByteList transactions;
    for (std::size_t i = 0; i < transfers; ++i, ++sent_) {
      const auto [payer, payee] = picker_.PickPair(random_);
      const std::string from = opening_.generated_names(payer);
      const std::string to = opening_.generated_names(payee);
      const std::string client = fmt::format("gate{:03}", sent_ % kClients);
      transactions.Add(EncodeTransaction(
          {Transfer{from, to, 1 + random_() % 100}, Sender{client, 1 + sent_ / kClients}}));
    }
    const BlockPointer block = MakeBlock(tip_.version(), tip_.header.block, transactions);
    const BlockPlan plan = *PlanBlock(block, tip_.header, workers_);
    std::vector<Value> values;
    values.reserve(plan.read_slots.size());
    for (const Slot slot : plan.read_slots) values.push_back(Get(plan, slot));
    const Execution execution = *ExecuteBlock(plan, values, workers_);
    VersionEnd end{block->hash, tip_.shard_roots};
    for (const Update& update : execution.updates) {
      state_[update.key_hash] = *update.value;
      end.shard_roots[ShardOf(update.key_hash)].hash = RandomHash();
    }
    TF_CHECK(execution.outcomes.bytes() == std::string(transfers, '\0'));
    Slice slice{
        .records = {transactions, execution.outcomes, execution.events, execution.write_sets},
        .end = end};
    tip_.Pass(slice);
    return std::move(slice.records);
  }

 private:
  Hash KeyOf(std::uint64_t account) const {
    return Sha256(AccountKey(opening_.generated_names(account)));
  }
  Hash RandomHash() { return Sha256(std::to_string(random_())); }

  Value Get(const BlockPlan& plan, Slot slot) const {
    const auto found = state_.find(plan.key_hashes[slot]);
    if (found != state_.end()) return found->second;
    if (!plan.keys[slot].starts_with(kAccountPrefix)) return std::nullopt;
    const std::string_view name = plan.keys[slot].substr(kAccountPrefix.size());
    return EncodeNumber(opening_.GeneratedBalance(*opening_.generated_names.IndexOf(name)));
  }

  WorkerPool workers_;
  const KeyPicker picker_;
  const OpeningState opening_{.generated_names = {.digits = 64}};
  std::mt19937_64 random_{1};
  std::map<Hash, std::string> state_;
  std::uint64_t sent_ = 0;
  Boundary tip_;
};

using Tables = std::vector<std::shared_ptr<const Table>>;

std::shared_ptr<const Table> OpenTable(const Workshop& workshop, const ListedFile& file) {
  return std::make_shared<Table>(
      *Table::Open(workshop.disk, workshop.AddressOf(file), workshop.compressor));
}

// Each write must be in the transaction that the table names.
void TimeStatement(const Hash& key, std::uint64_t rank, const Records& records,
                   std::span<const Stack> stacks) {
  RecordsCursor cursor(records);
  std::size_t count = 0;
  const auto check = [&](const Entry& entry) {
    if (!records.description().Holds(entry.position.version)) return false;
    std::string write;
    AppendWrite(write, entry.key, entry.value);
    const auto stored = cursor.Transaction(entry.position.version, entry.position.index);
    TF_CHECK(stored->write_set.find(write) != std::string::npos);
    ++count;
    return true;
  };
  const Position end = Position::EndOf(key, records.description().last);
  const double all = Microseconds([&] { Must(stacks[ShardOf(key)].Writes(end, check)); });
  if (count == 0) return;
  fmt::print("{:<28} {:8.1f} us an entry\n", fmt::format("a statement of rank {}", rank),
             all / count);
}

void TimeReads(Ledger& ledger, const Records& records, std::span<const Stack> stacks,
               std::size_t per_block) {
  std::mt19937_64 random(2);
  const Description& range = records.description();
  const auto any_version = [&] {
    return Version{Number(range.first) + random() % (Number(range.last) + 1 - Number(range.first))};
  };
  const auto time = [](std::string_view name, auto read) {
    const double all = Microseconds([&] {
      for (std::size_t i = 0; i < kReads; ++i) Must(read());
    });
    fmt::print("{:<28} {:8.1f} us\n", name, all / kReads);
  };
  time("a value in a merged table", [&] {
    const Hash key = ledger.PickKey();
    return stacks[ShardOf(key)].Find(key, any_version()).status();
  });
  time("a header", [&] { return RecordsCursor(records).Summarise(any_version()).status(); });
  if (per_block == 0) return;
  time("a transaction", [&] {
    return RecordsCursor(records).Transaction(any_version(), random() % per_block).status();
  });
  time("an accumulator node", [&] {
    const std::uint64_t leaf = (Number(any_version()) - 1) * (1 + per_block);
    return RecordsCursor(records).Node({.index = leaf}).status();
  });
  for (const std::uint64_t rank : {0, 100}) {
    TimeStatement(ledger.KeyOfRank(rank), rank, records, stacks);
  }
}

void Run(std::span<char*> arguments) {
  const auto number = [&](std::size_t i) { return std::stoull(arguments[i]); };
  const std::size_t per_block = number(3);
  const std::size_t blocks_per_range = number(4) / number(5);
  const auto runtime = NewRealRuntime();
  const auto disk = NewMemoryDisk();
  Compressor compressor;
  Workshop workshop{*disk, *runtime, compressor, "/sealed"};
  workshop.table_folders.fill("/sealed");
  Must(CreateDirectories(*disk, "/sealed"));
  if (arguments.size() == 8) {
    workshop.records_piece_bytes = number(6);
    workshop.table_piece_bytes = number(7);
  }
  Ledger ledger(*runtime, arguments[1][0] == 'u' ? Skew::kUniform : Skew::kZipf, number(2));

  Catalog catalog;
  double add_us = 0;
  double finish_us = 0;
  for (std::size_t range = 0; range < number(5); ++range) {
    RangeSealer sealer = *RangeSealer::Begin(workshop, ledger.tip());
    for (std::size_t block = 0; block < blocks_per_range; ++block) {
      const BlockRecords records = ledger.Execute(per_block);
      const Boundary& tip = ledger.tip();
      add_us += Microseconds([&] { Must(sealer.Add(tip.header, tip.shard_roots, records)); });
    }
    finish_us += Microseconds([&] { catalog = *catalog.With({.added = *sealer.Finish()}); });
  }

  std::map<Kind, double> bytes;
  for (const ListedFile& file : catalog.listed()) bytes[file.description.kind] += file.file_bytes;
  double merged_bytes = 0;
  double merge_us = 0;
  std::vector<Stack> stacks;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    Tables tables;
    std::vector<const Table*> inputs;
    for (const ListedFile& file : catalog.Series(Kind::kTable, shard)) {
      inputs.push_back(tables.emplace_back(OpenTable(workshop, file)).get());
    }
    ListedFile merged;
    merge_us += Microseconds([&] { merged = *Merge(workshop, inputs); });
    merged_bytes += merged.file_bytes;
    stacks.push_back(*Stack::Of({OpenTable(workshop, merged)}));
  }

  const double merge_records_us =
      Microseconds([&] { Must(MergeListed(workshop, catalog.Series(Kind::kRecords)).status()); });

  const auto versions = static_cast<double>(Number(ledger.tip().header.version));
  const auto print = [&](std::string_view name, double amount, std::string_view unit) {
    fmt::print("{:<28} {:8.2f} {} a transfer {:10.1f} a version\n", name,
               per_block == 0 ? 0 : amount / versions / per_block, unit, amount / versions);
  };
  print("records", bytes[Kind::kRecords], "B ");
  print("tables", bytes[Kind::kTable], "B ");
  print("merged tables", merged_bytes, "B ");
  print("hash and write records", add_us, "us");
  print("write tables, and prove all", finish_us, "us");
  print("merge tables, and prove", merge_us, "us");
  print("merge records, and prove", merge_records_us, "us");
  const Address newest = workshop.AddressOf(catalog.Series(Kind::kRecords).back());
  TimeReads(ledger, *Records::Open(*disk, newest, compressor), stacks, per_block);
}

}  // namespace
}  // namespace tallyfold::sealed

int main(int count, char** arguments) {
  if (count != 6 && count != 8) {
    fmt::print(stderr, "The head of sealed_benchmark.cc gives the usage.\n");
    return 2;
  }
  tallyfold::sealed::Run({arguments, static_cast<std::size_t>(count)});
}
