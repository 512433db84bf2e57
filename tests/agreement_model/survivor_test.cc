#include "agreement_model/survivor.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum SurvivorClause;
using enum SurvivorHarm;

TEST(SurvivorModel, GoingBackByPermitsDoesNoHarm) { EXPECT_EQ(SearchSurvivors(), kNone); }

TEST(SurvivorModel, EachClauseIsNeeded) {
  EXPECT_EQ(SearchSurvivors(kWordBindsOneNode), kAcknowledgedIsGivenUp);
  EXPECT_EQ(SearchSurvivors(kQuorumClosesTerms), kAcknowledgedIsGivenUp);
  EXPECT_EQ(SearchSurvivors(kFenceVoidsLater), kGivenUpIsCopied);
  EXPECT_EQ(SearchSurvivors(kEmptyBlock), kNeverGoesOn);
}

}  // namespace
}  // namespace tallyfold::agreement_model
