#pragma once

// Keeps the stamps of an engine's placed folders in step with its marker (placed_folders.h).
//
// A stamp is raised after the marker is durable in both copies, and before anyone learns of the
// version. It is released before a marker gives its commit point up. Nothing is added to a store
// until its folder has a stamp.
//
//   crash between                 the stamp   the owner comes back because
//   the stores and the marker     V-1         the stamp has its marker's progress
//   the marker and the stamp      V-1         the store has its marker's last frame
//   a release and the next stamp  released    the stamp is released

#include <vector>

#include "engine/directory/placed_folders.h"
#include "engine/site.h"

namespace tallyfold {

// One thread at a time may call it. With no placed folder, it does no I/O after its first Raise.
class Stamper {
 public:
  // Makes and holds the configured folders that are missing. The others have been checked.
  static Result<Stamper> Begin(const Site& site, FolderLocks& locks);

  // Durable on return. Without it, data would lock out a directory that has given its commit point
  // up. So a folder that has no room for it loses its unsealed files, if it may. It is kDiskFull if
  // one then still has data and no room.
  Status Release(bool may_empty);
  // Durable on return, and may be tried again after kDiskFull.
  Status Raise(const OverallMarker& marker);

  // For a full volume, once the stores end exactly at the marker. A folder with no stamp then
  // admits no older copy, as one with a lower stamp would, so the marker's versions may be served.
  Status WithdrawLowerStamps(const OverallMarker& marker);
  // Whether the last Raise succeeded.
  bool raised() const { return raised_; }

 private:
  struct Held {
    Folder folder;
    Stamp stamp;
    StampFiles files;
  };

  explicit Stamper(const Site& site) : site_(&site) {}

  Status WriteAll(Stamp::Kind kind, const OverallMarker* marker);
  Status Write(Held& held) const;
  Status ClearInnerFolders();

  const Site* site_;
  std::vector<Held> held_;
  std::vector<Folder> inner_;  // Those that may have been moved in with a stamp.
  Stamp::Layout layout_;
  bool raised_ = false;
};

}  // namespace tallyfold
