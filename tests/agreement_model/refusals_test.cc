#include "agreement_model/refusals.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum RefusalClause;

TEST(RefusalModel, AnHonestStubGetsPastEveryBlock) {
  const RefusalFinding finding = SearchRefusals();
  EXPECT_TRUE(finding.is_harmless());
  EXPECT_GT(finding.cases, 900);
}

TEST(RefusalModel, EachClauseIsNeeded) {
  for (const RefusalClause clause : {kCheckTicks, kOwnLogCounts, kBackingCounts, kBackingIsOfMany,
                                     kAvoidHolders, kDropUndecodable}) {
    EXPECT_FALSE(SearchRefusals(clause).is_harmless()) << static_cast<int>(clause);
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
