#pragma once

// What a restore would delete from a data directory that the backups do not hold (H1).

#include <functional>
#include <span>
#include <vector>

#include "sync/backup/backup.h"
#include "sync/backup/layout.h"

namespace tallyfold::backup {

struct Replacement {
  // What the directory holds.
  Version floor{};
  Header newest;
  std::function<Result<Header>(Version)> header_at;  // It fails where the stores are damaged.
  // What takes its place, from backups that have been proved.
  Version snapshot{};
  Version version{};
  bool gives_up_later = false;
};

// The backups count as holding a version only once the files that restore it have been proved. It
// notes the damage that it meets in the folders.
Result<std::vector<Unsaved>> FindUnsaved(const BackupContext& context, std::span<Folder> folders,
                                         const Replacement& replacement);

}  // namespace tallyfold::backup
