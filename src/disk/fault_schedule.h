#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "disk/fault_disk.h"

namespace tallyfold {

// A fault that is happening to one operation.
struct Strike {
  Fault::Kind kind = Fault::Kind::kFail;
  Fault::Effect effect = Fault::Effect::kFull;  // Never kSeeded.
  Code error = Code::kIo;
  std::uint64_t seed = 0;
};

// The part of a file that a read or a write covers.
struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;

  bool Covers(std::uint64_t byte) const { return byte >= offset && byte - offset < length; }
};

// Counts operations, and decides which are struck, slowed or held. Any thread may call it.
class FaultSchedule {
 public:
  FaultSchedule(Runtime& runtime, const FaultDiskOptions& options)
      : runtime_(runtime),
        options_(options),
        released_(runtime.NewCondition()),
        random_(options.seed) {}

  // Returns once the operation may take effect.
  std::optional<Strike> Admit(Operations operation, const std::string& path, ByteRange range = {});

  void Inject(Fault fault);
  void Release();
  void Clear();
  std::uint64_t Random();
  // Counts a fault that no operation carried.
  void CountStruck();
  FaultDisk::Tally tally() const;

 private:
  // Moves the fault one matching operation on, and says whether it strikes that one.
  bool Advance(Fault& fault);

  Runtime& runtime_;
  const FaultDiskOptions& options_;
  const std::unique_ptr<Condition> released_;
  std::atomic<std::uint64_t> clears_ = 0;
  mutable std::mutex mutex_;  // Guards all below.
  std::mt19937_64 random_;
  std::vector<Fault> faults_;
  std::uint64_t releases_ = 0;
  FaultDisk::Tally tally_;
};

}  // namespace tallyfold
