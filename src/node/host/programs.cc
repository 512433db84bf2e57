#include "node/host/programs.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "node/config/member_notes.h"
#include "protocol/handover_store.h"
#include "protocol/own_protocol.h"
#include "rpc/cards/courier.h"

namespace tallyfold {
namespace {

constexpr const char* kSuccessionVariable = "TALLYFOLD_SUCCESSION";
// An old program may lead to a staged path, where a later package has since put its own.
constexpr int kMostStarts = 3;

std::string NoteKind(std::uint64_t protocol) { return fmt::format(".protocol-{}", protocol); }

bool CanRun(const Path& program) { return access(program.c_str(), X_OK) == 0; }

Path ThisProgram() {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/exe", ignored);
}

// The Debian package leaves a copy of each protocol's newest program there.
Path KeptProgram(std::uint64_t protocol) {
  return ThisProgram().parent_path().parent_path() /
         fmt::format("lib/tallyfold/protocol-{}", protocol);
}

// After a restore, only the data may know of a change. The node itself reports any damage there.
void LearnFromData(const NodeConfig& config, CardBook& book) {
  if (config.data_dir.empty()) return;
  Result<MemberChain> stored =
      ReadHandovers(*NewRealDisk(), config.data_dir, book.chain().founders());
  if (stored.ok()) book.Adopt(*std::move(stored));
}

}  // namespace

std::uint64_t ProtocolOf(const MemberChain& chain) {
  return std::max(chain.newest().protocol, kFirstStagedProtocol);
}

Status StageThisProgram(const NodeConfig& config) {
  return ReplaceFile(NotePath(config, NoteKind(OwnProtocol())), ThisProgram().string());
}

std::map<std::uint64_t, Path> StagedPrograms(const NodeConfig& config) {
  std::map<std::uint64_t, Path> programs;
  for (std::uint64_t protocol = OwnProtocol() + 1; protocol <= kLastProtocol; ++protocol) {
    const Result<std::string> path = ReadLocalFile(FindNote(config, NoteKind(protocol)));
    if (path.ok() && CanRun(*path)) programs[protocol] = *path;
  }
  return programs;
}

Result<std::optional<Path>> ProgramInPlaceOfThis(const Path& config_path) {
  TF_ASSIGN(const MemberSetup setup, LoadMemberFiles(config_path, ListReading::kSkippingLong));
  CardBook& book = *setup.network.cards;
  if (ProtocolOf(book.chain()) < OwnProtocol()) LearnFromData(setup.config, book);
  const std::uint64_t wanted = ProtocolOf(book.chain());
  if (wanted >= OwnProtocol()) {
    const auto staged = StagedPrograms(setup.config);
    return staged.contains(wanted) ? std::optional(staged.at(wanted)) : std::nullopt;
  }
  if (CanRun(KeptProgram(wanted))) return KeptProgram(wanted);
  // A newcomer, or a member that was away, has yet to hear of the change.
  const auto has_changed = [&] { return ProtocolOf(book.chain()) >= OwnProtocol(); };
  SeekNews(book, has_changed);
  if (has_changed()) return std::nullopt;
  return Error(Code::kUnavailable,
               "this release speaks protocol {}, and no member says that the ledger has left {}: "
               "start the earlier release, and run `upgrade stage` with this one",
               OwnProtocol(), ProtocolOf(book.chain()));
}

Succession Succession::Take() {
  Succession succession;
  if (const char* const told = std::getenv(kSuccessionVariable)) {
    std::istringstream(told) >> succession.starts >> succession.has_listened;
  }
  unsetenv(kSuccessionVariable);
  return succession;
}

Status HandOverTo(const Path& program, const Succession& succession) {
  if (succession.starts > kMostStarts) {
    return Error(Code::kInvalid, "{} is not the release that was staged: stage that one again",
                 program.string());
  }
  std::vector<std::string> arguments;
  std::ifstream line("/proc/self/cmdline");
  for (std::string argument; std::getline(line, argument, '\0');) arguments.push_back(argument);
  if (arguments.empty()) return SystemError("read", "/proc/self/cmdline");
  arguments.front() = program;
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& one) { return one.data(); });
  const std::string told = fmt::format("{} {:d}", succession.starts, succession.has_listened);
  setenv(kSuccessionVariable, told.c_str(), 1);
  execv(program.c_str(), pointers.data());
  return SystemError("run", program);
}

}  // namespace tallyfold
