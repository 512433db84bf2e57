#pragma once

// What a shard is rebuilt from once its log starts at a horizon: its base, and the stack of sealed
// files that leads from there to that version.
//
// Lost files are made from the records. If that would take long, peers give a snapshot at the
// horizon instead, and the sealer makes the files below it while commits go on.

#include <functional>

#include "disk/stoppable_disk.h"
#include "engine/sealing/sealed_files.h"
#include "engine/store_set.h"

namespace tallyfold {

// StateOptions::scan_sealed.
Status ScanStack(SealedFiles& files, const BaseScan& base, const Prefix& prefix, Version version,
                 const SealedVisitor& visit);

// Makes lost files again in the course of a recovery. Any thread may call it.
class StackRepair {
 public:
  // `write_marker` durably names a catalog. `peers` may be null.
  using MarkerWriter = std::function<Status(const Hash& catalog)>;
  StackRepair(const Site& site, SealedFiles& files, Version floor, RepairSource* peers,
              MarkerWriter write_marker);

  // StateRepair::mend_stack.
  Status Mend(const StackNeed& need);
  // For stores that have no sealer to do it, and have been resumed.
  Status MendAllLost(StoreSet& stores, const OverallMarker& marker);

 private:
  Status Publish(const sealed::CatalogChange& change);
  sealed::Catalog Current() const { return *files_.catalog().Pin(); }
  Result<bool> IsWhole(const sealed::ListedFile& file, StackCheck check);
  Status FetchSnapshot(const StackNeed& need);
  Status MakeWhole(const sealed::ListedFile& file, const std::function<BaseScan()>& base);
  Result<sealed::ListedFile> Remake(const sealed::ListedFile& file,
                                    const std::function<BaseScan()>& base);
  Status RemoveDrafts(const std::string& folder);

  const Site& site_;
  SealedFiles& files_;
  const Version floor_;
  RepairSource* const peers_;
  const MarkerWriter write_marker_;
  StoppableDisk disk_;
  const sealed::Workshop workshop_;
  BlockingMutex mutex_;  // One shard at a time has the sealer's memory, and changes the catalog.
};

}  // namespace tallyfold
