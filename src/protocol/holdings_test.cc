#include "protocol/holdings.h"

#include <gmock/gmock.h>

namespace tallyfold {
namespace {

using testing::ElementsAre;
using Stage = ReadBackProgress::Stage;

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

TEST(Holdings, HistoryBelowAGapCountsAndTheGapDoesNot) {
  const Holding holding{.versions = Range(20, 30), .older = {Range(2, 4), Range(8, 9)}};
  EXPECT_EQ(holding.Gaps(/*keeps_all=*/true),
            (std::vector{Range(0, 1), Range(5, 7), Range(10, 19)}));
  EXPECT_EQ(holding.Gaps(/*keeps_all=*/false), (std::vector{Range(5, 7), Range(10, 19)}));
  const std::vector<HeldRange> expected = {{Range(0, 1), 0},   {Range(2, 4), 1},
                                           {Range(5, 7), 0},   {Range(8, 9), 1},
                                           {Range(10, 19), 0}, {Range(20, 30), 1}};
  EXPECT_EQ(CountHolders(std::vector{holding}, Version{30}), expected);
  const std::vector<NamedHolding> peers = {{"north", holding, Header{}, false, Stage::kWhole}};
  EXPECT_TRUE(CheckHeldElsewhere({Stake::Kind::kVersions, Range(2, 4)}, peers).ok());
  EXPECT_EQ(CheckHeldElsewhere({Stake::Kind::kVersions, Range(2, 9)}, peers).code(), Code::kDenied);
}

TEST(Holdings, OnlyAPeerThatKeepsAllOfItAllowsADiscard) {
  const Stake stake{Stake::Kind::kVersions, Range(10, 500)};
  const std::vector<std::pair<Holding, std::string>> rows = {
      {{Range(10, 500)}, ""},
      {{Range(0, 600)}, ""},
      {{Range(11, 600)}, "north holds only versions 11 to 600"},
      {{Range(0, 499)}, "north holds only versions 0 to 499"},
      {{}, "north holds nothing"},
      {{Range(0, 600), Custody::kPrunes}, "north prunes"},
      {{Range(0, 600), Custody::kDiscards}, "north is being resynced"},
      {{Range(0, 600), Custody::kDamaged}, "north is damaged"},
      {{Range(0, 600), Custody::kHalted}, "north is halted"},
  };
  for (const auto& [holding, reason] : rows) {
    const Status verdict = CheckHeldElsewhere(
        stake, std::vector<NamedHolding>{{"north", holding, stake.header, false, Stage::kWhole}});
    EXPECT_EQ(verdict.code(), reason.empty() ? Code::kOk : Code::kDenied) << reason;
    EXPECT_THAT(verdict.message(), testing::HasSubstr(reason));
  }
  EXPECT_FALSE(CheckHeldElsewhere(stake, {}).ok());
  EXPECT_TRUE(CheckHeldElsewhere({Stake::Kind::kNothing}, {}).ok());
}

TEST(Holdings, TheSameNumbersAreNotEnough) {
  const Header own{.version = Version{500}, .accumulator_size = 900};
  const Stake stake = StakeOf(Version{10}, Committed{own});
  std::vector<NamedHolding> peers = {{"north", {Range(0, 600)}}};
  peers[0].read_back = Stage::kWhole;
  EXPECT_TRUE(IsWorthAsking(stake, peers[0]));
  EXPECT_THAT(CheckHeldElsewhere(stake, peers).message(), testing::HasSubstr("did not show"));
  peers[0].header = Header{.version = Version{500}, .accumulator_size = 901};
  EXPECT_THAT(CheckHeldElsewhere(stake, peers).message(), testing::HasSubstr("another history"));
  peers[0].header = own;
  EXPECT_TRUE(CheckHeldElsewhere(stake, peers).ok());
}

TEST(Holdings, StoresThatCannotBeReadNeedAPeerWithTheWholeLedger) {
  std::vector<NamedHolding> peers = {{"synced", {Range(900, 1000)}}, {"lagging", {Range(0, 5)}}};
  for (NamedHolding& peer : peers) peer.read_back = Stage::kWhole;
  EXPECT_FALSE(CheckHeldElsewhere({Stake::Kind::kUnknown}, peers).ok());
  peers.push_back({.name = "whole", .holding = {Range(0, 999)}, .read_back = Stage::kWhole});
  EXPECT_TRUE(CheckHeldElsewhere({Stake::Kind::kUnknown}, peers).ok());
}

TEST(Holdings, APeerCountsOnlyOnceItHasReadItsStoresBack) {
  for (const Stake& stake : {Stake{Stake::Kind::kVersions, Range(10, 500)}, Stake{}}) {
    std::vector<NamedHolding> peers = {{"north", {Range(0, 600)}, stake.header}};
    for (const Stage stage : {Stage::kUnderWay, Stage::kFailed, Stage::kWhole}) {
      peers[0].read_back = stage;
      EXPECT_EQ(AwaitsReadBack(stake, peers, peers[0]), stage == Stage::kUnderWay);
      EXPECT_EQ(CheckHeldElsewhere(stake, peers).ok(), stage == Stage::kWhole);
    }
  }
}

}  // namespace
}  // namespace tallyfold
