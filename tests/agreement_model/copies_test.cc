#include "agreement_model/copies.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum CopyClause;

TEST(CopyModel, NoOldCopyGivesUpACommitUnasked) {
  const CopyFinding finding = SearchCopies(PinMishap::kDamage);
  EXPECT_FALSE(finding.gives_up_unasked);
  EXPECT_GT(finding.states, 100'000);
}

TEST(CopyModel, NorDoesOneWhosePinIsLost) {
  EXPECT_FALSE(SearchCopies(PinMishap::kLoss).gives_up_unasked);
  for (const CopyClause clause : {kLossIsDamage, kStampLoss}) {
    EXPECT_TRUE(SearchCopies(PinMishap::kLoss, clause).gives_up_unasked)
        << static_cast<int>(clause);
  }
}

TEST(CopyModel, EachClauseIsNeeded) {
  for (const CopyClause clause :
       {kPermitNamesPin, kDamageOutdates, kGoingBackNamesPin, kEraNamesPin, kPinBeforeVotes,
        kPinBeforeReport, kRivalIsBehind, kStampDamage}) {
    EXPECT_TRUE(SearchCopies(PinMishap::kDamage, clause).gives_up_unasked)
        << static_cast<int>(clause);
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
