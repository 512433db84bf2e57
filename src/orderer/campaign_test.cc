#include "orderer/campaign.h"

#include "support/expect.h"

namespace tallyfold::orderer {
namespace {

// A block is named by one letter, and 0 is the genesis.
Hash HashOf(char name) { return {{static_cast<std::uint8_t>(name)}}; }

wire::Grant::Voted Voted(std::uint64_t version, char block, char parent, std::uint64_t term) {
  return {Term{term}, {Version{version}, HashOf(block)}, HashOf(parent)};
}

Certificate Committed(std::uint64_t version, char block) {
  return {{.version = Version{version}, .block = HashOf(block)}};
}

std::string OrderedAgain(const std::vector<wire::Grant>& grants) {
  std::map<NodeId, wire::Grant> by_validator;
  for (const wire::Grant& grant : grants) {
    by_validator[Genesis::Validator(by_validator.size())] = grant;
  }
  std::string names;
  for (const Inheritance::Voted& voted : Inherit(Term{9}, by_validator).blocks) {
    names += static_cast<char>(voted.block.hash.bytes[0]);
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

}  // namespace
}  // namespace tallyfold::orderer
