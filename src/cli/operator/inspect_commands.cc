// `inspect` and `verify`, which read a data directory and never write to it.

#include "base/check.h"
#include "base/text.h"
#include "cli/program.h"
#include "engine/history/opening_proof.h"
#include "node/host/console.h"
#include "node/host/process.h"
#include "protocol/handover_store.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

struct DirectoryOptions {
  std::string directory;
  std::uint64_t memory_bytes = DefaultMemory();
  bool json = false;
};

Result<EngineOptions> ToEngineOptions(const DirectoryOptions& options,
                                      const ProgramContext& context) {
  TF_ASSIGN(const std::uint64_t engine_bytes, EngineMemory(options.memory_bytes));
  return EngineOptions{.directory = options.directory,
                       .memory_bytes = engine_bytes,
                       .threads = DefaultThreads(options.memory_bytes),
                       .open_state = context.open_state};
}

Json ToJson(CommitPoint version) { return version ? Json(Number(*version)) : Json(nullptr); }

Json ToJson(const std::vector<VersionSpan>& spans) {
  Json list = Json::array();
  for (const auto& [first, last] : spans)
    list.push_back({{"first", Number(first)}, {"last", Number(last)}});
  return list;
}

Json ToJson(const Inspection& inspection) {
  Json stores = Json::array();
  for (const StoreRecovery& store : inspection.recovery.stores) {
    stores.push_back({{"name", store.name},
                      {"version", ToJson(store.version)},
                      {"uncommitted_bytes", store.cut_bytes}});
    if (!store.damage.empty()) stores.back()["damage"] = store.damage;
  }
  const std::optional<Committed>& committed = inspection.committed;
  return {{"version", committed ? Json(Number(committed->header.version)) : Json(nullptr)},
          {"state_root", committed ? Json(ToHex(committed->header.state_root)) : Json(nullptr)},
          {"phase", PhaseName(inspection.recovery.phase)},
          {"floor", ToJson(inspection.floor)},
          {"held", ToJson(inspection.held)},
          {"set_aside", ToJson(inspection.set_aside)},
          {"stores", stores}};
}

std::string SpansText(std::span<const VersionSpan> spans) {
  std::string text;
  for (const auto& [first, last] : spans)
    text +=
        fmt::format("{} {} to {}", text.empty() ? "versions" : " and", Number(first), Number(last));
  return text;
}

void PrintTable(const Inspection& inspection) {
  if (const std::optional<Committed>& committed = inspection.committed) {
    PrintLine(fmt::format("commit point  {}", Number(committed->header.version)));
    PrintLine(fmt::format("state root    {}", ToHex(committed->header.state_root)));
    PrintLine(fmt::format("history from  {}", ToJson(inspection.floor).dump()));
    if (inspection.held.size() > 1) PrintLine("holds         " + SpansText(inspection.held));
  }
  if (!inspection.set_aside.empty()) PrintLine("set aside     " + SpansText(inspection.set_aside));
  PrintLine(fmt::format("phase         {}\n", PhaseName(inspection.recovery.phase)));
  PrintLine(fmt::format("{:<14}{:>10}  {}", "store", "version", "recovery would"));
  for (const StoreRecovery& store : inspection.recovery.stores) {
    std::string action = store.cut_bytes > 0 ? "cut " + FormatSize(store.cut_bytes) : "keep it";
    if (!store.damage.empty()) action = "need to repair it: " + store.damage;
    PrintLine(fmt::format("{:<14}{:>10}  {}", store.name,
                          store.version ? std::to_string(Number(*store.version)) : "none", action));
  }
}

Status Inspect(const DirectoryOptions& options, const ProgramContext& context) {
  TF_ASSIGN(const EngineOptions engine, ToEngineOptions(options, context));
  TF_ASSIGN(const Inspection inspection,
            InspectDirectory(engine, *NewRealDisk(), *NewRealRuntime()));
  if (options.json) {
    PrintJson(ToJson(inspection));
  } else {
    PrintTable(inspection);
  }
  return {};
}

Status VerifyHandovers(const std::string& directory, const Header& newest) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  TF_ASSIGN(const std::optional<Identity> identity, ReadIdentity(directory, *disk));
  if (!identity) return {};
  TF_ASSIGN(const StoredHandovers stored, ReadStoredHandovers(*disk, directory, *identity));
  if (stored.damage.ok() && LeadTo(identity->validators, stored.encoded, newest)) return {};
  return Error(Code::kCorrupt,
               "a file of handovers is missing or damaged. The rest is whole, and the next start "
               "mends it from the other copy or from a peer");
}

Status Verify(const DirectoryOptions& options, const ProgramContext& context) {
  TF_ASSIGN(const EngineOptions engine, ToEngineOptions(options, context));
  TF_ASSIGN(
      const Verification verified,
      VerifyDirectory(engine, *NewRealDisk(NewLogSink(Severity::kWarning)), *NewRealRuntime()));
  if (verified.marker_copy_lost) {
    return Error(Code::kCorrupt,
                 "one copy of the overall marker is torn or damaged. The rest is whole, and the "
                 "next start mends it");
  }
  if (verified.floor > Version{0} && OpeningProofIsDamaged(*NewRealDisk(), options.directory)) {
    return Error(Code::kCorrupt,
                 "the file {} is damaged. The rest is whole, and the next start fetches it from a "
                 "peer. If none has it, delete it: only backups use it, to prove the opening state",
                 kOpeningProofName);
  }
  if (verified.damaged_sealed_files > 0) {
    return Error(Code::kCorrupt,
                 "{} of the sealed files are missing or damaged. Every version can still be "
                 "read, and a running node mends them",
                 verified.damaged_sealed_files);
  }
  if (!verified.committed) {
    TF_ASSIGN(const auto identity, ReadIdentity(options.directory, *NewRealDisk()));
    if (!identity) {
      return Error(Code::kNotFound, "{} holds no ledger: is its volume mounted?",
                   options.directory);
    }
    PrintLine("whole: nothing is committed yet");
    return {};
  }
  const Header& header = verified.committed->header;
  TF_TRY(VerifyHandovers(options.directory, header));
  PrintLine(fmt::format("whole: {}, {} transactions, state root {}", SpansText(verified.held),
                        verified.transactions, ToHex(header.state_root)));
  return {};
}

}  // namespace

void AddInspectCommands(Command program, const ProgramContext& context) {
  auto options = std::make_shared<DirectoryOptions>();
  const auto add = [&](const std::string& name, const std::string& description) {
    Command command = program.Subcommand(name, description);
    command.Add("--data", options->directory, "The data directory").Named("DIR").Required();
    command.AddSize("--memory", options->memory_bytes, "The bound on the whole process");
    return command;
  };
  Command inspect = add("inspect", "Show what recovery would leave, changing nothing");
  inspect.AddFlag("--json", options->json, "Print JSON");
  inspect.Run([options, &context] { return Inspect(*options, context); });
  add("verify", "Check every committed byte and recompute the roots").Run([options, &context] {
    return Verify(*options, context);
  });
}

}  // namespace tallyfold
