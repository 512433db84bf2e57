// Where a backlog waits, and what the stub says of a network that has little to spare.

#include <set>

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

Submission Write() {
  Submission write;
  write.transactions.Add(EncodeTransaction({WriteRecords{{{"key", std::string(250'000, 'x')}}}}));
  return write;
}

TEST(Backlog, WaitsAtItsNodeWhichRefusesWhatWouldComeTooLate) {
  std::set<std::uint64_t> offered;
  std::size_t refused = 0;
  Scenario::Run({.validators = 8}, [&](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.network().SetFilter([&](NodeId, NodeId, const wire::Message* message) {
      if (Is<wire::Offer>(message)) offered.insert(std::get<wire::Offer>(*message).number);
      return !Is<wire::Offer>(message) && !Is<wire::Recall>(message);
    });
    for (int i = 0; i < 16; ++i) {
      s.replica(kA)->Submit(Write(), 2s, [&](const auto& answer) {
        if (answer.status().code() == Code::kOverloaded) ++refused;
      });
    }
    s.Sleep(1s);
    ASSERT_EQ(offered.size(), 9) << "an eighth of two windows";
    EXPECT_EQ(refused, 0);

    s.network().SetFilter([first = *offered.begin()](NodeId, NodeId, const wire::Message* message) {
      return !Is<wire::Offer>(message) || std::get<wire::Offer>(*message).number == first;
    });
    s.Sleep(200ms);
    EXPECT_EQ(refused, 6);
  });
}

TEST(BareQuorum, IsAnnouncedForAMinuteAndItsSlowestIsNoFullLink) {
  wire::Bulletin last;
  bool links_were_full = false;
  Scenario::Run({.validators = 7}, [&](Scenario& s) {
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      if (!s.genesis().IsStub(from) || !Is<wire::Bulletin>(&message)) return;
      last = std::get<wire::Bulletin>(message);
      links_were_full = links_were_full || last.links_are_full;
    };
    s.BringAll();
    s.Pay(kA);
    s.Sleep(200ms);
    EXPECT_FALSE(last.quorum_is_bare);

    for (const NodeId gone : {kC, kD}) s.Stop(gone, Cluster::Ending::kKill);
    s.network().SetWeather({.uplinks = {{kB, {.delay = 400ms}}}});
    for (int i = 0; i < 2; ++i) ASSERT_OK(s.replica(kA)->Submit(Write(), kPatience));
    EXPECT_TRUE(last.quorum_is_bare);
    EXPECT_FALSE(links_were_full);

    s.network().SetWeather({});
    s.Sleep(60s);
    EXPECT_FALSE(last.quorum_is_bare);
  });
}

}  // namespace
}  // namespace tallyfold::sim
