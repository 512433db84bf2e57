#include "agreement_model/closings.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum ClosingClause;
using enum ClosingHarm;

constexpr ClosingBounds kWithPins{.blocks = 4, .eras = 3};
constexpr ClosingBounds kWithALostPin{.blocks = 5, .eras = 3, .loses_pin = true};

TEST(ClosingModel, NoPermitOrGoingBackBreaksAChange) {
  const ClosingFinding finding = SearchClosings(kWithALostPin);
  EXPECT_EQ(finding.harm, kNone);
  EXPECT_GT(finding.states, 100'000);
}

TEST(ClosingModel, EachClauseIsNeeded) {
  for (const ClosingClause clause :
       {kPinBarsClosing, kPinBeforeReport, kHandoverVoids, kEpochBeforeEra, kHandoverNamesHeader,
        kCloserRefuses, kNothingBelowHandover}) {
    EXPECT_NE(SearchClosings(kWithPins, clause).harm, kNone) << static_cast<int>(clause);
  }
  EXPECT_EQ(SearchClosings(kWithPins, kEraBeginsPlainly).harm, kDeadlock);
  EXPECT_EQ(SearchClosings(kWithPins, kPermitFinishes).harm, kDeadlock);
  EXPECT_NE(SearchClosings(kWithALostPin, kOneClosing).harm, kNone);
}

}  // namespace
}  // namespace tallyfold::agreement_model
