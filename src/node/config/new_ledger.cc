#include "node/config/new_ledger.h"

#include <memory>
#include <optional>

#include "base/check.h"
#include "replica/voting/permit.h"
#include "tallyfold/directory.h"

namespace tallyfold {

Status DeclareNewLedger(const Path& data_dir) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  TF_ASSIGN(const std::optional<Identity> identity, ReadIdentity(data_dir, *disk));
  if (identity) {
    return Error(Code::kExists, "{} already holds a ledger, so it cannot start a new one",
                 data_dir.string());
  }
  return replica::WritePermit(*disk, data_dir, {Version{0}});
}

}  // namespace tallyfold
