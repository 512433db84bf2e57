#pragma once

// A finite model of what follows permits (A9, A11), which the model of agreement leaves out. It
// shares no code with the node, and tries every case within its bounds.
//
// There are two histories. They share the first versions, and the later era gave up the rest of the
// earlier one. One node still holds each, and all other disks are lost or old.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

// Each is a part of the rules that the model can leave out, to show that it is needed.
enum class RevivalClause : std::uint8_t {
  kFenceOfAnswers,       // A permit's command takes fences from nodes on other machines too.
  kFenceBelowVersion,    // A later era's certificate voids an earlier era's of the same version.
  kNothingBelowPermit,   // Among blank disks, no report below the permit is followed.
  kAwaitCertified,       // A left-out node waits until the stub has certified as much as it holds.
  kOriginsOfOwnCommits,  // An earlier era says whose a version is only as far as it is the node's.
};

enum class RevivalHarm : std::uint8_t {
  kNone,
  kGivenUpIsCopied,
  kGivenUpIsServed,
  kGivenUpNamesASender,
};

RevivalHarm SearchRevivals(std::optional<RevivalClause> without = {});

}  // namespace tallyfold::agreement_model
