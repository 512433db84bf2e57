// `replay`: commits a file of blocks through the embedded engine, as a ledger of one validator.

#include <algorithm>
#include <deque>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "cli/common/input.h"
#include "cli/common/rules_options.h"
#include "cli/program.h"
#include "disk/batch_reader.h"
#include "node/host/console.h"
#include "node/host/process.h"
#include "protocol/certificate.h"
#include "protocol/window.h"
#include "replica/commit/pipeline.h"
#include "settlement/block_file.h"
#include "settlement/ledger_id.h"
#include "settlement/ledger_view.h"
#include "settlement/long_assets.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

struct ReplayOptions {
  std::string directory;
  std::string file;
  std::uint64_t memory_bytes = DefaultMemory();
  std::string ledger_id{kSharedLedgerId};
  RulesArguments rules;
};

// What the blocks under way may hold without asking the engine for room.
std::uint64_t WindowBytes(std::uint64_t memory_bytes) { return memory_bytes / 8; }

// Until it is committed, a block is held several times over, as records and as store frames, and
// each key keeps the bucket of the state that it replaced.
std::size_t HeldBytes(const Block& block) {
  const BlockCost cost = CostOf(block.transactions);
  return cost.memory_bytes + 1024 * cost.keys;
}

// Signs, commits and prints each block that it is given. One thread at a time may call it.
class Committer {
 public:
  Committer(Engine& engine, Runtime& runtime, const SigningKey& key, std::uint64_t window_bytes)
      : key_(key),
        window_bytes_(window_bytes),
        progressed_(runtime.NewCondition()),
        pipeline_(
            engine, runtime,
            {.on_synced = [this](const AppliedBlock& applied) { OnSynced(applied); },
             .on_committed = [this](const Committed& done) { OnCommitted(done.header.version); },
             .on_failed = [this](const Status& error) { OnFailed(error); }}) {}

  Status Push(BlockPointer block, std::uint64_t asset_cost_bytes) {
    const std::size_t bytes = HeldBytes(*block) + asset_cost_bytes;
    std::unique_lock lock(mutex_);
    progressed_->Wait(lock, [&] {
      return !error_.ok() || pending_.empty() ||
             (pending_.size() < kWindowVersions && pending_bytes_ + bytes <= window_bytes_);
    });
    TF_TRY(error_);
    pending_.push_back({.version = block->version, .bytes = bytes});
    pending_bytes_ += bytes;
    pipeline_.Push(std::move(block));
    // A block that far overfills the window gets the memory to itself, before the next is read.
    progressed_->Wait(lock, [this] { return !error_.ok() || pending_bytes_ <= 4 * window_bytes_; });
    return error_;
  }

  // Waits until every block that was pushed is durable and printed.
  Status Drain() {
    std::unique_lock lock(mutex_);
    progressed_->Wait(lock, [this] { return !error_.ok() || pending_.empty(); });
    return error_;
  }

 private:
  static constexpr Term kTerm{1};

  struct Pending {
    Version version{};
    std::size_t bytes = 0;
    std::string report;  // Known once the version has synced.
  };

  void OnSynced(const AppliedBlock& applied) {
    const Header& header = applied.header;
    std::size_t succeeded = 0;
    for (std::size_t i = 0; i < applied.outcomes.size(); ++i) {
      if (applied.outcomes[i].front() == static_cast<char>(Outcome::kOk)) ++succeeded;
    }
    const Json report{{"version", Number(header.version)},
                      {"state_root", ToHex(header.state_root)},
                      {"accumulator_root", ToHex(header.accumulator_root)},
                      {"transactions", applied.outcomes.size()},
                      {"failed", applied.outcomes.size() - succeeded}};
    {
      const std::lock_guard lock(mutex_);
      pending_[Number(header.version) - Number(pending_.front().version)].report =
          FormatJson(report);
    }
    const Vote vote{Genesis::Validator(0), key_.Sign(VoteMessage(header, kTerm))};
    pipeline_.Commit(CommittedOf({.header = header, .term = kTerm, .votes = {vote}}));
  }

  void OnCommitted(Version version) {
    const std::lock_guard lock(mutex_);
    for (; !pending_.empty() && pending_.front().version <= version; pending_.pop_front()) {
      PrintLine(pending_.front().report);
      pending_bytes_ -= pending_.front().bytes;
    }
    progressed_->NotifyAll();
  }

  void OnFailed(const Status& error) {
    const std::lock_guard lock(mutex_);
    error_ = error;
    progressed_->NotifyAll();
  }

  const SigningKey key_;
  const std::uint64_t window_bytes_;
  std::mutex mutex_;
  const std::unique_ptr<Condition> progressed_;
  std::deque<Pending> pending_;      // Guarded by mutex_.
  std::uint64_t pending_bytes_ = 0;  // Guarded by mutex_.
  Status error_;                     // Guarded by mutex_.
  Pipeline pipeline_;                // Last, so that its threads end before the rest goes.
};

// A ledger of one has no peers. Its genesis is all that it can add to what the stores hold.
class GenesisSource final : public RepairSource {
 public:
  explicit GenesisSource(const GenesisState& genesis) : genesis_(genesis) {}

  Result<VersionRecords> FetchRecords(Version version) override { return Lost(version); }

  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    if (header.version != Version{0}) return Lost(header.version);
    TF_CHECK(genesis_.prefix_length <= prefix.length);
    TF_ASSIGN(const EntryList all, genesis_.read(Prefix::Of(prefix.bits, genesis_.prefix_length)));
    EntryList entries;
    for (std::size_t i = 0; i < all.size(); ++i) {
      const Hash& key_hash = all.key_hashes[i];
      if (prefix.Contains(key_hash)) entries.Add(key_hash, all.keys[i], all.values[i]);
    }
    return entries;
  }

 private:
  static Status Lost(Version version) {
    return Error(Code::kCorrupt, "no store has what was lost of version {}", Number(version));
  }

  const GenesisState& genesis_;
};

// Damage that a read meets is repaired from the other stores, if they can.
template <typename Read>
std::invoke_result_t<Read> ReadRepairing(Engine& engine, RepairSource& source, const Read& read) {
  auto found = read();
  if (found.status().code() != Code::kCorrupt) return found;
  TF_TRY(engine.Repair(&source));
  return read();
}

Status CheckSameRules(Engine& engine, const Rules& given, RepairSource& source) {
  const auto read = [&]() -> Result<Rules> {
    TF_ASSIGN(const auto snapshot, engine.ReadAt(engine.committed()->header.version));
    return RulesAt(*snapshot);
  };
  TF_ASSIGN(const Rules stored, ReadRepairing(engine, source, read));
  if (stored == given) return {};
  return Error(Code::kMismatch, "its ledger was made with {}: give the same options again",
               stored.number == given.number ? "another --registrar"
                                             : fmt::format("--rules {}", stored.number));
}

// The blocks of a file, numbered and chained.
class FileBlocks {
 public:
  FileBlocks(std::istream& input, BlockLimit limit, const Rules& rules)
      : reader_(input, limit.most_keys()), limit_(limit), rules_(rules.number) {}

  // Null at the end of the file.
  Result<BlockPointer> Next() {
    TF_ASSIGN(std::optional<ByteList> transactions, reader_.Next());
    if (!transactions) return BlockPointer();
    TF_TRY(Admit(*transactions).During(fmt::format("line {}", line_number())));
    version_ = tallyfold::Next(version_);
    BlockPointer block = MakeBlock(version_, parent_, *std::move(transactions));
    parent_ = block->hash;
    return block;
  }

  Version version() const { return version_; }
  std::size_t line_number() const { return reader_.line_number(); }
  std::uint64_t asset_cost_bytes() const { return asset_cost_bytes_; }

 private:
  Status Admit(const ByteList& transactions) {
    TF_TRY(CheckUnderRules(transactions, rules_));
    for (std::size_t i = 0; i < transactions.size(); ++i) {
      if (!IsChange(transactions[i])) continue;
      return Error(Code::kInvalid,
                   "a replay has no validators to change. To execute a network's history again, "
                   "restore its backups");
    }
    asset_cost_bytes_ = long_assets_.CostOfNext(transactions);
    if (asset_cost_bytes_ > WindowBytes(limit_.least_memory_bytes())) {
      return Error(
          Code::kInvalid,
          "the long assets of the block's accounts need {}, over an eighth of --memory: split it",
          FormatSize(asset_cost_bytes_));
    }
    BlockCost cost = CostOf(transactions);
    cost.memory_bytes += asset_cost_bytes_;
    return limit_.Check(cost);
  }

  BlockFileReader reader_;
  const BlockLimit limit_;
  const std::uint64_t rules_;
  LongAssets long_assets_;
  std::uint64_t asset_cost_bytes_ = 0;
  Version version_{};
  Hash parent_;
};

struct FileBlock {
  Version version{};
  Hash hash;
  std::size_t line_number = 0;
};

// Each block's hash covers those before it, so if the last of a run is the stored one, all are.
Status CheckRun(std::span<const FileBlock> run, Engine& engine, RepairSource& source) {
  const FileBlock* differing = nullptr;
  for (; !run.empty(); run = run.first(run.size() - 1)) {
    const auto read = [&] { return engine.HeaderAt(run.back().version); };
    TF_ASSIGN(const Header header, ReadRepairing(engine, source, read));
    if (header.block == run.back().hash) break;
    differing = &run.back();
  }
  if (differing == nullptr) return {};
  return Error(Code::kMismatch, "line {}: the block differs from the committed version {}",
               differing->line_number, Number(differing->version));
}

// Reads as many blocks as the engine has, and checks that they are the same.
Status CheckStored(FileBlocks& blocks, Engine& engine, RepairSource& source) {
  constexpr std::size_t kRunBlocks = 256;
  const Version stored = engine.committed()->header.version;
  std::vector<FileBlock> run;
  while (true) {
    const Result<BlockPointer> block = blocks.version() < stored ? blocks.Next() : BlockPointer();
    const bool ended = !block.ok() || *block == nullptr;
    if (!ended && blocks.version() >= engine.floor()) {
      run.push_back({blocks.version(), (*block)->hash, blocks.line_number()});
    }
    if (ended || run.size() == kRunBlocks) {
      TF_TRY(CheckRun(run, engine, source));
      run.clear();
    }
    if (ended) return block.status();
  }
}

Status PushRest(FileBlocks& blocks, Committer& committer) {
  while (true) {
    TF_ASSIGN(BlockPointer block, blocks.Next());
    if (block == nullptr) return {};
    TF_TRY(committer.Push(std::move(block), blocks.asset_cost_bytes()));
  }
}

// A lost shard is rebuilt from the genesis and the write sets. If records are lost too, nothing can
// be, and the directory is left as it was.
Result<std::unique_ptr<Engine>> OpenEngine(EngineOptions options, Disk& disk, Runtime& runtime,
                                           RepairSource& source) {
  Result<std::unique_ptr<Engine>> opened = Engine::Open(options, disk, runtime);
  if (opened.status().code() != Code::kCorrupt) return opened;
  const auto lost_records = [](const StoreRecovery& store) {
    return !store.damage.empty() &&
           (store.name == "transactions" || store.name == "events" || store.name == "write_sets");
  };
  const Result<Inspection> found = InspectDirectory(options, disk, runtime);
  if (!found.ok() || std::ranges::any_of(found->recovery.stores, lost_records)) return opened;
  options.await_repair = true;
  TF_ASSIGN(std::unique_ptr<Engine> engine, Engine::Open(options, disk, runtime));
  TF_TRY(engine->Repair(&source));
  return engine;
}

Status Replay(const ReplayOptions& options, const ProgramContext& context) {
  TF_TRY(CheckName("ledger", options.ledger_id));
  TF_ASSIGN(const Rules rules, options.rules.Parse());
  TF_ASSIGN(const std::unique_ptr<std::istream> input, OpenInput(options.file));
  TF_ASSIGN(const std::uint64_t engine_bytes, EngineMemory(options.memory_bytes));
  TF_TRY(CheckControlGroup(options.memory_bytes));
  // The key is the same everywhere, so that one file gives the same accumulator in any directory.
  const SigningKey key = SigningKey::Insecure("replay");
  const Genesis genesis{.ledger_id = options.ledger_id, .validators = {key.public_key()}};

  const auto runtime = NewRealRuntime(NewLogSink(Severity::kWarning));
  const auto disk = NewRealDisk(NewLogSink(Severity::kWarning));
  LogHowReadsAreBatched(*runtime);
  TF_ASSIGN(const GenesisState opening, MakeGenesisState(genesis.ledger_id, {.rules = rules}));
  GenesisSource source(opening);
  TF_ASSIGN(const auto engine, OpenEngine({.directory = options.directory,
                                           .ledger = genesis.LedgerHash(),
                                           .validators = genesis.ValidatorsHash(),
                                           .memory_bytes = engine_bytes,
                                           .threads = DefaultThreads(options.memory_bytes),
                                           .open_state = context.open_state},
                                          *disk, *runtime, source));
  if (engine->phase() == Phase::kRestoring) {
    return Error(Code::kNotReady, "{} holds an unfinished restore", options.directory);
  }
  if (engine->phase() == Phase::kEmpty) TF_TRY(engine->Initialize(opening).status());

  TF_TRY(CheckSameRules(*engine, rules, source).During(options.directory));

  FileBlocks blocks(*input, BlockLimit(options.memory_bytes), rules);
  TF_TRY(CheckStored(blocks, *engine, source).During(options.file));
  Committer committer(*engine, *runtime, key, WindowBytes(options.memory_bytes));
  const Status pushed = PushRest(blocks, committer);
  TF_TRY(committer.Drain());
  return pushed.During(options.file);
}

}  // namespace

void AddReplayCommand(Command program, const ProgramContext& context) {
  auto options = std::make_shared<ReplayOptions>();
  Command command = program.Subcommand("replay", "Commit a file of blocks, with no cluster");
  command.Add("--data", options->directory, "The ledger, made if needed").Named("DIR").Required();
  command.AddSize("--memory", options->memory_bytes, "The bound on the whole process");
  command.Add("--ledger", options->ledger_id, "The id that the file is signed for").Named("ID");
  AddRulesOptions(command, options->rules);
  command.Add("FILE", options->file, "JSON Lines, one block a line; - is standard input")
      .Required();
  command.Run([options, &context] { return Replay(*options, context); });
}

}  // namespace tallyfold
