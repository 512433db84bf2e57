#include "replica/side_files.h"

#include "replica/lifecycle/given_up.h"
#include "replica/lifecycle/halt_fence.h"

namespace tallyfold::replica {

Result<RestoreRecord> SideFiles::Restore() const { return ReadRestoreRecord(disk_, directory_); }

Result<std::optional<HaltRecord>> SideFiles::Halt() const {
  return ReadHaltRecord(disk_, directory_);
}

Result<std::optional<ResyncRequest>> SideFiles::Resync() const {
  return ReadResyncRequest(disk_, directory_);
}

Result<FenceRecord> SideFiles::Fences(const std::string& second) const {
  return ReadFenceWithHalts(disk_, directory_, second);
}

Result<Version> SideFiles::GivenUp() const { return ReadGivenUp(disk_, directory_); }

Result<Version> SideFiles::Reached() const { return ReadReached(disk_, directory_); }

Result<std::optional<Permit>> SideFiles::Permission() const {
  return ReadPermit(disk_, directory_);
}

}  // namespace tallyfold::replica
