// `diff`: names the first version at which a data directory differs from a peer or another one.

#include <fmt/format.h>

#include "base/check.h"
#include "base/text.h"
#include "cli/common/target_options.h"
#include "cli/operator/difference.h"
#include "cli/operator/export_call.h"
#include "cli/program.h"
#include "engine/directory/visit.h"
#include "node/host/process.h"
#include "settlement/state_keys.h"
#include "sync/engine_source.h"

namespace tallyfold {
namespace {

struct DiffArguments {
  std::string directory;
  std::string other_directory;
  TargetArguments peer;
};

std::string ValueText(std::string_view key, const Value& value) {
  constexpr std::size_t kShownBytes = 24;
  if (!value) return "absent";
  if (key.starts_with(kAccountPrefix) || key.starts_with(kClientPrefix)) {
    if (const auto number = DecodeNumber(value); number.ok()) return std::to_string(**number);
  }
  return "0x" + ToHex(std::string_view(*value).substr(0, kShownBytes)) +
         (value->size() > kShownBytes ? fmt::format("... ({} bytes)", value->size()) : "");
}

Status Report(const Difference& difference) {
  PrintLine(fmt::format("first difference: version {}{}", Number(difference.version),
                        difference.is_oldest_shared ? ", the oldest that both sides hold" : ""));
  PrintLine(fmt::format("stores: {}", fmt::join(difference.stores, ", ")));
  if (difference.first_transaction) {
    PrintLine(fmt::format("first transaction: index {}", *difference.first_transaction));
  }
  for (const KeyDifference& key : difference.keys) {
    PrintLine(fmt::format("shard {:2}  {}: {} here, {} there", key.shard, Quote(key.key),
                          ValueText(key.key, key.here), ValueText(key.key, key.there)));
  }
  if (difference.keys.size() == kMaxListedKeys) PrintLine("more keys may differ");
  return Error(Code::kMismatch, "the two sides differ at version {}", Number(difference.version));
}

Status Compare(Engine& engine, Source& there) {
  EngineSource here("here", engine);
  TF_ASSIGN(const Comparison comparison, CompareLedgers(here, there));
  if (comparison.difference) return Report(*comparison.difference);
  const Version shared = std::min(comparison.newest_here, comparison.newest_there);
  PrintLine(fmt::format("the same up to version {} (newest: {} here, {} there)", Number(shared),
                        Number(comparison.newest_here), Number(comparison.newest_there)));
  if (comparison.newest_there == shared) return {};

  TF_ASSIGN(const auto snapshot, engine.ReadAt(shared));
  TF_ASSIGN(const std::optional<Difference> next,
            CompareNextBlock(*snapshot, there, engine.workers()));
  PrintLine(fmt::format("executing version {} here gives {} results", Number(Next(shared)),
                        next ? "other" : "the same"));
  return next ? Report(*next) : Status();
}

Status OpenAndCompare(const DiffArguments& arguments, Disk& disk) {
  const auto runtime = NewRealRuntime();
  const auto open = [&](const std::string& directory) {
    return Engine::OpenReadOnly({.directory = directory, .threads = DefaultThreads()}, disk,
                                *runtime);
  };
  TF_ASSIGN(const auto engine, open(arguments.directory));
  if (!arguments.peer.node.empty()) {
    TF_ASSIGN(const Target target, ResolveMember(arguments.peer));
    const Endpoint& peer = target.client.nodes[0];
    return Compare(*engine,
                   *NewRemoteSource(peer.name, NewExportCall(peer, target.client.identity)));
  }
  TF_ASSIGN(const auto other, open(arguments.other_directory));
  EngineSource there(arguments.other_directory, *other);
  return Compare(*engine, there);
}

Status Diff(const DiffArguments& arguments) {
  if (arguments.peer.node.empty() == arguments.other_directory.empty()) {
    return Error(Code::kInvalid,
                 "give either --other DIR, or --node NAME with --cluster or --config");
  }
  const auto disk = NewRealDisk();
  // Only damage is in doubt: the other errors may be the peer's.
  Status outcome;
  TF_TRY(LookBesideWriters(*disk, {arguments.directory, arguments.other_directory}, [&] {
    outcome = OpenAndCompare(arguments, *disk);
    return outcome.code() == Code::kCorrupt ? outcome : Status();
  }));
  return outcome;
}

}  // namespace

void AddDiffCommand(Command program) {
  auto arguments = std::make_shared<DiffArguments>();
  Command command = program.Subcommand("diff", "Find where a data directory and a peer part");
  command.Add("--data", arguments->directory, "This side's data directory").Named("DIR").Required();
  command.Add("--other", arguments->other_directory, "In place of a peer: another directory")
      .Named("DIR");
  AddTargetOptions(command, arguments->peer);
  command.Run([arguments] { return Diff(*arguments); });
}

}  // namespace tallyfold
