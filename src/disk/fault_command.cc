#include "disk/fault_command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

constexpr std::string_view kHelp = R"(Faults that strike later operations:
  fail        return an error         [error=io|full|shortage] [effect=none|partial|full]
  power-cut   lose unsynced writes and exit; at once if no setting is given
  kill        exit and keep them; at once if no setting is given
  slow        delay=DURATION          every operation, unless times= is given
  hold        wait for release        every operation, unless times= is given
  flip        store or read one wrong bit
  lose        drop a write, and report success
  misdirect   write at another offset, and report success
Each takes:
  store=NAME or path=TEXT             default: every file
  op=LIST                             of read, write, sync, truncate, create, remove, rename,
                                      sync-directory, changes, all; default: changes
  after=N  times=N|forever  chance=P  default: the next matching operation, once
Other commands:
  corrupt [store=NAME|path=TEXT]      flip one stored bit now
  bad-sector [store=NAME|path=TEXT]   make one stored sector unreadable until it is written
                                      [offset=N] picks that of byte N, in every file that matches
  full                                allow no more bytes or files than are in use
  quota [bytes=SIZE] [inodes=N]       with neither, lift the quota
  release                             let held operations go on
  clear                               remove every fault and the quota
  status                              count the operations and faults so far
)";

enum class Verb : std::uint8_t {
  kInject,
  kCorrupt,
  kBadSector,
  kFull,
  kQuota,
  kRelease,
  kClear,
  kStatus
};

struct Command {
  Verb verb = Verb::kInject;
  Fault fault;
  Quota quota;
  std::optional<std::uint64_t> offset;
  bool has_settings = false;
};

template <typename T>
Result<T> Choose(std::string_view word,
                 std::initializer_list<std::pair<std::string_view, T>> choices) {
  std::string names;
  for (const auto& [name, value] : choices) {
    if (name == word) return value;
    names += fmt::format("{}{}", names.empty() ? "" : ", ", name);
  }
  return Error(Code::kInvalid, "{} is not one of {}", Quote(word), names);
}

Result<std::uint64_t> ParseCount(const std::string& text) {
  std::uint64_t count = 0;
  if (absl::SimpleAtoi(text, &count)) return count;
  return Error(Code::kInvalid, "{} is not a whole number", Quote(text));
}

Result<Operations> ParseOperations(const std::string& list) {
  Operations all{};
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(list, ','))) {
    TF_ASSIGN(const Operations one,
              Choose<Operations>(name, {{"read", Operations::kRead},
                                        {"write", Operations::kWrite},
                                        {"sync", Operations::kSync},
                                        {"truncate", Operations::kTruncate},
                                        {"create", Operations::kCreate},
                                        {"remove", Operations::kRemove},
                                        {"rename", Operations::kRename},
                                        {"sync-directory", Operations::kSyncDirectory},
                                        {"changes", Operations::kChanges},
                                        {"all", Operations::kAll}}));
    all = all | one;
  }
  return all;
}

template <typename Target, typename T>
Status Store(Target& target, const Result<T>& parsed) {
  if (parsed.ok()) target = *parsed;
  return parsed.status();
}

Status ParseSetting(const std::string& key, const std::string& value, Command& command) {
  using Effect = Fault::Effect;
  Fault& fault = command.fault;
  if (command.verb == Verb::kQuota) {
    if (key == "bytes") return Store(command.quota.bytes, ParseSize(value));
    if (key == "inodes") return Store(command.quota.inodes, ParseCount(value));
  }
  if ((command.verb == Verb::kInject || command.verb == Verb::kCorrupt ||
       command.verb == Verb::kBadSector) &&
      (key == "store" || key == "path")) {
    fault.path = key == "store" ? "/" + value + "/" : value;
    return {};
  }
  if (command.verb == Verb::kBadSector && key == "offset") {
    return Store(command.offset, ParseCount(value));
  }
  if (command.verb == Verb::kInject) {
    if (key == "op") return Store(fault.operations, ParseOperations(value));
    if (key == "after") return Store(fault.after, ParseCount(value));
    if (key == "times") {
      return Store(fault.times, value == "forever" ? Fault::kForever : ParseCount(value));
    }
    if (key == "delay" && fault.kind == Fault::Kind::kSlow) {
      return Store(fault.delay, ParseDuration(value));
    }
    if (key == "error" && fault.kind == Fault::Kind::kFail) {
      return Store(fault.error, Choose<Code>(value, {{"io", Code::kIo},
                                                     {"full", Code::kDiskFull},
                                                     {"shortage", Code::kOverloaded}}));
    }
    if (key == "effect") {
      return Store(fault.effect, Choose<Effect>(value, {{"none", Effect::kNone},
                                                        {"partial", Effect::kPartial},
                                                        {"full", Effect::kFull}}));
    }
    if (key == "chance") {
      const bool valid =
          absl::SimpleAtod(value, &fault.chance) && fault.chance >= 0 && fault.chance <= 1;
      return valid ? Status() : Error(Code::kInvalid, "{} is not from 0 to 1", Quote(value));
    }
  }
  return Error(Code::kInvalid, "this command has no such setting");
}

Result<Command> Parse(std::string_view text) {
  using Kind = Fault::Kind;
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  TF_ASSIGN(Command command,
            Choose<Command>(words.empty() ? "" : words.front(),
                            {{"fail", {.fault = {.kind = Kind::kFail}}},
                             {"power-cut", {.fault = {.kind = Kind::kPowerCut}}},
                             {"kill", {.fault = {.kind = Kind::kKill}}},
                             {"slow", {.fault = {.kind = Kind::kSlow, .times = Fault::kForever}}},
                             {"hold", {.fault = {.kind = Kind::kHold, .times = Fault::kForever}}},
                             {"flip", {.fault = {.kind = Kind::kFlipBit}}},
                             {"lose", {.fault = {.kind = Kind::kLoseWrite}}},
                             {"misdirect", {.fault = {.kind = Kind::kMisdirectWrite}}},
                             {"corrupt", {.verb = Verb::kCorrupt}},
                             {"bad-sector", {.verb = Verb::kBadSector}},
                             {"full", {.verb = Verb::kFull}},
                             {"quota", {.verb = Verb::kQuota}},
                             {"release", {.verb = Verb::kRelease}},
                             {"clear", {.verb = Verb::kClear}},
                             {"status", {.verb = Verb::kStatus}}}));
  for (const std::string& word : std::span(words).subspan(1)) {
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos || equals + 1 == word.size()) {
      return Error(Code::kInvalid, "{} is not a setting such as store=events", Quote(word));
    }
    TF_TRY(
        ParseSetting(word.substr(0, equals), word.substr(equals + 1), command).During(Quote(word)));
    command.has_settings = true;
  }
  if (command.fault.kind == Kind::kSlow && command.fault.delay <= Duration{}) {
    return Error(Code::kInvalid, "slow needs a delay, such as delay=50ms");
  }
  return command;
}

std::string Inject(FaultDisk& disk, const Command& command) {
  if (!command.has_settings && command.fault.kind == Fault::Kind::kPowerCut) {
    disk.CutPower();
    return "power cut";
  }
  if (!command.has_settings && command.fault.kind == Fault::Kind::kKill) {
    disk.Kill();
    return "killed";
  }
  disk.Inject(command.fault);
  return "fault set";
}

}  // namespace

std::string_view FaultCommandHelp() { return kHelp; }

Status CheckFaultCommand(std::string_view text) { return Parse(text).status(); }

Result<std::string> RunFaultCommand(FaultDisk& disk, std::string_view text) {
  TF_ASSIGN(Command command, Parse(text));
  switch (command.verb) {
    case Verb::kInject:
      return Inject(disk, command);
    case Verb::kCorrupt:
      return disk.FlipStoredBit(command.fault.path);
    case Verb::kBadSector:
      if (!command.offset) return disk.SpoilStoredSector(command.fault.path);
      disk.Inject(BadSector(command.fault.path, *command.offset));
      return "fault set";
    case Verb::kFull: {
      TF_ASSIGN(command.quota, disk.Usage());
      TF_TRY(disk.SetQuota(command.quota));
      return "disk full at " + FormatSize(*command.quota.bytes);
    }
    case Verb::kQuota:
      TF_TRY(disk.SetQuota(command.quota));
      return command.has_settings ? "quota set" : "quota lifted";
    case Verb::kRelease:
      disk.Release();
      return "released";
    case Verb::kClear:
      disk.ClearFaults();
      TF_TRY(disk.SetQuota({}));
      return "faults and quota cleared";
    case Verb::kStatus:
      break;
  }
  const FaultDisk::Tally tally = disk.tally();
  return fmt::format("reads={} changes={} struck={} held={}", tally.reads, tally.changes,
                     tally.struck, tally.held);
}

}  // namespace tallyfold
