#include "replica/lifecycle/halt_fence.h"

#include <optional>

#include "base/check.h"
#include "replica/lifecycle/resync_request.h"

namespace tallyfold::replica {
namespace {

Result<std::optional<HaltRecord>> FindHaltWithFence(Disk& disk, const std::string& directory,
                                                    const std::string& second) {
  TF_ASSIGN(std::optional<HaltRecord> halt, ReadHaltRecord(disk, directory));
  if (halt && halt->has_fence()) return halt;
  if (!second.empty()) {
    TF_ASSIGN(halt, ReadHaltRecord(disk, second));
    if (halt && halt->has_fence()) return halt;
  }
  TF_ASSIGN(halt, ReadLiftedHalt(disk, directory));
  return halt && halt->has_fence() ? halt : std::nullopt;
}

// A later fence may lie beyond the node's commit point, so it prevails only if it voids as much.
FenceRecord WithFenceOf(const HaltRecord& halt, FenceRecord record) {
  if (record.epoch < halt.epoch) record = {.epoch = halt.epoch};
  const bool voids_as_much =
      record.agreed.term >= halt.fence.term && record.agreed.version <= halt.fence.version;
  if (record.epoch == halt.epoch && !voids_as_much) record.agreed = halt.fence;
  return record;
}

}  // namespace

Result<FenceRecord> ReadFenceWithHalts(Disk& disk, const std::string& directory,
                                       const std::string& second) {
  TF_ASSIGN(const std::optional<HaltRecord> halt, FindHaltWithFence(disk, directory, second));
  Result<FenceRecord> found = ReadFence(disk, directory);
  if (!halt) return found;
  if (found.status().code() != Code::kCorrupt) TF_TRY(found.status());
  return WithFenceOf(*halt, found.ok() ? *found : FenceRecord{});
}

Status SaveFenceOfHalt(Disk& disk, const std::string& directory, const std::string& second) {
  TF_ASSIGN(const std::optional<HaltRecord> halt, FindHaltWithFence(disk, directory, second));
  if (!halt) return {};
  const Result<FenceRecord> found = ReadFence(disk, directory);
  if (found.status().code() != Code::kCorrupt) TF_TRY(found.status());
  const FenceRecord whole = WithFenceOf(*halt, found.ok() ? *found : FenceRecord{});
  if (found.ok() && *found == whole) return {};
  return WriteFence(disk, directory, whole).During("noting what was given up");
}

}  // namespace tallyfold::replica
