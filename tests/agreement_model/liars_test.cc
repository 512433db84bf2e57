#include "agreement_model/liars.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum LiarClause;

TEST(LiarModel, NoStubsFork) {
  const LiarFinding finding = SearchLiars(2);
  EXPECT_FALSE(finding.forks);
  EXPECT_FALSE(finding.stays_open);
  EXPECT_TRUE(finding.inherits);
}

TEST(LiarModel, EachClauseIsNeeded) {
  for (const LiarClause clause : {kCheckWarrant, kSignRoll, kSecretTickets, kCountRivals,
                                  kAllowForLosses, kHealersCount, kRejoinsBeyond, kRejoinsInTerm}) {
    EXPECT_TRUE(SearchLiars(2, clause).forks) << static_cast<int>(clause);
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
