#include "node/config/hold_list.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/text.h"
#include "node/config/member_notes.h"

namespace tallyfold {
namespace {

// The file has a key and its value on each line, in hex. It ends with this, so one that was cut
// short is not used.
std::string LastLine(const OpeningFile& file) {
  return fmt::format("file_sha256 {}\n", ToHex(file.hash()));
}

Result<HoldList> ReadList(const Path& path, const OpeningFile& file) {
  TF_ASSIGN(std::string text, ReadLocalFile(path));
  const std::string last = LastLine(file);
  if (!text.ends_with(last)) return Error(Code::kMismatch, "it is of another opening file");
  text.resize(text.size() - last.size());
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  HoldList holds;
  for (const std::string& line : lines) {
    const std::pair<std::string, std::string> words = absl::StrSplit(line, ' ');
    TF_ASSIGN(const std::string key, FromHex(words.first));
    TF_ASSIGN(holds[key], FromHex(words.second));
    TF_TRY(DecodeHold(holds[key]).status());
  }
  return holds;
}

Status WriteList(const Path& path, const OpeningFile& file, const HoldList& holds) {
  std::string text;
  for (const auto& [key, value] : holds) text += ToHex(key) + ' ' + ToHex(value) + '\n';
  return ReplaceFile(path, text + LastLine(file));
}

}  // namespace

Result<OpeningOrphans> LoadOrphans(const MemberSetup& setup, Runtime& runtime) {
  const std::optional<OpeningFile>& file = setup.network.opening_file;
  if (!file || setup.network.opening.rules.number == 0) return OpeningOrphans(HoldList());
  const Path path = NotePath(setup.config, kHoldsNote);
  if (auto listed = ReadList(FindNote(setup.config, kHoldsNote), *file); listed.ok())
    return OpeningOrphans(*std::move(listed));

  const auto warn = [&](const Status& cause, std::string_view effect) {
    if (!cause.ok()) runtime.Log(Severity::kWarning, cause.During(effect).message());
  };
  runtime.Log(Severity::kInfo, "checking the holds of the opening file");
  Result<HoldList> found = file->FindUnsoundHolds();
  const Code code = found.status().code();
  const bool is_gone = code == Code::kNotFound || code == Code::kMismatch || code == Code::kInvalid;
  // A node must start even on a full disk.
  if (is_gone || (!found.ok() && setup.member().role != Role::kStub)) {
    warn(found.status(), "only old versions, or other members, can show which holds are orphans");
    return OpeningOrphans();
  }
  TF_TRY(found.status().During("a stub must check the opening file's holds once, in TMPDIR"));
  warn(WriteList(path, *file, *found), "the next start must read the opening file again");
  return OpeningOrphans(*std::move(found));
}

}  // namespace tallyfold
