// A stub that tries to replace a certified block (A15). The test plays the first stub, and the
// standby is a real one.

#include <gmock/gmock.h>

#include <random>

#include "protocol/era.h"
#include "sim/liar.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Ending = Cluster::Ending;

const std::vector<NodeId> kValidators = {kA, kB, kC, kD};
const std::vector<NodeId> kNodes = {kA, kB, kC, kD, kFollower};
constexpr Term kFirst{1};
constexpr Term kNext{3};

void RunWithLiar(const std::function<void(Scenario&, Liar&)>& body, std::uint64_t seed = 1) {
  Scenario::Run(
      [&](Scenario& s) {
        s.Bring(kNodes);
        Liar liar(s);
        body(s, liar);
      },
      seed);
}

void ExpectStandbyToKeep(Scenario& s, const BlockPointer& block) {
  s.Start(kStandby);
  s.AwaitServing(kNodes);
  s.AwaitServing(kNodes, s.Pay(kB));
  for (const NodeId node : kNodes) {
    const Result<Header> header = s.replica(node)->engine()->HeaderAt(block->version);
    ASSERT_OK(header);
    EXPECT_EQ(header->block, block->hash);
  }
}

TEST(LyingStub, CannotHaveTwoBlocksCertifiedForOneVersion) {
  // Whether or not the granters include one that has committed the first.
  for (const std::vector<NodeId>& granters : {std::vector{kA, kB, kC}, std::vector{kB, kC, kD}}) {
    RunWithLiar([&](Scenario& s, Liar& liar) {
      const BlockPointer first = s.BlockAfter(nullptr, "first");
      const BlockPointer second = s.BlockAfter(nullptr, "second");
      const wire::Warrant old = liar.Win(kFirst, kValidators);
      liar.Order(kFirst, old, first, {kA, kB, kC});
      liar.Publish(kFirst, old, first, {kA});
      ASSERT_EQ(s.CommittedAt(kA), Version{1});

      const wire::Warrant won = liar.Win(kNext, granters);
      wire::Warrant edited = won;
      for (wire::Pledge& pledge : edited.pledges) {
        pledge.base = {};
        pledge.voted.clear();
      }
      for (const wire::Warrant& warrant : {{}, old, edited, won}) {
        liar.Order(kNext, warrant, second, kValidators);
      }
      s.Sleep(1s);
      EXPECT_TRUE(s.VotesFor(second, kNext).votes.empty());
      ExpectStandbyToKeep(s, first);
    });
  }
}

TEST(LyingStub, GetsNoVoteForAChainThatItChangesWithinATerm) {
  RunWithLiar([](Scenario& s, Liar& liar) {
    const BlockPointer first = s.BlockAfter(nullptr, "first");
    const BlockPointer rival = s.BlockAfter(nullptr, "rival");
    const BlockPointer child = s.BlockAfter(rival, "child");
    const wire::Warrant warrant = liar.Win(kFirst, kValidators);
    liar.Order(kFirst, warrant, first, kValidators);
    ASSERT_TRUE(liar.IsCertified(first, kFirst));
    for (const BlockPointer& block : {rival, child})
      liar.Order(kFirst, warrant, block, kValidators);
    s.Sleep(1s);
    EXPECT_TRUE(s.VotesFor(rival, kFirst).votes.empty());
    EXPECT_TRUE(s.VotesFor(child, kFirst).votes.empty());
    ExpectStandbyToKeep(s, first);
  });
}

// Each block has one holder among those that are up, and the third has forgotten which it voted
// for.
TEST(LyingStub, TwoBlocksInOneTermAndALostDiskCostOnlyAWait) {
  for (const bool is_swapped : {false, true}) {
    RunWithLiar([&](Scenario& s, Liar& liar) {
      const BlockPointer certified = s.BlockAfter(nullptr, is_swapped ? "one" : "other");
      const BlockPointer rival = s.BlockAfter(nullptr, is_swapped ? "other" : "one");
      const wire::Warrant warrant = liar.Win(kFirst, kValidators);
      liar.Order(kFirst, warrant, certified, {kA, kB, kC});
      liar.Order(kFirst, warrant, rival, {kD});
      ASSERT_TRUE(liar.IsCertified(certified, kFirst));
      s.Stop(kB, Ending::kKill);
      s.Stop(kC, Ending::kKill);
      s.Wipe(kC);
      s.Start(kC);
      s.Start(kStandby);
      s.Sleep(10s);
      EXPECT_FALSE(s.StatusOf(kC).healed);
      EXPECT_FALSE(s.StubStatusOf(kStandby).ordering);
      EXPECT_THAT(s.Log(), HasSubstr("ordered two blocks for one version"));
      s.Stop(kStandby, Ending::kKill);
      s.Start(kB);
      ExpectStandbyToKeep(s, certified);
    });
  }
}

// Each validator forgets its grant in turn, so no quorum ever holds the term.
TEST(LyingStub, CannotGatherAWarrantFromDisksThatAreLostInTurn) {
  RunWithLiar([](Scenario& s, Liar& liar) {
    wire::Warrant gathered;
    for (const NodeId validator : {kA, kB, kC}) {
      gathered.roll = liar.Claim(kNext, {validator}, gathered.roll);
      liar.AskAgain(kNext, {validator}, gathered);
      s.Stop(validator, Ending::kKill);
      s.Wipe(validator);
      s.Bring({validator});
    }
    ASSERT_EQ(gathered.pledges.size(), 3);
    const BlockPointer first = s.BlockAfter(nullptr, "first");
    const BlockPointer second = s.BlockAfter(nullptr, "second");
    liar.Order(kFirst, liar.Win(kFirst, kValidators), first, kValidators);
    ASSERT_TRUE(liar.IsCertified(first, kFirst));
    liar.Order(kNext, gathered, second, kValidators);
    EXPECT_TRUE(s.VotesFor(second, kNext).votes.empty());
    ExpectStandbyToKeep(s, first);
  });
}

TEST(LyingStub, CanNeitherBeginAnEraNorUseUpTheTermsNorDrawAFence) {
  RunWithLiar([](Scenario& s, Liar& liar) {
    const BlockPointer first = s.BlockAfter(nullptr, "first");
    const wire::Warrant warrant = liar.Win(kFirst, kValidators);
    liar.Order(kFirst, warrant, first, kNodes);
    liar.Publish(kFirst, warrant, first, kNodes);
    for (const Term term : {NextEra(kFirst), Term{UINT64_MAX}}) {
      EXPECT_TRUE(liar.Win(term, kValidators).pledges.empty());
      const wire::Ask as_healer{.raise_to = term, .badge = wire::BadgeOf(s.genesis(), kStub)};
      s.Sleep(500ms);
      for (const NodeId asker : {kStub, kFollower})
        s.network().Inject(asker, kA, wire::Encode(as_healer));
      s.Announce({.term = term, .fence = {term, Version{0}}, .warrant = warrant}, kNodes);
      s.Announce({.term = kFirst, .fence = {term, Version{0}}, .warrant = warrant}, kNodes);
    }
    s.Announce(
        {.term = kNext, .fence = {kNext, Version{0}}, .warrant = liar.Win(kNext, kValidators)},
        kNodes);
    for (const NodeId node : kNodes) {
      EXPECT_EQ(s.StatusOf(node).term, kNext);
      EXPECT_EQ(s.StatusOf(node).fence, Fence{});
    }
    // The furthest that it can go leaves the standby its terms.
    ASSERT_EQ(liar.Win(MiddleOfEra(kFirst), kValidators).pledges.size(), 4);
    s.Start(kStandby);
    s.Announce({.term = Term{UINT64_MAX}, .warrant = warrant}, {kStandby});
    s.AwaitServing(kNodes, s.Pay(kB));
    EXPECT_EQ(EraOf(s.StatusOf(kB).term), 0);
  });
}

// A term may last for weeks, and three days of it would otherwise buy an era with one claim.
TEST(LyingStub, SavesUpNoTermsWhileItClaimsNone) {
  RunWithLiar([](Scenario& s, Liar& liar) {
    const auto past_middle = [](std::uint64_t terms) {
      return Term{Number(MiddleOfEra(kFirst)) + terms};
    };
    s.Sleep(100s);
    EXPECT_TRUE(liar.Win(past_middle(3000), kValidators).pledges.empty());
    EXPECT_EQ(liar.Win(past_middle(1000), kValidators).pledges.size(), 4);
  });
}

TEST(LyingStub, ARestartUndoesAnySeatThatItInvents) {
  RunWithLiar([](Scenario& s, Liar& liar) {
    const wire::Warrant warrant = liar.Win(kFirst, kValidators);
    for (const std::uint64_t number : {UINT64_MAX - UINT32_MAX, UINT64_MAX}) {
      const wire::Seating invented{.validator = kA, .seat = {number}, .progress = UINT64_MAX};
      s.Announce({.term = kFirst, .seatings = {invented}, .warrant = warrant}, kValidators);
      for (const NodeId validator : kValidators)
        s.network().Inject(kStub, validator, wire::Encode(wire::Seated{invented}));
    }
    s.Sleep(1s);
    s.Stop(kA, Ending::kClean);
    s.Bring({kA, kStandby});
    s.Stop(kD, Ending::kKill);
    EXPECT_EQ(s.Pay(kA), Version{1});
  });
}

TEST(LyingStub, CannotPassAnotherTransactionsReceiptOffAsAPayments) {
  RunWithLiar([](Scenario& s, Liar& liar) {
    const wire::Warrant warrant = liar.Win(kFirst, kValidators);
    s.Announce({.term = kFirst, .warrant = warrant}, kNodes);
    const auto answer = std::make_shared<std::optional<Result<Acknowledgement>>>();
    s.replica(kB)->Submit(s.NextPayment(), kPatience,
                          [answer](Result<Acknowledgement> given) { *answer = std::move(given); });
    s.Await([&] { return !liar.offers().empty(); });
    const wire::Offer offer = liar.offers().front();
    const BlockPointer other = s.BlockAfter(nullptr, "other");
    const wire::Placements placed{.term = kFirst,
                                  .stream_id = offer.stream.id,
                                  .placements = {{offer.number, wire::IdOf(*other)}}};
    s.network().Inject(kStub, kB, wire::Encode(placed));
    liar.Order(kFirst, warrant, other, kNodes);
    liar.Publish(kFirst, warrant, other, kNodes);
    s.Await([&] { return answer->has_value(); });
    ASSERT_TRUE(answer->has_value());
    EXPECT_TRUE(HasCode(**answer, Code::kUnavailable));
  });
}

TEST(LyingStub, AStandbyTakesOverFromOneThatOrdersNothing) {
  for (const NodeId node : {kB, kFollower}) {
    RunWithLiar([&](Scenario& s, Liar& liar) {
      const wire::Warrant warrant = liar.Win(kFirst, kValidators);
      s.Start(kStandby);
      const auto idle_for = [&](Duration longest) {
        for (const Time until = s.runtime().Now() + longest;
             s.runtime().Now() < until && !s.StubStatusOf(kStandby).ordering;) {
          s.Announce({.term = kFirst, .ready = true, .warrant = warrant},
                     {kA, kB, kC, kD, kFollower, kStandby});
        }
      };
      idle_for(15s);
      EXPECT_FALSE(s.StubStatusOf(kStandby).ordering) << "nobody has submitted anything";
      s.PayLater(node);
      idle_for(12s);
      EXPECT_TRUE(s.StubStatusOf(kStandby).ordering);
      s.AwaitServing(kNodes, Version{1});
    });
  }
}

TEST(Warrants, AValidatorThatMissedTheStartOfAnEraStillGrantsItsTerms) {
  Scenario::Run([](Scenario& s) {
    s.Bring(kNodes);
    s.Stop(kA, Ending::kKill);
    s.Sleep(1s);
    const wire::Ask healers{.of_unhealed_too = true, .raise_to = NextEra(kFirst)};
    for (const NodeId validator : {kB, kC})
      s.network().Inject(kA, validator, wire::Encode(healers));
    s.Sleep(1s);
    ASSERT_EQ(EraOf(s.StatusOf(kB).term), 1);
    ASSERT_EQ(EraOf(s.StatusOf(kD).term), 0);
    s.Start(kStub);
    EXPECT_EQ(s.Pay(kD), Version{1});
  });
}

TEST(Warrants, NodesThatMissTheFirstBulletinAskForIt) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kFollower});
    std::set<NodeId> askers;
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
      if (Is<wire::WantWarrant>(message)) askers.insert(from);
      return !Is<wire::Bulletin>(message) || !std::get<wire::Bulletin>(*message).warrant ||
             askers.contains(to);
    });
    s.Start(kStub);
    EXPECT_EQ(s.Pay(kFollower), Version{1});
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 1);
    EXPECT_THAT(askers, testing::UnorderedElementsAre(kA, kB, kC, kFollower));
    s.Heal();
  });
}

// Does whatever comes to mind, while validators restart and lose their disks.
class RandomLiar {
 public:
  RandomLiar(Scenario& s, Liar& liar, std::uint64_t seed) : s_(s), liar_(liar), random_(seed) {}

  void Step() {
    const std::uint64_t roll = random_() % 16;
    if (terms_.empty() || roll < 2) return Win();
    if (roll < 11) return Order();
    if (roll < 14) return Publish();
    const NodeId validator = kValidators[random_() % kValidators.size()];
    const auto has_healed = [this](NodeId one) { return s_.StatusOf(one).healed; };
    const bool loses_disk = roll == 15 && std::ranges::all_of(kValidators, has_healed);
    s_.Stop(validator, Ending::kPowerCut);
    if (loses_disk) s_.Wipe(validator);
    s_.Start(validator);
    s_.Sleep(std::chrono::milliseconds(random_() % 4000));
  }

  // Every block that has a quorum's votes in some term, whether or not it showed them.
  std::vector<std::pair<BlockPointer, Term>> Certified() const {
    std::vector<std::pair<BlockPointer, Term>> certified;
    for (const BlockPointer& block : blocks_) {
      for (const auto& [term, warrant] : terms_) {
        if (s_.VotesFor(block, term).votes.size() >= s_.genesis().quorum())
          certified.emplace_back(block, term);
      }
    }
    return certified;
  }

 private:
  std::vector<NodeId> Some(std::size_t least) {
    std::vector<NodeId> some = kValidators;
    std::ranges::shuffle(some, random_);
    some.resize(least + random_() % (some.size() - least + 1));
    return some;
  }

  void Win() {
    Term term = terms_.empty() ? Term{0} : terms_.back().first;
    for (const NodeId validator : kValidators) term = std::max(term, s_.StatusOf(validator).term);
    terms_.emplace_back(Next(term), liar_.Win(Next(term), Some(3)));
  }

  // A new block on any earlier one, with its ancestors.
  void Order() {
    const std::size_t back = random_() % 4;
    const BlockPointer parent =
        back < blocks_.size() ? blocks_[blocks_.size() - 1 - back] : nullptr;
    blocks_.push_back(s_.BlockAfter(parent, std::to_string(blocks_.size())));
    parents_[blocks_.back()] = parent;
    std::deque<BlockPointer> chain;
    for (BlockPointer block = blocks_.back(); block != nullptr; block = parents_[block]) {
      chain.push_front(block);
    }
    const auto& [term, warrant] = terms_[terms_.size() - 1 - (random_() % 8 / 7) % terms_.size()];
    const std::vector<NodeId> members = Some(1 + 2 * (random_() % 2));
    for (const BlockPointer& block : chain) liar_.Order(term, warrant, block, members);
  }

  void Publish() {
    const auto certified = Certified();
    if (certified.empty()) return;
    const auto& [block, term] = certified[random_() % certified.size()];
    const auto won = std::ranges::find(terms_, term, [](const auto& one) { return one.first; });
    liar_.Publish(term, won->second, block, Some(1));
  }

  Scenario& s_;
  Liar& liar_;
  std::mt19937_64 random_;
  std::vector<std::pair<Term, wire::Warrant>> terms_;
  std::vector<BlockPointer> blocks_;
  std::map<BlockPointer, BlockPointer> parents_;
};

TEST(LyingStub, WhateverItTriesEveryCertifiedBlockStaysInTheLedger) {
  std::size_t certificates = 0;
  for (std::uint64_t seed = 1; seed <= 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RunWithLiar(
        [&](Scenario& s, Liar& liar) {
          RandomLiar thief(s, liar, seed);
          for (int step = 0; step < 30; ++step) thief.Step();
          s.Start(kStandby);
          s.AwaitServing(kNodes);
          s.AwaitServing(kNodes, s.Pay(kB));
          for (const auto& [block, term] : thief.Certified()) {
            ++certificates;
            const Result<Header> header = s.replica(kFollower)->engine()->HeaderAt(block->version);
            ASSERT_OK(header);
            EXPECT_EQ(header->block, block->hash) << "term " << Number(term);
          }
        },
        seed);
  }
  EXPECT_GT(certificates, 12);
}

}  // namespace
}  // namespace tallyfold::sim
