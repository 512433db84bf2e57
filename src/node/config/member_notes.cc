#include "node/config/member_notes.h"

#include "base/check.h"
#include "protocol/halt_record.h"

namespace tallyfold {
namespace {

NodeConfig WithPinUnset(NodeConfig config) {
  config.pin = config.signing_key.empty() ? Path() : config.default_pin();
  return config;
}

}  // namespace

Path NotePath(const NodeConfig& config, std::string_view kind) {
  return SecondHaltDirectoryOf(config).replace_extension(kind);
}

Path FindNote(const NodeConfig& config, std::string_view kind) {
  const Path own = NotePath(config, kind);
  const Path left = NotePath(WithPinUnset(config), kind);
  return !Exists(own) && Exists(left) ? left : own;
}

Status CarryNotesOver(const NodeConfig& config) {
  for (const std::string_view kind : {kHoldsNote, kFoundingNote, kCardsNote, kBackupNote}) {
    const Path found = FindNote(config, kind);
    if (found == NotePath(config, kind)) continue;
    TF_ASSIGN(const std::string contents, ReadLocalFile(found));
    TF_TRY(ReplaceFile(NotePath(config, kind), contents));
  }
  return {};
}

Status CheckNoHaltIsLeftBehind(const NodeConfig& config) {
  const Path own = SecondHaltDirectoryOf(config);
  const Path left = SecondHaltDirectoryOf(WithPinUnset(config));
  std::error_code ignored;
  if (!Exists(HaltRecordPath(left)) || std::filesystem::equivalent(left, own, ignored)) return {};
  return Error(Code::kInvalid, "{} halted before keys.pin was set: move {} to {}", config.name,
               left.string(), own.parent_path().string());
}

}  // namespace tallyfold
