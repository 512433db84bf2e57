#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/blocking_mutex.h"
#include "base/worker_pool.h"
#include "disk/guarded_disk.h"
#include "disk/salvaging_disk.h"
#include "disk/watched_disk.h"
#include "engine/cold/cold_volume.h"
#include "engine/repair/damage_log.h"
#include "engine/repair/lost_files.h"
#include "tallyfold/directory.h"

namespace tallyfold {

// One engine directory, with what every step on it needs. It outlasts rollbacks.
struct Site {
  Site(EngineOptions engine_options, Disk& site_disk, Runtime& site_runtime);

  // The site of this one's archive, which shares its threads.
  std::unique_ptr<Site> Archive() const;

  Identity identity() const { return {.ledger = options.ledger, .validators = options.validators}; }
  std::string DirectoryOf(std::string_view store_name) const;

  EngineOptions options;
  mutable GuardedDisk disk;
  Runtime& runtime;
  const std::shared_ptr<ColdVolume> cold;
  // The marker's files go through the first of these, and the stores' files through both.
  mutable WatchedDisk watched_disk;
  mutable SalvagingDisk store_disk;
  const std::shared_ptr<WorkerPool> workers;  // For computing.
  const std::shared_ptr<WorkerPool> writers;  // For waiting on the 22 stores' writes and syncs.
  mutable DamageLog damage;
  mutable LostFiles lost_files{runtime};
  mutable BlockingMutex opening_proof_mutex{runtime};  // For writing that file.

 private:
  Site(EngineOptions engine_options, const Site& parent);
};

// kInvalid, with the cause, if an option is out of range or names no store.
Status CheckOptions(const EngineOptions& options);

}  // namespace tallyfold
