#include "node/config/new_ledger.h"

#include <memory>
#include <optional>

#include "base/check.h"
#include "replica/voting/permit.h"
#include "replica/voting/pin.h"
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

bool WouldFoundLedger(const MemberSetup& setup) {
  const std::optional<PublicKey>& key = setup.member().key;
  const ValidatorSet founders = setup.network.cards->chain().founders();
  if (!key || !founders.PlaceOf(*key)) return false;
  const std::unique_ptr<Disk> disk = NewRealDisk();
  if (const auto stored = ReadIdentity(setup.config.data_dir, *disk); !stored.ok() || *stored)
    return false;
  const Genesis genesis{.ledger_id = setup.network.ledger_id, .validators = founders.validators};
  const Result<replica::Pin> pin = replica::ReadPin(*disk, setup.config.pin, genesis, *key);
  return !pin.ok() || pin->version == Version{0};
}

Status CheckNewLedgerIsNamed(const MemberSetup& setup) {
  if (setup.network.names_its_id || !WouldFoundLedger(setup)) return {};
  return Error(Code::kInvalid,
               "{} names no ledger id, and ledgers with one id accept each other's signatures. "
               "Begin every copy of it with a line such as ledger = \"{}\". If the ledger has "
               "run before, its id is \"{}\": write that",
               setup.config.genesis.string(), DrawLedgerId(), kSharedLedgerId);
}

}  // namespace tallyfold
