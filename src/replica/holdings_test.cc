#include "replica/holdings.h"

#include <gmock/gmock.h>

namespace tallyfold {
namespace {

using testing::ElementsAre;

VersionRange Range(std::uint64_t first, std::uint64_t last) {
  return {Version{first}, Version{last}};
}

TEST(Holdings, CountsTheHoldersOfEachRange) {
  const std::vector<Holding> members = {
      {Range(0, 40), Custody::kHalted},         {Range(60, 97), Custody::kKeeps, true},
      {Range(80, 100), Custody::kPrunes, true}, {Range(0, 100), Custody::kDiscards, true},
      {Range(120, 130), Custody::kKeeps, true}, {},
  };
  EXPECT_THAT(CountHolders(members, Version{100}),
              ElementsAre(HeldRange{Range(0, 40), 1}, HeldRange{Range(41, 59), 0},
                          HeldRange{Range(60, 79), 1}, HeldRange{Range(80, 100), 2}));
}

TEST(Holdings, ARangeDoesNotEndWhereOneHolderTakesOverFromAnother) {
  const std::vector<Holding> members = {{Range(0, 4)}, {Range(5, 9)}};
  EXPECT_THAT(CountHolders(members, Version{9}), ElementsAre(HeldRange{Range(0, 9), 1}));
  EXPECT_THAT(CountHolders({}, Version{9}), ElementsAre(HeldRange{Range(0, 9), 0}));
}

}  // namespace
}  // namespace tallyfold
