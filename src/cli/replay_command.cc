// `replay`: commits a file of blocks through the embedded engine, as a ledger of one validator.

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "base/text.h"
#include "cli/console.h"
#include "cli/process.h"
#include "cli/program.h"
#include "replica/certificate.h"
#include "replica/pipeline.h"
#include "settlement/block_file.h"
#include "settlement/opening_state.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

struct ReplayOptions {
  std::string directory;
  std::string file;
  std::uint64_t memory_bytes = std::uint64_t{1} << 30;
};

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

  Status Push(BlockPointer block) {
    const std::size_t bytes = block->transactions.bytes().size();
    std::unique_lock lock(mutex_);
    progressed_->Wait(lock, [&] {
      return !error_.ok() || pending_.empty() ||
             (pending_.size() < kWindowVersions && pending_bytes_ + bytes <= window_bytes_);
    });
    TF_TRY(error_);
    pending_.push_back({.version = block->version, .bytes = bytes});
    pending_bytes_ += bytes;
    pipeline_.Push(std::move(block));
    return {};
  }

  // Waits until every block that was pushed is durable and printed.
  Status Drain() {
    std::unique_lock lock(mutex_);
    progressed_->Wait(lock, [this] { return !error_.ok() || pending_.empty(); });
    return error_;
  }

 private:
  static constexpr std::size_t kWindowVersions = 64;
  static constexpr Term kTerm{1};

  struct Pending {
    Version version{};
    std::size_t bytes = 0;
    std::string report;  // Known once the version has synced.
  };

  void OnSynced(const AppliedBlock& applied) {
    const Header& header = applied.header;
    const auto succeeded =
        std::ranges::count(applied.outcomes.bytes(), static_cast<char>(Outcome::kOk));
    const Json report{{"version", Number(header.version)},
                      {"state_root", ToHex(header.state_root)},
                      {"accumulator_root", ToHex(header.accumulator_root)},
                      {"transactions", applied.outcomes.size()},
                      {"failed", applied.outcomes.size() - succeeded}};
    {
      const std::lock_guard lock(mutex_);
      pending_[Number(header.version) - Number(pending_.front().version)].report = report.dump();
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

// Checks the file's blocks against those that the engine has, and pushes the rest.
Status PushFile(std::istream& input, const Engine& engine, Committer& committer) {
  const Version stored = engine.committed()->header.version;
  BlockFileReader reader(input);
  Hash parent;
  for (Version version{1};; version = Next(version)) {
    TF_ASSIGN(std::optional<ByteList> transactions, reader.Next());
    if (!transactions) return {};
    BlockPointer block = MakeBlock(version, parent, *std::move(transactions));
    parent = block->hash;
    if (version > stored) {
      TF_TRY(committer.Push(std::move(block)));
      continue;
    }
    // Each block's hash covers those before it, so the check at the floor covers pruned ones.
    if (version < engine.floor()) continue;
    TF_ASSIGN(const Header header, engine.HeaderAt(version));
    if (header.block != block->hash) {
      return Error(Code::kMismatch, "line {}: the block differs from the committed version {}",
                   reader.line_number(), Number(version));
    }
  }
}

Status Replay(const ReplayOptions& options, const ProgramContext& context) {
  TF_ASSIGN(const std::unique_ptr<std::istream> input, OpenInput(options.file));
  TF_ASSIGN(const std::uint64_t engine_bytes, EngineMemory(options.memory_bytes));
  // The key is the same everywhere, so that one file gives the same accumulator in any directory.
  const SigningKey key = SigningKey::Insecure("replay");
  const Genesis genesis{.ledger_id = std::string(kDefaultLedgerId),
                        .validators = {key.public_key()}};

  const auto runtime = NewRealRuntime(NewLogSink(Severity::kWarning));
  const auto disk = NewRealDisk();
  TF_ASSIGN(const auto engine, Engine::Open({.directory = options.directory,
                                             .ledger = genesis.LedgerHash(),
                                             .validators = genesis.ValidatorsHash(),
                                             .memory_bytes = engine_bytes,
                                             .threads = DefaultThreads(),
                                             .open_state = context.open_state},
                                            *disk, *runtime));
  if (engine->phase() == Phase::kRestoring) {
    return Error(Code::kNotReady, "{} holds an unfinished restore", options.directory);
  }
  if (engine->phase() == Phase::kEmpty) {
    TF_ASSIGN(const GenesisState state, MakeGenesisState(genesis.ledger_id, {}));
    TF_TRY(engine->Initialize(state).status());
  }

  // A block in flight is held several times over: as transactions, write sets and store frames.
  Committer committer(*engine, *runtime, key, options.memory_bytes / 128);
  const Status pushed = PushFile(*input, *engine, committer);
  TF_TRY(committer.Drain());
  return pushed.During(options.file);
}

}  // namespace

void AddReplayCommand(Command program, const ProgramContext& context) {
  auto options = std::make_shared<ReplayOptions>();
  Command command = program.Subcommand("replay", "Commit a file of blocks, with no cluster");
  command.Add("--data", options->directory, "The ledger, made if needed").Named("DIR").Required();
  command.AddSize("--memory", options->memory_bytes, "The bound on the whole process");
  command.Add("FILE", options->file, "JSON Lines, one block a line; - is standard input")
      .Required();
  command.Run([options, &context] { return Replay(*options, context); });
}

}  // namespace tallyfold
