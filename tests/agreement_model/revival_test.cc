#include "agreement_model/revival.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum RevivalClause;
using enum RevivalHarm;

TEST(RevivalModel, AHistoryThatWasGivenUpDoesNoHarm) { EXPECT_EQ(SearchRevivals(), kNone); }

TEST(RevivalModel, EachClauseIsNeeded) {
  EXPECT_EQ(SearchRevivals(kFenceOfAnswers), kGivenUpIsCopied);
  EXPECT_EQ(SearchRevivals(kFenceBelowVersion), kGivenUpIsCopied);
  EXPECT_EQ(SearchRevivals(kNothingBelowPermit), kGivenUpIsCopied);
  EXPECT_EQ(SearchRevivals(kAwaitCertified), kGivenUpIsServed);
  EXPECT_EQ(SearchRevivals(kOriginsOfOwnCommits), kGivenUpNamesASender);
  for (const RevivalClause clause :
       {kOwnFenceKept, kOwnFenceMade, kFenceBeforeHalt, kHoldersFenceCounts, kNoPermitBelowFence}) {
    EXPECT_EQ(SearchRevivals(clause), kGivenUpIsPermitted) << static_cast<int>(clause);
  }
  for (const RevivalClause clause : {kSnapshotsAreFenced, kNoSnapshotBelowPermit, kExpectedFence}) {
    EXPECT_EQ(SearchRevivals(clause), kGivenUpIsCopied) << static_cast<int>(clause);
  }
  EXPECT_EQ(SearchRevivals(kSearchesForgotten), kRetryRunsTwice);
  EXPECT_EQ(SearchRevivals(kNoFollowerOfEarlierEra), kGivenUpIsCopied);
  EXPECT_EQ(SearchRevivals(kFenceOfFollower), kGivenUpIsServed);
  EXPECT_EQ(SearchRevivals(kPinComparesEras), kGivenUpIsServed);
  EXPECT_EQ(SearchRevivals(kFenceVoidsPin), kNeverHeals);
  EXPECT_EQ(SearchRevivals(kNoteDropped), kKeptGetsNoPermit);
}

}  // namespace
}  // namespace tallyfold::agreement_model
