#include "settlement/ledger_id.h"

#include <cstdint>
#include <random>

#include "base/check.h"
#include "merkle/sha256.h"

namespace tallyfold {

std::string DrawLedgerId() {
  std::random_device random;
  return fmt::format("tallyfold-{:016x}", std::uniform_int_distribution<std::uint64_t>()(random));
}

Status CheckIdSuitsOwners(const ValidatorSet& present, const MemberRecord& next) {
  if (present.rules.registrar || !next.rules.registrar || present.ledger != Sha256(kSharedLedgerId))
    return {};
  return Error(Code::kInvalid,
               "other ledgers also have the id {}, and would accept whatever this one's owners "
               "sign. To have a registrar, `export` it into a genesis with an id of its own",
               kSharedLedgerId);
}

}  // namespace tallyfold
