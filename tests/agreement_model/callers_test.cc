#include "agreement_model/callers.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum CallerClause;

TEST(CallerModel, ANewcomerThatIsBackWithinTwoSecondsIsHeard) { EXPECT_FALSE(EndedEpochCommits()); }

TEST(CallerModel, EachClauseIsNeeded) {
  for (const CallerClause clause : {kPushesHandovers, kCallsOften, kListens, kListensForCall}) {
    EXPECT_TRUE(EndedEpochCommits(clause)) << static_cast<int>(clause);
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
