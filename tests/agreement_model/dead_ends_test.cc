#include "agreement_model/dead_ends.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum DeadEndClause;
using enum DeadEndHarm;

TEST(DeadEndModel, AllGiveUpADeadCertificateAndNoOther) { EXPECT_EQ(SearchDeadEnds(), kNone); }

TEST(DeadEndModel, EachClauseIsNeeded) {
  EXPECT_EQ(SearchDeadEnds(kHearsEveryone), kLastCopyIsGivenUp);
  EXPECT_EQ(SearchDeadEnds(kSeesHalt), kLastCopyIsGivenUp);
  for (const DeadEndClause clause :
       {kUnlessTold, kHearsayNeedsNoHalt, kIgnoresHearsay, kResyncForgets}) {
    EXPECT_EQ(SearchDeadEnds(clause), kWaitsForEver) << static_cast<int>(clause);
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
