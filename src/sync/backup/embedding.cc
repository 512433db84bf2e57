// The calls of tallyfold/backup.h, for a program that has its own transactions and certificates.

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/local_path.h"
#include "engine/site.h"
#include "sync/backup/backup.h"
#include "sync/bridge.h"
#include "sync/engine_source.h"
#include "sync/filler.h"

namespace tallyfold {
namespace {

Result<BackupContext> ContextOf(const Backups& backups) {
  if (!backups.disk || !backups.runtime || backups.directory.empty() ||
      !backups.check_certificate) {
    return Error(Code::kInvalid,
                 "backups need a disk, a runtime, a directory and a check of certificates");
  }
  TF_TRY(CheckLocalPath(backups.directory));
  return BackupContext{
      .disk = backups.disk,
      .runtime = backups.runtime,
      .directory = backups.directory,
      // An engine in this process that cannot answer now will be no better in a moment.
      .sync = {.memory_bytes = backups.memory_bytes, .pool = {.patience = {}}},
      .check_certificate = backups.check_certificate,
      .confirm_earlier = [](const Committed&, const Header&,
                            std::span<const Hash>) { return std::string(); },
      .accept_unproved_opening = backups.accept_unproved_opening,
      .accept_unproved_gap = backups.accept_unproved_gap};
}

// Keeps the engine from pruning. Null if it has no version.
Result<std::unique_ptr<Pin>> HoldHistory(const Engine& engine, Runtime& runtime) {
  while (const CommitPoint floor = engine.floor()) {
    const Result<std::shared_ptr<const Snapshot>> oldest = engine.ReadAt(*floor);
    Result<std::unique_ptr<Pin>> lease = oldest.ok() ? (*oldest)->Lease() : oldest.status();
    if (lease.status().code() != Code::kPruned) return lease;
    // Pruning refuses leases from before it moves the floor, until it has done so or given up.
    if (engine.floor() == floor) runtime.Sleep(std::chrono::milliseconds(1));
  }
  return std::unique_ptr<Pin>();
}

}  // namespace

Result<BackupSummary> CreateBackup(const Backups& backups, const Engine& source,
                                   const CreateOptions& options) {
  const IoPurposeScope purpose(IoPurpose::kServing);
  TF_ASSIGN(BackupContext context, ContextOf(backups));
  context.succession_to = [&](const Header&) { return Succession{source.founders()}; };
  TF_ASSIGN(const std::unique_ptr<Pin> history, HoldHistory(source, *backups.runtime));
  return CreateBackup(context, OneSource(std::make_unique<EngineSource>("the engine", source)),
                      options);
}

Result<std::vector<BackupSummary>> ListBackups(const Backups& backups) {
  TF_ASSIGN(const BackupContext context, ContextOf(backups));
  return ListBackups(context);
}

Result<std::vector<BackupSummary>> VerifyBackups(const Backups& backups) {
  TF_ASSIGN(const BackupContext context, ContextOf(backups));
  return VerifyBackups(context);
}

Result<Restored> RestoreBackup(const Backups& backups, const RestoreOptions& options) {
  TF_ASSIGN(const BackupContext context, ContextOf(backups));
  TF_TRY(CheckOptions(options.engine));
  return RestoreBackup(context, options);
}

Status CopyHistory(Engine& engine, const Engine& source, Runtime& runtime) {
  SyncSession session(runtime, OneSource(std::make_unique<EngineSource>("the engine", source)),
                      {.pool = {.patience = {}}});
  TF_TRY(FetchBridges(session, engine));
  return FillHistory(session, engine, {.despite_retention = true});
}

}  // namespace tallyfold
