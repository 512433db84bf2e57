#include "agreement_model/kept_permits.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum PermitClause;
using enum PermitHarm;

TEST(KeptPermitModel, OneRoundOfPermitsSufficesAndGivesUpNothingUnasked) {
  EXPECT_EQ(SearchKeptPermits(), kNone);
}

TEST(KeptPermitModel, EachClauseIsNeeded) {
  EXPECT_EQ(SearchKeptPermits(kChangeIsTarget), kNeedsPermitsTwice);
  EXPECT_EQ(SearchKeptPermits(kKeepsPermit), kNeedsPermitsTwice);
  EXPECT_EQ(SearchKeptPermits(kUnlessKeyIsAdded), kGivesUpUnasked);
}

}  // namespace
}  // namespace tallyfold::agreement_model
