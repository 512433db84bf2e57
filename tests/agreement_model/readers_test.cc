#include "agreement_model/readers.h"

#include <gtest/gtest.h>

namespace tallyfold::agreement_model {
namespace {

using enum ReaderClause;
using enum ReaderHarm;

TEST(ReaderModel, NothingThatWasShownGoesUnasked) { EXPECT_EQ(SearchReaders(), kNone); }

TEST(ReaderModel, EachClauseIsNeeded) {
  EXPECT_EQ(SearchReaders(kReportAwaitsPin), kTakenBackUnasked);
  EXPECT_EQ(SearchReaders(kReadAwaitsPin), kTakenBackUnasked);
  EXPECT_EQ(SearchReaders(kQuorumOfPins), kTakenBackUnasked);
  EXPECT_EQ(SearchReaders(kPinCoversStart), kStaleRead);
  EXPECT_EQ(SearchReaders(kPinCoversHealing), kStaleRead);
}

}  // namespace
}  // namespace tallyfold::agreement_model
