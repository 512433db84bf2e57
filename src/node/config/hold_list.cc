#include "node/config/hold_list.h"

#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/text.h"
#include "node/config/member_notes.h"

namespace tallyfold {
namespace {

// Each line of the note begins with a key, in hex. It ends with this, so one that was cut short is
// not used. Nor is a partial list of 0.4.1, which ends otherwise.
std::string LastLine(const OpeningFile& file) {
  return fmt::format("file_sha256 {}\n", ToHex(file.hash()));
}

Result<HoldKeys> ReadList(const Path& path, const OpeningFile& file) {
  TF_ASSIGN(std::string text, ReadLocalFile(path));
  const std::string last = LastLine(file);
  if (!text.ends_with(last)) return Error(Code::kMismatch, "it is of another opening file");
  text.resize(text.size() - last.size());
  const std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
  HoldKeys keys;
  for (const std::string& line : lines) {
    TF_ASSIGN(const std::string key, FromHex(line.substr(0, line.find(' '))));
    TF_TRY(DecodeHoldKey(key).status());
    keys.insert(key);
  }
  return keys;
}

Status WriteList(const Path& path, const OpeningFile& file, const HoldKeys& keys) {
  std::string text;
  for (const std::string& key : keys) text += ToHex(key) + '\n';
  return ReplaceFile(path, text + LastLine(file));
}

bool NeedsOpeningFile(const Network& network) {
  return !network.orphan_holds && network.opening_file && network.opening.rules.number > 0;
}

}  // namespace

Result<OrphanHolds> FindOrphans(const Network& network) {
  if (network.orphan_holds) return OrphanHolds(*network.orphan_holds);
  if (!NeedsOpeningFile(network)) return OrphanHolds();
  TF_ASSIGN(HoldKeys found, network.opening_file->FindUnsoundHolds());
  return OrphanHolds(std::move(found));
}

OrphanHolds LoadOrphans(const MemberSetup& setup, Runtime& runtime) {
  const Network& network = setup.network;
  if (!NeedsOpeningFile(network)) return *FindOrphans(network);
  const std::optional<OpeningFile>& file = network.opening_file;
  if (Result<HoldKeys> noted = ReadList(FindNote(setup.config, kHoldsNote), *file); noted.ok())
    return OrphanHolds(*std::move(noted));

  const auto warn = [&](const Status& cause, std::string_view effect) {
    if (!cause.ok()) runtime.Log(Severity::kWarning, cause.During(effect).message());
  };
  runtime.Log(Severity::kInfo, "checking the holds of the opening file");
  Result<HoldKeys> found = file->FindUnsoundHolds();
  if (!found.ok()) {
    warn(found.status(),
         "until a start can read the opening file, or the genesis sets opening.orphan_holds, it "
         "counts no hold as funded");
    return OrphanHolds::Unknown();
  }
  warn(WriteList(NotePath(setup.config, kHoldsNote), *file, *found),
       "the next start must read the opening file again");
  return OrphanHolds(*std::move(found));
}

}  // namespace tallyfold
