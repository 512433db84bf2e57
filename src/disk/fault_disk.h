#pragma once

// The one fault model, over memory in tests and over real files in a node.
//
// The disk underneath holds what the cache would show. This layer remembers what is not yet
// durable, and a power cut rewrites the disk underneath to what the device might have kept.
//
//   event         unsynced bytes and names    quotas    injected faults
//   failed sync   readable, never written     stay      stay
//   kill          stay in cache               stay      stay until Restart
//   power cut     any subset survives         stay      stay until Restart

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "disk/fault.h"
#include "tallyfold/disk.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

struct FaultDiskOptions {
  std::uint64_t seed = 0;
  // Quotas count, and FlipStoredBit picks from, what lies under this directory.
  std::string root = "/";
  // Each operation sleeps for a seeded time up to this. Under a simulated runtime that makes
  // operations finish in a seeded order.
  Duration max_latency{};
  Survival survival = Survival::kSeeded;
  // If set, the quota is kept in this file, outside the root, and outlasts the process.
  std::string quota_file;
  // Called once the disk has gone down and the files show it. A real node exits here.
  std::function<void()> on_crash;
  // Sees each operation as it begins, on its thread, with no lock held.
  std::function<void(Operations operation, const std::string& path)> observe;
};

// Any thread may call any method.
class FaultDisk : public Disk {
 public:
  // An operation is struck by the oldest matching fault, and delayed by every slow or held one.
  virtual void Inject(Fault fault) = 0;
  // Lets held operations go on, and stops holding others.
  virtual void Release() = 0;
  // Removes every fault, from operations under way too, and releases what is held. The quota stays.
  virtual void ClearFaults() = 0;

  virtual Status SetQuota(const Quota& quota) = 0;
  // The bytes and inodes in use. SetQuota(Usage()) fills the disk.
  virtual Result<Quota> Usage() = 0;
  // Durably flips one seeded bit in a file whose path contains `path`. Says where.
  virtual Result<std::string> FlipStoredBit(std::string_view path) = 0;
  // Injects a BadSector at a byte that is chosen in the same way. Says where.
  virtual Result<std::string> SpoilStoredSector(std::string_view path) = 0;

  // After either, every operation fails with kIo until Restart, held ones included.
  virtual void CutPower() = 0;
  virtual void Kill() = 0;
  virtual bool down() const = 0;
  // Brings the disk up with no faults. Files that were opened before it went down stay dead.
  virtual void Restart() = 0;

  struct Tally {
    std::uint64_t reads = 0;
    std::uint64_t changes = 0;  // A sweep injects with `after` from 0 to this, over a clean run.
    std::uint64_t struck = 0;   // Faults that have happened, of every kind.
    std::uint64_t held = 0;     // Operations that are waiting for Release now.
  };
  virtual Tally tally() const = 0;
};

// `base` and `runtime` must outlive the result, and what `base` holds at first counts as durable.
// Changes made to `base` directly, while no unsynced change is pending, count as durable too.
std::unique_ptr<FaultDisk> NewFaultDisk(Disk& base, Runtime& runtime, FaultDiskOptions options);

}  // namespace tallyfold
