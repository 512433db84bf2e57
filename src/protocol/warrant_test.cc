#include "protocol/warrant.h"

#include <gmock/gmock.h>

#include "protocol/era.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

// A block is named by one letter, and 0 is the genesis.
Hash HashOf(char name) { return {{static_cast<std::uint8_t>(name)}}; }

wire::Grant::Voted Voted(std::uint64_t version, char block, char parent, std::uint64_t term) {
  return {Term{term}, {Version{version}, HashOf(block)}, HashOf(parent)};
}

Certificate Committed(std::uint64_t version, char block) {
  return {{.version = Version{version}, .block = HashOf(block)}};
}

constexpr Term kTerm{9};

SigningKey KeyOf(NodeId member) { return SigningKey::Insecure(std::to_string(Number(member))); }

Genesis GenesisOf(std::size_t validators) {
  Genesis genesis{.ledger_id = "test"};
  for (std::size_t i = 0; i < validators + 2; ++i) {
    (i < validators ? genesis.validators : genesis.stubs)
        .push_back(KeyOf(Genesis::Validator(i)).public_key());
  }
  return genesis;
}

// "?" if they leave it open.
std::string OrderedAgain(const std::vector<wire::Grant>& grants, std::size_t validators = 4,
                         Term term = kTerm) {
  Pledges pledges;
  for (const wire::Grant& grant : grants) {
    const NodeId validator = Genesis::Validator(pledges.size());
    pledges[validator] = PledgeOf(validator, grant);
  }
  const std::optional<Heritage> heritage = Inherit(GenesisOf(validators), term, pledges);
  if (!heritage) return "?";
  std::string names;
  for (const LatestVote& latest : heritage->blocks) {
    names += static_cast<char>(latest.vote.block.hash.bytes[0]);
  }
  return names;
}

TEST(Inherit, TakesEvenASingleVote) {
  EXPECT_EQ(OrderedAgain({{}, {}, {}}), "");
  EXPECT_EQ(OrderedAgain({{}, {.voted = {Voted(1, 'a', 0, 1), Voted(2, 'b', 'a', 1)}}, {}}), "ab");
}

TEST(Inherit, TheHighestTermBeatsTheMostVotes) {
  const wire::Grant old{.voted = {Voted(1, 'a', 0, 1)}};
  EXPECT_EQ(OrderedAgain({old, {.voted = {Voted(1, 'x', 0, 2)}}, old}), "x");
}

TEST(Inherit, StopsWhereTheBlocksNoLongerChain) {
  const wire::Grant old{.voted = {Voted(1, 'a', 0, 1), Voted(2, 'b', 'a', 1)}};
  EXPECT_EQ(OrderedAgain({old, {.voted = {Voted(1, 'x', 0, 2)}}}), "x");
  EXPECT_EQ(OrderedAgain({{.voted = {Voted(1, 'a', 0, 1), Voted(3, 'c', 'b', 1)}}}), "a");
}

TEST(Inherit, StartsAboveTheHighestCommitPoint) {
  const wire::Grant behind{
      .voted = {Voted(1, 'a', 0, 1), Voted(2, 'b', 'a', 1), Voted(3, 'c', 'b', 1)}};
  EXPECT_EQ(OrderedAgain({behind, {.certificate = Committed(2, 'b')}}), "c");
  EXPECT_EQ(OrderedAgain({behind, {.certificate = Committed(2, 'y')}}), "");
}

TEST(Inherit, DropsAChangeOnlyOfAnEarlierEra) {
  wire::Grant grant{.voted = {Voted(1, 'a', 0, 1), Voted(2, 'c', 'a', 1)}};
  grant.voted.back().ends_epoch = true;
  EXPECT_EQ(OrderedAgain({grant}), "ac");
  EXPECT_EQ(OrderedAgain({grant}, 4, NextEra(kTerm)), "a");
}

TEST(Inherit, OfTwoBlocksInOneTermKeepsTheOneThatMayBeCertified) {
  const wire::Grant x{.voted = {Voted(1, 'x', 0, 1)}};
  const wire::Grant y{.voted = {Voted(1, 'y', 0, 1)}};
  EXPECT_EQ(OrderedAgain({x, y, y}), "y");
  EXPECT_EQ(OrderedAgain({y, x, x}), "x");
  EXPECT_EQ(OrderedAgain({x, y, {.can_vote = false}}), "?");
  EXPECT_EQ(OrderedAgain({x, y, {.can_vote = false}, y}), "y");
}

TEST(Inherit, AQuorumThatCanVoteLeavesNothingOpenAndNorDoesEveryone) {
  const Genesis genesis = GenesisOf(7);
  for (const std::size_t heard : {5, 7}) {
    for (std::size_t xs = 0; xs <= heard; ++xs) {
      for (std::size_t ys = 0; xs + ys <= heard; ++ys) {
        std::vector<wire::Grant> grants(heard, {.can_vote = heard == genesis.quorum()});
        for (std::size_t i = 0; i < xs + ys; ++i)
          grants[i].voted = {Voted(1, i < xs ? 'x' : 'y', 0, 1)};
        EXPECT_NE(OrderedAgain(grants, 7), "?") << xs << " against " << ys << " of " << heard;
      }
    }
  }
}

class Warrants : public testing::Test {
 protected:
  Warrants() {
    pledges_.begin()->second = {.base = {Version{1}, HashOf('a')},
                                .certified_in = Term{1},
                                .voted = {Voted(2, 'b', 'a', 1), Voted(3, 'c', 'b', 1)}};
  }

  wire::Warrant Make() const {
    return MakeWarrant(genesis_, stub_, kTerm, pledges_, [](NodeId signer, std::string_view text) {
      return KeyOf(signer).Sign(text);
    });
  }
  Result<Heritage> Check(const wire::Warrant& warrant) const {
    return CheckWarrant(*view_, stub_, kTerm, warrant);
  }

  const Genesis genesis_ = GenesisOf(4);
  const NodeId stub_ = genesis_.Stub(0);
  const std::shared_ptr<const EpochView> view_ = EpochView::First(genesis_, {}, NodeId{0});
  Pledges pledges_ = EmptyPledges(genesis_);
};

TEST_F(Warrants, BindEveryVersionToTheInheritedChain) {
  const Result<Heritage> heritage = Check(Make());
  ASSERT_OK(heritage);
  std::string required;
  for (std::uint64_t version = 0; version <= 4; ++version) {
    required += static_cast<char>(heritage->RequiredFor(Version{version}).hash.bytes[0]);
  }
  EXPECT_EQ(required, "aabcc");
}

TEST_F(Warrants, ServeNoOtherTermStubOrLedger) {
  EXPECT_FALSE(CheckWarrant(*view_, stub_, Next(kTerm), Make()).ok());
  EXPECT_FALSE(CheckWarrant(*view_, genesis_.Stub(1), kTerm, Make()).ok());
  Genesis other = genesis_;
  other.ledger_id = "other";
  EXPECT_FALSE(CheckWarrant(*EpochView::First(other, {}, NodeId{0}), stub_, kTerm, Make()).ok());
}

TEST_F(Warrants, CannotBeEdited) {
  const std::vector<std::function<void(wire::Warrant&)>> edits = {
      [](wire::Warrant& warrant) { warrant.pledges.pop_back(); },
      [](wire::Warrant& warrant) { warrant.pledges[0] = warrant.pledges[1]; },
      [](wire::Warrant& warrant) { warrant.pledges[0].validator = NodeId{4}; },
      [](wire::Warrant& warrant) { warrant.pledges[0].voted.pop_back(); },
      [](wire::Warrant& warrant) { warrant.pledges[0].voted.back().ends_epoch = true; },
      [](wire::Warrant& warrant) { warrant.pledges[0].base = {}; },
      [](wire::Warrant& warrant) { warrant.pledges[1].fence = {Term{2}, Version{1}}; },
      [](wire::Warrant& warrant) { warrant.pledges[1].can_vote = true; },
      [](wire::Warrant& warrant) { warrant.roll.back() = wire::Ticket{1}; },
      [](wire::Warrant& warrant) { warrant.roll.clear(); },
      [](wire::Warrant& warrant) { warrant.returned = Committed(4, 'x'); },
  };
  for (std::size_t i = 0; i < edits.size(); ++i) {
    wire::Warrant warrant = Make();
    edits[i](warrant);
    EXPECT_TRUE(HasCode(Check(warrant), Code::kCorrupt)) << "edit " << i;
  }
}

TEST_F(Warrants, CountNoGrantFromOutsideTheRollOrFromAHistoryThatWasGivenUp) {
  wire::Pledge& last = pledges_.rbegin()->second;
  last.ticket = wire::Ticket{1};
  EXPECT_THAT(Check(Make()).status().message(), testing::HasSubstr("outside the first round"));
  last = {.fence = {Term{2}, Version{0}}};
  EXPECT_THAT(Check(Make()).status().message(), testing::HasSubstr("given up"));
  last = {.blank = true};
  EXPECT_OK(Check(Make()));
  pledges_.begin()->second.blank = true;
  EXPECT_THAT(Check(Make()).status().message(), testing::HasSubstr("too few"));
}

}  // namespace
}  // namespace tallyfold
