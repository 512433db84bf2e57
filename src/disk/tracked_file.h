#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <span>
#include <string>

#include "disk/fault.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// One file under the fault disk, with enough of its past to say what the device holds. Each sector
// is in one of three states:
//
//   durable   the device has what the cache shows
//   dirty     a sync will write it, and a power cut may keep it, lose it or garble it
//   dropped   a failed sync gave up on it: it reads back, no sync writes it, a power cut loses it
//
// Any thread may call any method.
class TrackedFile {
 public:
  explicit TrackedFile(std::unique_ptr<File> cache) : cache_(std::move(cache)) {}

  // What reads see.
  File& cache() const { return *cache_; }
  bool durable() const;

  Status Write(std::uint64_t offset, std::span<const char> bytes);
  Status Truncate(std::uint64_t size_bytes);
  Status Sync();
  // Writes each dirty sector with this chance, and drops the others.
  void FailSync(double chance, std::mt19937_64& random);
  // Makes the cache show what the device might hold after a power cut.
  Status LosePower(Survival survival, std::mt19937_64& random);

 private:
  enum class State : std::uint8_t { kDirty, kTruncated, kDropped };
  struct Sector {
    State state = State::kDirty;
    std::string durable_bytes;  // Empty stands for zeros.
  };

  Status Remember(std::uint64_t begin, std::uint64_t end, State state);
  Result<std::uint64_t> SurvivingSize(Survival survival, std::mt19937_64& random);

  const std::unique_ptr<File> cache_;
  mutable std::mutex mutex_;                   // Guards all below.
  std::map<std::uint64_t, Sector> sectors_;    // Those that are not durable, by offset.
  std::optional<std::uint64_t> durable_size_;  // Set from the first change until a sync.
  std::uint64_t smallest_size_ = 0;            // Over the same time.
};

}  // namespace tallyfold
