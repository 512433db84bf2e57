#include "agreement_model/rivals.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum RivalClause;
using enum RivalHarm;

TEST(RivalModel, ATermHasAtMostOneStubAndAQuorumListsIt) {
  for (const RivalFinding& finding : {SearchRivalClaims(), SearchStubLists()}) {
    EXPECT_EQ(finding.harm, kNone);
    std::cout << finding.states << " states\n";
  }
}

TEST(RivalModel, EachClauseIsNeeded) {
  EXPECT_EQ(SearchStubLists(kListedAnswers).harm, kUnlistedDisturbs);
  EXPECT_EQ(SearchStubLists(kListedGrants).harm, kUnlistedWins);
  EXPECT_EQ(SearchRivalsInNewEpoch(kOwnEpoch).harm, kTwoWinners);
  for (const RivalClause clause : {kHigherTerm, kSecondGrants, kBootIds, kHealerCloses}) {
    EXPECT_EQ(SearchRivalClaims(clause).harm, kTwoWinners) << static_cast<int>(clause);
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
