#pragma once

// An owner's signature names a ledger only by its id, so it is good in every ledger that has that
// id. Hence no network in which owners can sign gets an id by default that another could have:
//
//   a generated network   draws an id, unless it is a local one with no rules
//   a written genesis     founds nothing until it names an id
//   the shared id         is given no registrar by a change, and so never gains owners

#include <string>
#include <string_view>

#include "settlement/change.h"

namespace tallyfold {

// That of `replay`, of local clusters with no rules, and of older ledgers whose genesis names none.
inline constexpr std::string_view kSharedLedgerId = "tallyfold-dev";

std::string DrawLedgerId();

// kInvalid if the change gives a ledger with the shared id its first registrar. It is checked
// before ordering, and not by execution, since a ledger that has had such a change keeps its roots.
Status CheckIdSuitsOwners(const ValidatorSet& present, const MemberRecord& next);

}  // namespace tallyfold
