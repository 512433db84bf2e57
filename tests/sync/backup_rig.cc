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

namespace {

testing::AssertionResult RestoresWith(const BackupContext& context, TestNode& node,
                                      const Model& model, Version version) {
  node.Close();
  const RestoreOptions options = RestoreOptionsOf(node, version, /*overwrite=*/true);
  if (auto done = HasCode(RestoreBackup(context, options), Code::kOk); !done) return done;
  if (auto opened = HasCode(node.PowerCycle(), Code::kOk); !opened) return opened;
  if (node.engine().committed()->header != model.header(version)) {
    return testing::AssertionFailure() << "the restore ended at another version";
  }
  return MatchesAt(node.engine(), model, version);
}

}  // namespace

testing::AssertionResult Restores(TestNode& node, const Model& model, Version version) {
  return RestoresWith(ContextOf(node), node, model, version);
}

testing::AssertionResult RestoresBelowAGap(TestNode& node, const Model& model, Version version) {
  BackupContext context = ContextOf(node);
  context.accept_unproved_gap = true;
  return RestoresWith(context, node, model, version);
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
