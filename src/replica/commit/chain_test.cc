#include "replica/commit/chain.h"

#include "support/expect.h"

namespace tallyfold::replica {
namespace {

using Authority = Chain::Authority;
using wire::IdOf;

std::vector<BlockPointer> Branch(BlockId parent, std::size_t length, const std::string& contents) {
  std::vector<BlockPointer> blocks;
  while (blocks.size() < length) {
    ByteList transactions;
    transactions.Add(contents);
    blocks.push_back(MakeBlock(Next(parent.version), parent.hash, std::move(transactions)));
    parent = IdOf(*blocks.back());
  }
  return blocks;
}

void AddAll(Chain& chain, const std::vector<BlockPointer>& blocks) {
  for (const BlockPointer& block : blocks) chain.AddStray(block, Time());
}

TEST(Chain, NamesTheNewestMissingBlockAndJoinsUpWhenItComes) {
  Chain chain(1 << 20);
  const auto blocks = Branch({}, 4, "x");
  AddAll(chain, {blocks[0], blocks[3]});
  EXPECT_EQ(chain.Follow(IdOf(*blocks[3]), Authority::kStub).missing, IdOf(*blocks[2]));
  EXPECT_EQ(chain.tip(), BlockId{});
  AddAll(chain, blocks);
  EXPECT_EQ(chain.Follow(IdOf(*blocks[3]), Authority::kStub).through, Version{4});
  EXPECT_EQ(chain.Follow(IdOf(*blocks[1]), Authority::kStub).replaced, 0);
  EXPECT_EQ(chain.tip(), IdOf(*blocks[3]));
}

TEST(Chain, AStubReplacesOnlyWhatIsNotCertified) {
  Chain chain(1 << 20);
  const auto x = Branch({}, 3, "x");
  const auto early_fork = Branch({}, 3, "y");
  const auto late_fork = Branch(IdOf(*x[0]), 1, "z");
  for (const auto& branch : {x, early_fork, late_fork}) AddAll(chain, branch);
  chain.Follow(IdOf(*x[2]), Authority::kStub);
  chain.Follow(IdOf(*x[0]), Authority::kCertificate);

  EXPECT_TRUE(chain.Follow(IdOf(*early_fork[2]), Authority::kStub).contradicts);
  const Chain::Reached reached = chain.Follow(IdOf(*late_fork[0]), Authority::kStub);
  EXPECT_EQ(reached.replaced, 2);
  EXPECT_EQ(reached.kept, Version{1});
  EXPECT_EQ(chain.Find(IdOf(*x[2])), x[2]);

  chain.Rebase(IdOf(*x[0]));
  EXPECT_TRUE(chain.Follow(IdOf(*early_fork[2]), Authority::kCertificate).contradicts);
}

TEST(Chain, BlocksOfEndedTermsDoNotCrowdOutTheLiveTerms) {
  Chain chain(1 << 20);
  // Each was left above a gap, at versions that the live term has yet to reach.
  for (const char term : {'a', 'b', 'c'}) {
    AddAll(chain, Branch({Version{5}}, 6, std::string(1 << 20, term)));
  }
  const auto live = Branch({}, 4, std::string(2 << 20, 'x'));
  // As a fetch goes: the head comes, and then each block that is found to be missing.
  for (auto block = live.rbegin(); block != live.rend(); ++block) {
    EXPECT_EQ(chain.Follow(IdOf(*live.back()), Authority::kStub).missing, IdOf(**block));
    chain.AddStray(*block, Time());
  }
  EXPECT_EQ(chain.Follow(IdOf(*live.back()), Authority::kStub, true).through, Version{4});
}

TEST(Chain, ALargeBlockIsKeptBesideAnEndedTermsWhicheverHashIsLower) {
  const auto first = Branch({}, 1, std::string(17 << 20, 'x'));
  const auto second = Branch({}, 1, std::string(17 << 20, 'y'));
  for (const auto& [ended, live] : {std::pair(first[0], second[0]), {second[0], first[0]}}) {
    Chain chain(1 << 20);
    AddAll(chain, {ended, live});
    EXPECT_EQ(chain.Follow(IdOf(*live), Authority::kStub).through, Version{1});
    EXPECT_EQ(chain.Find(IdOf(*ended)), nullptr);
  }
}

TEST(Chain, EveryPartIsBounded) {
  Chain chain(10'000);
  const auto blocks = Branch({}, 2000, std::string(1000, 'x'));
  AddAll(chain, {blocks.begin(), blocks.begin() + 100});
  EXPECT_LE(chain.Follow(IdOf(*blocks[99]), Authority::kStub).through, Version{10});
  EXPECT_TRUE(chain.full());
  EXPECT_EQ(chain.Follow(IdOf(*blocks[99]), Authority::kCertificate, true).through, Version{100});

  chain.Rebase(IdOf(*blocks[99]));
  EXPECT_NE(chain.At(Version{100}), nullptr);
  EXPECT_EQ(chain.At(Version{80}), nullptr);

  AddAll(chain, blocks);
  EXPECT_EQ(chain.Find(IdOf(*blocks[100])), nullptr);
  EXPECT_EQ(chain.Find(IdOf(*blocks[1999])), blocks[1999]);
  EXPECT_EQ(chain.Extend(blocks[100]).through, Version{101});
}

}  // namespace
}  // namespace tallyfold::replica
