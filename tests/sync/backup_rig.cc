#include "sync/backup_rig.h"

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {

BackupContext ContextOf(TestNode& node) {
  return {.disk = &node.disk(),
          .runtime = &node.runtime(),
          .directory = kBackups,
          .sync = SmallSyncOptions(),
          .execute = ExecuteRun,
          .check_certificate = CheckTestCertificate,
          .confirm_earlier =
              [](const Committed& anchor, const Header&, std::span<const Hash> path) {
                return fmt::format("{} hashes below {}", path.size(),
                                   Number(anchor.header.version));
              },
          .source_has_eras = [] { return true; }};
}

Status Create(TestNode& node, ServingLedger& ledger, const CreateOptions& options) {
  return CreateBackup(ContextOf(node), ledger.Peers(1), options).status();
}

RestoreOptions RestoreOptionsOf(TestNode& node, std::optional<Version> version, bool overwrite) {
  const auto confirm = [overwrite](std::string_view consequence) {
    return overwrite ? Status() : Status(Code::kExists, std::string(consequence));
  };
  return {.engine = node.options(), .version = version, .confirm_overwrite = confirm};
}

Status Restore(TestNode& node, std::optional<Version> version, bool overwrite) {
  node.Close();
  return RestoreBackup(ContextOf(node), RestoreOptionsOf(node, version, overwrite)).status();
}

testing::AssertionResult Restores(TestNode& node, const Model& model, Version version) {
  if (auto done = HasCode(Restore(node, version, /*overwrite=*/true), Code::kOk); !done)
    return done;
  if (auto opened = HasCode(node.PowerCycle(), Code::kOk); !opened) return opened;
  if (node.engine().committed()->header != model.header(version)) {
    return testing::AssertionFailure() << "the restore ended at another version";
  }
  return MatchesAt(node.engine(), model, version);
}

std::map<std::string, std::string> Contents(Disk& disk, const std::string& directory) {
  std::map<std::string, std::string> contents;
  for (const std::vector<std::string> paths = *ListFiles(disk, directory);
       const auto& path : paths) {
    contents[path] = *ReadRawFile(disk, path);
  }
  return contents;
}

}  // namespace tallyfold
