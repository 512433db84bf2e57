#include "node/config/hold_list.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

// The file has one key a line, in hex. It ends with this, so one that was cut short is not used.
std::string LastLine(const OpeningFile& file) {
  return fmt::format("file_sha256 {}\n", ToHex(file.hash()));
}

Result<std::set<std::string>> ReadList(const Path& path, const OpeningFile& file) {
  TF_ASSIGN(std::string text, ReadLocalFile(path));
  const std::string last = LastLine(file);
  if (!text.ends_with(last)) return Error(Code::kMismatch, "it is of another opening file");
  text.resize(text.size() - last.size());
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  std::set<std::string> keys;
  for (const std::string& line : lines) {
    TF_ASSIGN(std::string key, FromHex(line));
    keys.insert(std::move(key));
  }
  return keys;
}

Status WriteList(const Path& path, const OpeningFile& file, const std::set<std::string>& keys) {
  std::string text;
  for (const std::string& key : keys) text += ToHex(key) + '\n';
  return ReplaceFile(path, text + LastLine(file));
}

}  // namespace

Result<std::set<std::string>> LoadUnsoundHolds(const MemberSetup& setup, Runtime& runtime) {
  const std::optional<OpeningFile>& file = setup.network.opening_file;
  if (!file || setup.network.opening.rules.number == 0) return std::set<std::string>();
  const Path path = SavedCardsOf(setup.config).replace_extension(".holds");
  if (auto listed = ReadList(path, *file); listed.ok()) return listed;

  const auto warn = [&](const Status& cause, std::string_view effect) {
    if (!cause.ok()) runtime.Log(Severity::kWarning, cause.During(effect).message());
  };
  runtime.Log(Severity::kInfo, "checking the holds of the opening file");
  Result<std::set<std::string>> found = file->FindUnsoundHolds();
  const Code code = found.status().code();
  if (code == Code::kNotFound || code == Code::kMismatch || code == Code::kInvalid) {
    warn(found.status(), "this stub cannot bar an opening hold that lacks its accounts");
    return std::set<std::string>();
  }
  TF_TRY(found.status().During("a stub must check the opening file's holds once, in TMPDIR"));
  warn(WriteList(path, *file, *found), "the next start must read the opening file again");
  return found;
}

}  // namespace tallyfold
