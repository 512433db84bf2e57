// A validator heals in a term that goes on (A16).

#include <gmock/gmock.h>

#include "protocol/lead.h"
#include "sim/scenario.h"
#include "sim/twin.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Ending = Cluster::Ending;

void PayUntil(Scenario& s, const std::function<bool()>& done) {
  for (int payments = 0; payments < 200 && !done(); ++payments) {
    s.Pay(kD);
    s.Sleep(20ms);
  }
  EXPECT_TRUE(done());
}

void RunBriskly(const std::function<void(Scenario&)>& body) {
  Scenario::Run([&](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kD, kLeadVersions / 2));
    body(s);
  });
}

bool AwaitsHorizon(Scenario& s, NodeId healer) {
  return s.StatusOf(healer).reason.find("once the ledger has passed") != std::string::npos;
}

TEST(Rejoin, NoKindOfStartEndsTheTermAndEachValidatorVotesAgain) {
  RunBriskly([](Scenario& s) {
    const Term term = s.StatusOf(kD).term;
    const auto restart = [&](NodeId validator, const std::function<void()>& meanwhile) {
      s.Stop(validator, Ending::kPowerCut);
      meanwhile();
      s.Pay(kD, 10);  // These need the vote of the one that rejoined last.
      s.Start(validator);
      PayUntil(s, [&] { return s.Serve({validator}); });
    };
    restart(kA, [&] { s.SaveImage(kA); });
    restart(kB, [&] { s.Wipe(kB); });
    restart(kA, [&] { s.RestoreImage(kA); });
    restart(kC, [] {});
    for (const NodeId validator : {kA, kB, kC, kD}) EXPECT_EQ(s.StatusOf(validator).term, term);
    EXPECT_FALSE(s.StatusOf(kB).blank);
  });
}

TEST(Rejoin, NoVoteLeadsItsVotersCommitPointByMoreThanTheLimit) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    s.Claim(kStub, Term{1}, {kA, kB, kC, kD});
    std::vector<BlockPointer> blocks = {nullptr};
    while (blocks.size() <= kLeadVersions + 1) {
      blocks.push_back(s.BlockAfter(blocks.back(), "key"));
      s.Order(Term{1}, blocks.back(), {kA, kB, kC});
    }
    s.Sleep(1s);
    EXPECT_EQ(s.VotesFor(blocks[kLeadVersions], Term{1}).votes.size(), 3);
    EXPECT_TRUE(s.VotesFor(blocks.back(), Term{1}).votes.empty());
    s.Announce({.term = Term{1},
                .head = wire::IdOf(*blocks.back()),
                .certificate = s.VotesFor(blocks[1], Term{1})},
               {kA});
    s.Await([&] { return s.VotesFor(blocks.back(), Term{1}).votes.size() == 1; });
  });
}

// It has voted far ahead of everyone else, as for a stub that lies, and then forgets that.
TEST(Rejoin, ItVotesOnlyBeyondAllThatItMayHaveVotedFor) {
  RunBriskly([](Scenario& s) {
    const Version certified = s.oracle().certified();
    s.Stop(kA, Ending::kKill);
    s.Wipe(kA);
    std::optional<Version> first_vote;
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      const auto* const ballot = std::get_if<wire::Ballot>(&message);
      if (from == kA && ballot != nullptr && !ballot->votes.empty() && !first_vote)
        first_vote = ballot->votes.front().header.version;
    };
    s.Start(kA);
    s.Await([&] { return AwaitsHorizon(s, kA); });
    PayUntil(s, [&] { return first_vote.has_value(); });
    s.on_message = nullptr;
    EXPECT_THAT(s.Log(), HasSubstr("rejoined term"));
    EXPECT_GT(first_vote, LastVotable(certified));
  });
}

TEST(Rejoin, OneThatTheLedgerNeedsClosesTheTermInstead) {
  RunBriskly([](Scenario& s) {
    s.Stop(kA, Ending::kKill);
    s.Start(kA);
    PayUntil(s, [&] { return AwaitsHorizon(s, kA); });
    s.Stop(kB, Ending::kKill);
    const Time began = s.runtime().Now();
    s.Pay(kD);
    EXPECT_LT(s.runtime().Now() - began, 1500ms);
  });
}

TEST(Rejoin, SoDoesOneWhoseLedgerFallsIdleAndNoVersionIsSpentOnIt) {
  RunBriskly([](Scenario& s) {
    const Version last = s.oracle().certified();
    s.Stop(kA, Ending::kKill);
    s.Start(kA);
    EXPECT_TRUE(s.WaitFor(1s, [&] { return s.Serve({kA}); }));
    EXPECT_EQ(s.Pay(kA), Next(last));
  });
}

TEST(Rejoin, NotUntilTheStubKnowsItsSeat) {
  RunBriskly([](Scenario& s) {
    s.Stop(kA, Ending::kKill);
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      return from != kA || to != kStub || !Is<wire::Ask>(message);
    });
    s.Start(kA);
    s.Pay(kD, 3 * kLeadVersions);
    EXPECT_FALSE(s.StatusOf(kA).healed);
    s.Heal();
    PayUntil(s, [&] { return s.Serve({kA}); });
    EXPECT_THAT(s.Log(), HasSubstr("rejoined term"));
  });
}

TEST(Rejoin, TheStubCountsNoEarlierProcessAfterwards) {
  RunBriskly([](Scenario& s) {
    s.oracle().Excuse(kA);
    s.Stop(kA, Ending::kKill);
    Twin earlier(s, kA, {.copies_data = true});
    PayUntil(s, [&] { return earlier.status().healed; });
    earlier.Seclude({kStub});
    const Term term = s.StatusOf(kD).term;
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return to != kStub || !Is<wire::Seated>(message);
    });
    s.Start(kA);
    PayUntil(s, [&] { return s.Serve({kA}); });
    ASSERT_EQ(s.StatusOf(kA).term, term);

    for (const NodeId validator : {kA, kB}) s.Stop(validator, Ending::kKill);
    const std::uint64_t votes = earlier.status().counters.votes_cast;
    const Version certified = s.oracle().certified();
    EXPECT_FALSE(s.replica(kD)->Submit(s.NextPayment(), 1s).ok());
    EXPECT_GT(earlier.status().counters.votes_cast, votes);
    EXPECT_EQ(s.oracle().certified(), certified);
  });
}

// B could have restarted since it closed the term, and rejoined it.
TEST(Rejoin, ATermCountsAsClosedOnlyOnceAQuorumHasShownThatItRunsOn) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kD));
    for (const NodeId validator : {kA, kD}) s.Stop(validator, Ending::kKill);
    bool has_closed = false;
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
      if (from != kA || to != kB || !Is<wire::Ask>(message)) return true;
      const bool closes = std::get<wire::Ask>(*message).raise_to.has_value();
      has_closed = has_closed || closes;
      return closes || !has_closed;
    });
    s.Start(kA);
    s.Sleep(5s);
    EXPECT_TRUE(has_closed);
    EXPECT_FALSE(s.StatusOf(kA).healed);
    s.Bring({kD});
    s.AwaitServing({kA});
  });
}

}  // namespace
}  // namespace tallyfold::sim
