#include "engine/sealing/intake.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "engine/history/space_margin.h"
#include "engine/lifecycle.h"

namespace tallyfold {
namespace {

// With less, a thread's files would be too small to be worth their syncs and merges.
constexpr std::uint64_t kLeastShareBytes = 16 << 20;
constexpr std::uint64_t kMostThreads = 16;

}  // namespace

Intake::Intake(Lifecycle& lifecycle, std::function<bool()> stopped)
    : lifecycle_(lifecycle),
      site_(lifecycle.site()),
      stopped_(std::move(stopped)),
      memory_bytes_(std::max<std::uint64_t>(FillingBytes(site_.options), 1 << 20)),
      most_threads_(std::clamp<std::uint64_t>(
          std::min<std::uint64_t>(memory_bytes_ / kLeastShareBytes, site_.options.threads / 2), 1,
          kMostThreads)),
      pace_(site_, *lifecycle.gate(), [&lifecycle] { return lifecycle.commits_busy_time(); }) {}

Status Intake::Publish(OlderBatch batch) {
  batch.given_up = stopped_;
  return lifecycle_.AddOlder(std::move(batch));
}

Result<std::vector<MissingMarks>> Intake::FindMissingMarks() const {
  TF_ASSIGN(const Gate::Pass pass, lifecycle_.gate()->Enter());
  return tallyfold::FindMissingMarks(*pass);
}

Result<sealed::Catalog> Intake::FilesOf(std::uint64_t range) const {
  TF_ASSIGN(const Gate::Pass pass, lifecycle_.gate()->Enter());
  return pass->stores->sealed().catalog().Pin()->Part(range);
}

Status Intake::PublishMarks(const sealed::ListedFile& file) {
  return lifecycle_.WithKeeper(
      [&](HistoryKeeper& keeper) { return keeper.AddMarks(file, stopped_); });
}

Result<std::shared_ptr<void>> Intake::Borrow(std::uint64_t bytes) {
  if (!site_.options.lend) return std::shared_ptr<void>();
  TF_ASSIGN(std::shared_ptr<Pin> loan, site_.options.lend({.bytes = bytes, .given_up = stopped_}));
  ++loans_;
  return std::shared_ptr<void>(nullptr, [this, loan](void*) { --loans_; });
}

Status Intake::Yield() {
  if (stopped_()) return Error(Code::kCancelled, "filling in history was cancelled");
  return loans_ > 0 ? Status() : pace_.Yield();
}

Result<std::uint64_t> Intake::ShareOfRoom(std::uint64_t more_bytes) {
  TF_ASSIGN(std::uint64_t free_bytes, site_.disk.FreeBytes(workshop().records_folder));
  for (const std::string& folder : workshop().table_folders) {
    TF_ASSIGN(const std::uint64_t own_bytes, site_.disk.FreeBytes(folder));
    free_bytes = std::min(free_bytes, own_bytes);
  }
  const EngineStatistics statistics = lifecycle_.statistics();
  // A full disk has given up its reserve, and commits wait until twice that is free.
  if (statistics.error.code() == Code::kDiskFull) more_bytes += 2 * ReserveBytes(site_.options);
  const std::uint64_t needed_bytes =
      MarginBytes(free_bytes + statistics.disk_bytes, statistics.stores) + more_bytes;
  if (free_bytes < needed_bytes) return LacksRoom(needed_bytes);
  return (free_bytes - needed_bytes) / most_threads_;
}

}  // namespace tallyfold
