// Packed blocks, shards, and the repair of gaps in a network that has relays.

#include <algorithm>
#include <map>
#include <set>

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

// Ten validators, of which the first three of the route relay.
class Relayed : public testing::Test {
 protected:
  void Run(const std::function<void(Scenario&)>& body) {
    const auto adjust = [this](OrdererOptions& options) {
      options.fan_out = 3;
      if (!codes_) options.least_coded_bytes = SIZE_MAX;
    };
    Scenario::Run({.validators = 10, .adjust_stub = adjust}, [&](Scenario& s) {
      s.on_message = [this](NodeId from, NodeId, const wire::Message& message) {
        if (const auto* bulletin = std::get_if<wire::Bulletin>(&message)) {
          if (!bulletin->route.empty()) route_ = bulletin->route;
        } else if (const auto* supply = std::get_if<wire::Supply>(&message)) {
          if (!supply->blocks.empty()) suppliers_.insert(from);
        }
      };
      s.BringAll();
      s.AwaitServing(s.replicas(), s.Pay(kA));
      s.Sleep(1s);
      suppliers_.clear();
      body(s);
    });
  }

  static bool HasBlock(const wire::Message* message) {
    return Is<wire::Bulletin>(message) && std::get<wire::Bulletin>(*message).block != nullptr;
  }

  static constexpr NodeId kItsStub{10};
  bool codes_ = false;
  std::vector<NodeId> route_;
  std::set<NodeId> suppliers_;
};

TEST_F(Relayed, ALostBlockComesFromAPeerThatRelaysNothing) {
  Run([this](Scenario& s) {
    const std::vector<NodeId> route = route_;
    s.network().SetFilter([&](NodeId, NodeId to, const wire::Message* message) {
      return to != route.back() || !HasBlock(message);
    });
    for (int block = 0; block < 20; ++block) s.AwaitServing(s.replicas(), s.Pay(route.front()));
    EXPECT_FALSE(suppliers_.empty());
    for (const NodeId busy : {kItsStub, route[0], route[1], route[2]}) {
      EXPECT_FALSE(suppliers_.contains(busy));
    }
  });
}

TEST_F(Relayed, TheStubResendsABlockThatNoValidatorHas) {
  Run([this](Scenario& s) {
    s.network().SetFilter(
        [](NodeId, NodeId, const wire::Message* message) { return !HasBlock(message); });
    const Time began = s.runtime().Now();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    EXPECT_LT(s.runtime().Now() - began, 250ms);
    EXPECT_TRUE(suppliers_.contains(kItsStub));
  });
}

TEST_F(Relayed, AValidatorThatReachesOnlyTheStubKeepsUp) {
  Run([this](Scenario& s) {
    const NodeId lonely = route_.back();
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message*) {
      return (from != lonely && to != lonely) || from == kItsStub || to == kItsStub;
    });
    for (int block = 0; block < 3; ++block) s.AwaitServing({lonely}, s.Pay(route_.front(), 10));
  });
}

TEST_F(Relayed, ABlockThatIsOnlyOvertakenIsNotFetched) {
  Run([this](Scenario& s) {
    const auto pay = [&] {
      for (int tick = 0; tick < 100; ++tick, s.Sleep(20ms)) s.PayLater(kA);
    };
    s.network().SetWeather({.delay = 40ms});
    pay();
    suppliers_.clear();
    s.network().SetWeather({.delay = 25ms, .jitter = 30ms});
    pay();
    EXPECT_TRUE(suppliers_.empty());
  });
}

Submission LargeWrite() {
  Submission write;
  write.transactions.Add(EncodeTransaction({WriteRecords{{{"key", std::string(100'000, 'x')}}}}));
  return write;
}

TEST_F(Relayed, TheStubAndItsRelaysSendPackedBlocks) {
  Run([this](Scenario& s) {
    const auto sent = [&, relay = route_.front()] {
      return s.StubStatusOf(kItsStub).bytes_sent + s.StatusOf(relay).counters.bytes_sent;
    };
    const std::uint64_t before = sent();
    const Result<Acknowledgement> answer =
        s.replica(route_.back())->Submit(LargeWrite(), kPatience);
    ASSERT_OK(answer);
    s.AwaitServing(s.replicas(), answer->version);
    EXPECT_LT(sent() - before, 50'000);
  });
}

TEST_F(Relayed, ADamagedBlockCostsARetry) {
  Run([this](Scenario& s) {
    const NodeId relay = route_.front();
    std::string damaged;
    s.network().SetFilter([&](NodeId, NodeId to, const wire::Message* message) {
      if (to != relay || !HasBlock(message)) return true;
      const auto& bulletin = std::get<wire::Bulletin>(*message);
      damaged = *wire::Pack(wire::SignBulletin(bulletin, Cluster::KeyOf(kItsStub)));
      damaged[damaged.size() / 2] ^= 1;
      return false;
    });
    const Version next = Next(s.oracle().certified());
    s.replica(kA)->Submit(LargeWrite(), kPatience, [](const auto& answer) { EXPECT_OK(answer); });
    s.Await([&] { return !damaged.empty(); });
    s.network().Inject(kItsStub, relay, std::make_shared<std::string>(damaged));
    s.AwaitServing(s.replicas(), next);
    s.Await([&] { return s.StatusOf(kA).pending_submissions == 0; });
    EXPECT_EQ(s.StatusOf(relay).counters.messages_dropped, 1);
  });
}

class Coded : public Relayed {
 protected:
  Coded() { codes_ = true; }

  // Its bytes do not compress.
  static void CommitNoise(Scenario& s, std::size_t records = 1) {
    Submission write;
    for (std::string value(kNoiseBytes, '\0'); write.transactions.size() < records;) {
      std::ranges::generate(value, [&] { return static_cast<char>(s.runtime().Random()); });
      write.transactions.Add(EncodeTransaction({WriteRecords{{{"key", value}}}}));
    }
    const Result<Acknowledgement> answer = s.replica(kA)->Submit(write, kPatience);
    ASSERT_OK(answer);
    s.AwaitServing(s.replicas(), answer->version);
  }

  // Enough for their block to go in shards.
  static Submission ManyPayments(Scenario& s) {
    Submission payments;
    while (payments.transactions.size() < 200)
      payments.transactions.Append(s.NextPayment().transactions);
    return payments;
  }

  static constexpr std::size_t kNoiseBytes = 200'000;
};

TEST_F(Coded, NobodySendsMoreThanThreeCopies) {
  Run([this](Scenario& s) {
    std::map<NodeId, std::size_t> sent;
    s.network().SetFilter([&](NodeId from, NodeId, const wire::Message* message) {
      if (Is<wire::Shard>(message)) sent[from] += std::get<wire::Shard>(*message).bytes.size();
      return !HasBlock(message);
    });
    CommitNoise(s);
    s.Heal();
    EXPECT_TRUE(suppliers_.empty());
    EXPECT_EQ(sent.size(), 11);
    for (const auto& [member, bytes] : sent) EXPECT_LT(bytes, 3 * kNoiseBytes);
  });
}

TEST_F(Coded, HalfOfTheHoldersMayPassNothingOn) {
  Run([this](Scenario& s) {
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
      return Number(from) % 2 == 0 || !Is<wire::Shard>(message);
    });
    CommitNoise(s);
    EXPECT_TRUE(suppliers_.empty());
  });
}

TEST_F(Coded, SpoilingEveryShardCostsARetry) {
  Run([this](Scenario& s) {
    s.network().SetWeather({.spoiled_shards = 1});
    for (int block = 0; block < 3; ++block) CommitNoise(s);
    EXPECT_TRUE(suppliers_.contains(kItsStub));
    EXPECT_LE(s.network().spoiled_shards(), 3 * 10) << "a holder passed one on";
  });
}

TEST_F(Coded, ABlockThatLinksMustFindRoomForGoesWhole) {
  Run([](Scenario& s) {
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      EXPECT_FALSE(Is<wire::Shard>(message));
      return true;
    });
    CommitNoise(s, wire::kMostPackedBytes / kNoiseBytes + 1);
  });
}

TEST_F(Coded, ARestartedValidatorsLanesAreOpenedBeforeAnyBlock) {
  Run([](Scenario& s) {
    std::set<std::pair<NodeId, NodeId>> knocks;
    s.Stop(kB, Cluster::Ending::kKill);
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
      if (Is<wire::Knock>(message) && (from == kB || to == kB)) knocks.emplace(from, to);
      return true;
    });
    s.Start(kB);
    s.Await([&] { return knocks.size() == 2 * 9 + 1; });
    s.Heal();
  });
}

TEST_F(Coded, ANewTermGoesOnWithABlockThatItsQuorumNeverSaw) {
  Run([this](Scenario& s) {
    const NodeId early = route_.back();
    const NodeId restarted = route_.front();
    const Term term = s.StatusOf(early).term;
    const std::uint64_t votes = s.StatusOf(early).counters.votes_cast;
    bool is_new_term = false;
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
      if (Is<wire::Bulletin>(message) && std::get<wire::Bulletin>(*message).term > term)
        is_new_term = true;
      if (Is<wire::Grant>(message)) return from != early;
      return is_new_term || to == early || !(Is<wire::Shard>(message) || Is<wire::Supply>(message));
    });
    // The node that offered it dies, so nobody offers it again.
    s.replica(restarted)->Submit(LargeWrite(), kPatience, [](const auto&) {});
    s.Await([&] { return s.StatusOf(early).counters.votes_cast > votes; });
    std::optional<Result<Acknowledgement>> answer;
    s.replica(early)->Submit(LargeWrite(), kPatience, [&](const auto& given) { answer = given; });
    s.Await([&] { return s.StatusOf(early).counters.votes_cast > votes + 1; });
    const Version last = s.StatusOf(early).ordered;
    s.Stop(restarted, Cluster::Ending::kKill);
    s.Bring({restarted});
    s.AwaitServing(s.replicas(), s.Pay(restarted));
    s.Await([&] { return answer.has_value(); });
    s.Heal();
    EXPECT_EQ(s.StatusOf(early).counters.blocks_replaced, 0);
    ASSERT_OK(*answer);
    EXPECT_EQ((*answer)->version, last);
  });
}

TEST_F(Coded, ANewTermSendsNeitherItsBlocksNorTheirPaymentsAgain) {
  Run([](Scenario& s) {
    const Term term = s.StatusOf(kA).term;
    const std::uint64_t votes = s.StatusOf(kA).counters.votes_cast;
    std::size_t sent_again = 0;
    s.network().SetFilter([&](NodeId, NodeId, const wire::Message* message) {
      if (const auto* shard = std::get_if<wire::Shard>(message)) {
        sent_again += shard->label.term > term ? 1 : 0;
      } else if (const auto* offer = std::get_if<wire::Offer>(message)) {
        sent_again += offer->stream.term > term ? 1 : 0;
      }
      const auto* const ballot = std::get_if<wire::Ballot>(message);
      return ballot == nullptr || ballot->term > term || ballot->votes.empty();
    });
    std::optional<Result<Acknowledgement>> answer;
    s.replica(kA)->Submit(ManyPayments(s), kPatience, [&](const auto& given) { answer = given; });
    s.Await([&] { return s.StatusOf(kA).counters.votes_cast > votes; });
    const Version placed = s.StatusOf(kA).ordered;
    s.Stop(kB, Cluster::Ending::kKill);
    s.Bring({kB});
    s.Await([&] { return answer.has_value(); });
    s.Heal();
    EXPECT_EQ(sent_again, 0);
    ASSERT_OK(*answer);
    EXPECT_EQ((*answer)->version, placed);
    EXPECT_EQ((*answer)->credits.back(), Credit::kThisCall);
    EXPECT_EQ(s.Pay(kA), Next(placed));
  });
}

TEST_F(Coded, PaymentsThatKeptTheirPlaceAreOfferedAgainIfALaterTermLosesIt) {
  Run([](Scenario& s) {
    const Term term = s.StatusOf(kA).term;
    const std::uint64_t votes = s.StatusOf(kA).counters.votes_cast;
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      if (Is<wire::Grant>(message)) return from != kA;
      return to == kA ||
             !(Is<wire::Supply>(message) || (Is<wire::Shard>(message) && from != kItsStub));
    });
    std::optional<Result<Acknowledgement>> answer;
    s.replica(kA)->Submit(ManyPayments(s), kPatience, [&](const auto& given) { answer = given; });
    s.Await([&] { return s.StatusOf(kA).counters.votes_cast == votes + 1; });
    s.Stop(kB, Cluster::Ending::kKill);
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      const bool tells_of_it = Is<wire::Grant>(message) || Is<wire::Answer>(message);
      return !(tells_of_it && from == kA) && !(Is<wire::Supply>(message) && to != kA);
    });
    s.Bring({kB});
    s.Await([&] { return s.StatusOf(kA).counters.votes_cast == votes + 2; });
    EXPECT_GT(s.StatusOf(kA).term, term);
    EXPECT_FALSE(answer.has_value());
    s.Stop(kItsStub, Cluster::Ending::kKill);
    s.Start(kItsStub);
    s.Await([&] { return answer.has_value(); });
    s.Heal();
    ASSERT_OK(*answer);
    EXPECT_EQ((*answer)->credits.back(), Credit::kThisCall);
  });
}

TEST(Relays, AreAtTheStubsSiteBeforeAnyVoteAndAfterOneDies) {
  const auto adjust = [](OrdererOptions& options) {
    options.fan_out = 4;
    options.least_coded_bytes = 0;
  };
  Scenario::Run({.validators = 16, .adjust_stub = adjust}, [](Scenario& s) {
    std::vector<NodeId> route;
    s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
      if (bulletin != nullptr && !bulletin->route.empty()) route = bulletin->route;
    };
    const auto far_relays = [&] {
      return std::ranges::count_if(std::span(route).first(3),
                                   [](NodeId relay) { return Number(relay) % 4 != 0; });
    };
    s.network().SetWeather({.sites = 4, .site_delay = 40ms});
    s.BringAll();
    s.Await([&] { return !route.empty(); });
    s.Sleep(1s);
    EXPECT_EQ(far_relays(), 0);
    s.Stop(route.front(), Cluster::Ending::kKill);
    s.Pay(route.back(), 10);
    EXPECT_EQ(far_relays(), 0);
    s.on_message = {};
  });
}

TEST_F(Relayed, TheStubStaysWhenTheLeavesThatItFeedsDie) {
  Scenario::Run({.validators = 19, .stubs = 2}, [](Scenario& s) {
    std::vector<NodeId> route;
    s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
      if (bulletin != nullptr && !bulletin->route.empty()) route = bulletin->route;
    };
    s.BringAll();
    s.Pay(kA);
    s.on_message = {};
    const Term term = s.StatusOf(route[0]).term;
    for (std::size_t i = 5; i < 11; ++i) s.Stop(route[i], Cluster::Ending::kKill);
    s.Sleep(4s);
    EXPECT_EQ(s.StatusOf(route[0]).term, term);
  });
}

TEST(PackedBlocks, AValidatorExpandsNoneForAFollower) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    const BlockPointer block = MakeBlock(Version{1}, {}, LargeWrite().transactions);
    const wire::Bulletin bulletin{.term = Term{1}, .head = wire::IdOf(*block), .block = block};
    s.network().Inject(kFollower, kA,
                       wire::Pack(wire::SignBulletin(bulletin, Cluster::KeyOf(kStub))));
    s.Sleep(1s);
    EXPECT_EQ(s.StatusOf(kA).counters.messages_dropped, 1);
  });
}

}  // namespace
}  // namespace tallyfold::sim
