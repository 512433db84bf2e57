#include "lab/chaos/machine.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <set>

#include "base/check.h"
#include "base/text.h"
#include "lab/cluster/launcher.h"
#include "merkle/ledger_leaves.h"
#include "merkle/sha256.h"
#include "node/config/node_config.h"
#include "replica/voting/vote_log.h"
#include "tallyfold/directory.h"

namespace tallyfold::chaos {
namespace {

constexpr auto kCrashSigns =
    std::to_array<const char*>({"check failed", "Sanitizer", "runtime error:", "terminate called"});

Status ToStatus(const std::error_code& error, const Path& path) {
  return error ? Error(Code::kIo, "cannot change {}: {}", path.string(), error.message())
               : Status();
}

EngineOptions ReadOnlyOptions(const Path& data) {
  return {.directory = data, .memory_bytes = 256 << 20, .threads = 2};
}

std::string HeaderHex(const Header& header) {
  std::string bytes;
  PutHeader(bytes, header);
  return ToHex(bytes);
}

Json ToJson(const replica::VoteRecord& frame) {
  Json json = {{"term", Number(frame.term)}, {"votes", Json::array()}};
  if (frame.committed) json["header"] = HeaderHex(frame.committed->header);
  for (const auto& [version, vote] : frame.voted) {
    json["votes"].push_back({{"term", Number(vote.term)},
                             {"version", Number(version)},
                             {"block", ToHex(vote.block->hash)},
                             {"parent", ToHex(vote.block->parent)}});
  }
  return json;
}

// Recovery merges the frames, which would hide a vote that a later one replaced.
Json ReadVoteFrames(Disk& disk, const Path& votes, std::uint64_t generation, const Hash& ledger) {
  Log log(disk, {.directory = votes / std::to_string(generation),
                 .ledger = ledger,
                 .store = fmt::format("votes-{}", generation)});
  Json frames = Json::array();
  const auto end = log.FindEnd(std::nullopt);
  if (!end.ok() || !end->has_value()) return frames;
  for (LogScanner scanner(log, 0);;) {
    const auto frame = scanner.Next();
    if (!frame.ok() || !frame->has_value()) return frames;
    if (Number(frame->value().info.version()) % replica::kVoteRecordCopies != 0) continue;
    const auto record = replica::DecodeVoteRecord(frame->value().payload);
    if (!record.ok()) return frames;
    frames.push_back(ToJson(*record));
  }
}

Json ReadVoteLog(Disk& disk, const Path& votes, const Hash& ledger) {
  std::set<std::uint64_t> numbers;
  const auto names = disk.List(votes);
  for (const std::string& name : names.ok() ? *names : std::vector<std::string>()) {
    if (std::uint64_t number = 0; absl::SimpleAtoi(name, &number)) numbers.insert(number);
  }
  Json generations = Json::array();
  for (const std::uint64_t number : numbers) {
    generations.push_back(ReadVoteFrames(disk, votes, number, ledger));
  }
  return generations;
}

}  // namespace

Result<Machine> Machine::Find(const Path& cluster, const Network& network, const Member& member) {
  Machine machine;
  machine.name_ = member.endpoint.name;
  machine.directory_ = AbsolutePath(cluster) / machine.name_;
  machine.ledger_ = Sha256(network.ledger_id);
  if (!Exists(machine.directory_ / kConfigFile)) {
    return Error(Code::kNotFound, "{} runs on another host", machine.name_);
  }
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(machine.directory_ / kConfigFile));
  machine.data_ = config.data_dir;
  machine.cold_ = config.cold_path;
  machine.retained_versions_ = config.retained_versions;
  return machine;
}

bool Machine::running() const { return RunningProcess(directory_).has_value(); }

Status Machine::Start() const {
  return StartProcess(directory_, {"node", "--config", directory_ / kConfigFile, "--allow-faults"});
}

void Machine::Signal(int signal) const { SignalProcess(directory_, signal); }

bool Machine::AwaitExit(Duration timeout) const {
  const std::optional<pid_t> pid = RunningProcess(directory_);
  const int process = pid ? static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)) : -1;
  if (process >= 0) {
    pollfd exit{.fd = process, .events = POLLIN};
    poll(&exit, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
    close(process);
  }
  return !running();
}

Status Machine::EmptyDisk() const {
  std::error_code error;
  std::filesystem::remove_all(data_, error);
  TF_TRY(ToStatus(error, data_));
  return MakeDirectories(data_);
}

Status Machine::SaveImage() const {
  std::error_code error;
  std::filesystem::remove_all(ImagePath(), error);
  std::filesystem::copy(data_, ImagePath(), std::filesystem::copy_options::recursive, error);
  return ToStatus(error, ImagePath());
}

Status Machine::RestoreImage() const {
  TF_TRY(EmptyDisk());
  std::error_code error;
  std::filesystem::rename(ImagePath(), data_, error);
  TF_TRY(ToStatus(error, data_));
  if (cold_.empty()) return {};
  // A copy only reads its cold folder until the stamp is removed.
  for (const auto& folder : std::filesystem::directory_iterator(cold_, error)) {
    if (!error) std::filesystem::remove(folder.path() / "stamp", error);
  }
  return ToStatus(error, cold_);
}

void Machine::NoteDisk(NoteFile& notes) const {
  if (data_.empty()) return;
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const Result<Inspection> found =
      InspectDirectory(ReadOnlyOptions(data_), *disk, *NewRealRuntime());
  Json json = {{"vote_log", ReadVoteLog(*disk, data_ / "votes", ledger_)}};
  if (found.ok()) {
    json["phase"] = PhaseName(found->recovery.phase);
    if (found->committed) json["header"] = HeaderHex(found->committed->header);
    for (const StoreRecovery& store : found->recovery.stores) {
      json["stores"][store.name] = store.version ? Json(Number(*store.version)) : Json();
    }
  } else {
    json["error"] = found.status().ToString();
  }
  notes.Add("disk", name_, json);
}

void Machine::NoteVerification(NoteFile& notes) const {
  if (data_.empty()) return;
  const Result<Verification> found =
      VerifyDirectory(ReadOnlyOptions(data_), *NewRealDisk(), *NewRealRuntime());
  Json json = Json::object();
  if (!found.ok()) json["error"] = found.status().ToString();
  if (found.ok() && found->damaged_sealed_files > 0) json["error"] = "sealed files are damaged";
  if (found.ok() && found->marker_copy_lost) json["error"] = "a copy of the marker is damaged";
  if (found.ok() && found->committed) json["header"] = HeaderHex(found->committed->header);
  if (retained_versions_) json["retain_versions"] = *retained_versions_;
  notes.Add("verified", name_, json);
}

void Machine::NoteLog(NoteFile& notes) const {
  std::ifstream log(LogPath(directory_));
  // A process outlives its disk by a moment, and a scrub takes a failed read for damage.
  bool losing_power = false;
  for (std::string line; std::getline(log, line);) {
    const auto shows = [&](const char* sign) { return absl::StrContains(line, sign); };
    if (std::ranges::any_of(kCrashSigns, shows)) notes.Add("crash", name_, {{"error", line}});
    if (shows("fault command: \"power-cut")) losing_power = true;
    if (shows(" listens on ")) losing_power = false;
    if (shows(" damage in ") && !losing_power) notes.Add("complaint", name_, {{"error", line}});
  }
}

}  // namespace tallyfold::chaos
