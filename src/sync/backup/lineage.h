#pragma once

// What shows that a directory's backups are of one history, and which version 0 that began with.
//
// Each backup is proved against its own newest header. Two are linked if one holds the other's
// newest header, or its child. Across a gap only eras can tell, and releases up to 0.3.0 went back
// without beginning one. What cannot be shown is refused.

#include <span>
#include <string_view>

#include "sync/backup/catalog.h"

namespace tallyfold::backup {

// The backup directory, inside another, that takes what follows an unproved gap.
inline constexpr std::string_view kAfterGap = "after-gap";

// Whether a header links the folder to an earlier one. kMismatch if it shows another history.
Result<bool> IsLinked(const BackupContext& context, const Folder& folder, const Folder& previous);

// Whether the eras show that the ledger of `later` never went back on the backup.
bool ErasShowKept(const BackupContext& context, const Manifest& backup, const Committed& later);

// kMismatch if later versions were saved beyond a gap, among the folders or apart. Even within one
// era those may be of another source, such as a rehearsal, so only the operator can accept that.
Status CheckNoUnprovedGapAbove(const BackupContext& context, std::span<const Folder> folders,
                               Version version);

// A backup of a later era may have been made while one with a given-up history was away. If they
// differ, this makes the earlier eras' backups unusable above the last version that is shown to be
// shared.
void DisownGivenUp(const BackupContext& context, std::span<Folder> folders);

// The first of `wanted` that no links join to a proof of version 0, or null. They point into the
// folders.
const Folder* FindUnprovedOpening(const BackupContext& context, std::span<const Folder> folders,
                                  std::span<const Folder* const> wanted);
// The refusal of such a folder.
Status UnprovedOpening(const Folder& folder);

}  // namespace tallyfold::backup
