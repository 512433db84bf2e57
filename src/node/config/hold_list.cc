#include "node/config/hold_list.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/text.h"
#include "node/config/member_notes.h"
#include "tallyfold/directory.h"
#include "tallyfold/engine.h"

namespace tallyfold {
namespace {

// The file has a key and its value on each line, in hex. It ends with this, so one that was cut
// short is not used.
std::string LastLine(const OpeningFile& file, bool is_whole) {
  return fmt::format("file_sha256 {}{}\n", ToHex(file.hash()), is_whole ? "" : " in part");
}

Result<OpeningOrphans> ReadList(const Path& path, const OpeningFile& file) {
  TF_ASSIGN(std::string text, ReadLocalFile(path));
  OpeningOrphans orphans{.is_whole = text.ends_with(LastLine(file, /*is_whole=*/true))};
  const std::string last = LastLine(file, orphans.is_whole);
  if (!text.ends_with(last)) return Error(Code::kMismatch, "it is of another opening file");
  text.resize(text.size() - last.size());
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  for (const std::string& line : lines) {
    const std::pair<std::string, std::string> words = absl::StrSplit(line, ' ');
    TF_ASSIGN(const std::string key, FromHex(words.first));
    TF_ASSIGN(orphans.holds[key], FromHex(words.second));
    TF_TRY(DecodeHold(orphans.holds[key]).status());
  }
  return orphans;
}

Status WriteList(const Path& path, const OpeningFile& file, const OpeningOrphans& orphans) {
  std::string text;
  for (const auto& [key, value] : orphans.holds) text += ToHex(key) + ' ' + ToHex(value) + '\n';
  return ReplaceFile(path, text + LastLine(file, orphans.is_whole));
}

// This runs before the node opens its stores, since it may then prune that version at once.
Result<OpeningOrphans> FindInOldestVersion(const MemberSetup& setup, Runtime& runtime,
                                           const std::function<bool()>& should_stop) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  TF_ASSIGN(EngineOptions options, EngineOptionsOf(setup.config));
  TF_ASSIGN(options.memory_bytes, EngineMemoryOf(setup));
  TF_ASSIGN(const auto engine, Engine::OpenReadOnly(std::move(options), *disk, runtime));
  const std::vector<VersionSpan> held = engine->held();
  if (held.empty()) return Error(Code::kNotFound, "it has no version");
  runtime.Log(Severity::kInfo,
              fmt::format("checking the holds of version {}", Number(held.front().first)));
  TF_ASSIGN(const auto oldest, engine->ReadAt(held.front().first));
  return FindOrphansIn(*oldest, should_stop);
}

bool MayHaveVersions(const NodeConfig& config) {
  const auto identity = ReadIdentity(config.data_dir, *NewRealDisk());
  return !identity.ok() || identity->has_value();
}

}  // namespace

Result<LoadedOrphans> LoadOrphans(const MemberSetup& setup, Runtime& runtime,
                                  const std::function<bool()>& should_stop) {
  const std::optional<OpeningFile>& file = setup.network.opening_file;
  if (!file || setup.network.opening.rules.number == 0) return LoadedOrphans();
  Result<OpeningOrphans> listed = ReadList(FindNote(setup.config, kHoldsNote), *file);
  if (listed.ok() && listed->is_whole) return LoadedOrphans{*std::move(listed)};

  const auto warn = [&](const Status& cause, std::string_view effect) {
    if (!cause.ok()) runtime.Log(Severity::kWarning, cause.During(effect).message());
  };
  const auto keep = [&](const OpeningOrphans& orphans) {
    const Status written = WriteList(NotePath(setup.config, kHoldsNote), *file, orphans);
    warn(written, "the next start must look for orphan holds again");
    return written.ok();
  };
  runtime.Log(Severity::kInfo, "checking the holds of the opening file");
  Result<HoldList> found = file->FindUnsoundHolds();
  if (found.ok()) {
    LoadedOrphans loaded{{.holds = *std::move(found)}};
    keep(loaded.orphans);
    return loaded;
  }
  const Code code = found.status().code();
  const bool is_gone = code == Code::kNotFound || code == Code::kMismatch || code == Code::kInvalid;
  const bool is_stub = setup.member().role == Role::kStub;
  // A node must start even on a full disk.
  if (is_stub && !is_gone)
    return found.status().During("a stub must check the opening file's holds once, in TMPDIR");
  warn(found.status(), "only old versions, or other members, can show which holds are orphans");
  if (listed.ok()) return LoadedOrphans{*std::move(listed)};
  LoadedOrphans loaded{{.is_whole = false}};
  if (is_stub) return loaded;
  Result<OpeningOrphans> seen = FindInOldestVersion(setup, runtime, should_stop);
  if (seen.status().code() == Code::kCancelled) return seen.status();
  warn(seen.status(), "its oldest version cannot show them either");
  if (seen.ok()) {
    loaded.orphans = *std::move(seen);
    loaded.needs_history = !keep(loaded.orphans) && !loaded.orphans.holds.empty();
  } else {
    loaded.needs_history = MayHaveVersions(setup.config);
  }
  return loaded;
}

}  // namespace tallyfold
