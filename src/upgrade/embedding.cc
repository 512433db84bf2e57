// The calls of tallyfold/backup.h that concern archives.

#include "base/check.h"
#include "tallyfold/backup.h"
#include "upgrade/import.h"
#include "upgrade/removal.h"

namespace tallyfold {

Status ImportArchives(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime) {
  return ImportArchives(engine, options, disk, runtime, [&](Sources sources) {
    return std::make_shared<SyncSession>(runtime, std::move(sources),
                                         SyncOptions{.pool = {.patience = {}}});
  });
}

Status DropArchives(Engine& engine, const EngineOptions& options, Disk& disk) {
  TF_TRY(CheckArchivesArePresent(disk, options.directory, EmptyVolume::kIsNew));
  TF_TRY(DropAttachedArchive(engine, options, disk));
  TF_ASSIGN(const auto unattached, FindArchives(disk, options.directory));
  if (!unattached.empty())
    TF_TRY(RemoveArchive(options, disk, {options.ledger, options.validators}));
  engine.AwaitImport({});
  return {};
}

}  // namespace tallyfold
