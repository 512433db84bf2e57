// Seeded runs under load, in which a fault strikes at a chosen step of each change.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "sim/changes.h"
#include "sim/clients.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using Ending = Cluster::Ending;

enum class Step : std::uint8_t { kMuster, kOrder, kCertify, kClose, kHandOver, kHeal, kClaim };
constexpr std::uint64_t kSteps = 7;

enum class Blow : std::uint8_t { kCrashes, kBlackout, kPartition, kLostDisk, kStubDies, kBadDisks };
constexpr std::uint64_t kBlows = 6;

constexpr std::size_t kChangesEach = 3;
constexpr Duration kLongestRecovery = 90s;

class Striker {
 public:
  Striker(Scenario& s, std::uint64_t seed) : s_(s), random_(seed) {}

  void Strike(Step step, Blow blow) {
    const std::vector<NodeId> before = list_;
    ChooseNextList();
    const Submission change = s_.ChangeTo(list_);
    const NodeId loser = Any(random_() % 2 == 0 ? before : list_);
    if (blow == Blow::kLostDisk && random_() % 2 == 0) {
      s_.Stop(loser, Ending::kClean);
      s_.SaveImage(loser);
      s_.Bring({loser});
    }
    const Epoch epoch = Next(s_.chain().epoch());
    const std::unique_ptr<Thread> submitter =
        s_.runtime().Spawn("operator", [&] { Submit(change); });
    AwaitStep(step);
    Deal(blow, loser);
    s_.Sleep(1ms * (random_() % 3000));
    s_.Heal();
    for (const NodeId one : s_.replicas()) {
      s_.disk(one).ClearFaults();
      if (s_.disk(one).down()) s_.Stop(one, Ending::kPowerCut);
    }
    s_.StartAll();
    EXPECT_TRUE(s_.WaitFor(kLongestRecovery, [&] { return HaveAllReached(epoch); }))
        << "step " << static_cast<int>(step) << ", blow " << static_cast<int>(blow) << Describe();
  }

 private:
  NodeId Any(const std::vector<NodeId>& members) { return members[random_() % members.size()]; }

  // Lists keep four validators or more, so that each may lose a disk.
  void ChooseNextList() {
    std::vector<NodeId> others = s_.replicas();
    std::erase_if(others, [this](NodeId one) { return std::ranges::count(list_, one) > 0; });
    const bool adds = !others.empty() && random_() % 4 != 0;
    if ((adds || list_.size() > 4) && random_() % 3 != 0) std::erase(list_, Any(list_));
    if (adds) list_.push_back(Any(others));
    std::ranges::shuffle(list_, random_);
  }

  void Submit(const Submission& change) {
    EXPECT_TRUE(s_.WaitFor(kLongestRecovery, [&] {
      const std::shared_ptr<Replica> replica = s_.replica(Any(s_.replicas()));
      if (replica == nullptr) return false;
      const Result<Acknowledgement> answer = replica->Submit(change, 3s);
      if (answer.ok()) s_.oracle().CheckAcknowledged(change, *answer);
      return answer.ok();
    }));
  }

  void AwaitStep(Step step) {
    bool reached = false;
    CommitPoint change;
    s_.on_message = [&](NodeId, NodeId, const wire::Message& message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
      const auto* const ask = std::get_if<wire::Ask>(&message);
      std::optional<Step> seen;
      if (Is<wire::Muster>(&message)) seen = Step::kMuster;
      if (bulletin != nullptr && bulletin->block && IsLoneChange(bulletin->block->transactions)) {
        change = bulletin->head.version;
        seen = Step::kOrder;
      }
      if (bulletin != nullptr && bulletin->certified == change) seen = Step::kCertify;
      if (Is<wire::Closing>(&message)) seen = Step::kClose;
      if (s_.chain().floor() == change) {
        seen = Step::kHandOver;
        if (ask != nullptr && ask->raise_to) seen = Step::kHeal;
        if (Is<wire::Claim>(&message)) seen = Step::kClaim;
      }
      reached = reached || seen >= step;
    };
    for (const Time end = s_.runtime().Now() + kPatience; !reached && s_.runtime().Now() < end;)
      s_.Sleep(200us);
    s_.on_message = nullptr;
    EXPECT_TRUE(reached);
    s_.Sleep(1us * (random_() % 2000));
  }

  void Deal(Blow blow, NodeId loser) {
    std::set<NodeId> some;
    for (const auto* const members : {&s_.replicas(), &s_.stubs()}) {
      std::ranges::copy_if(*members, std::inserter(some, some.end()),
                           [this](NodeId) { return random_() % 2 == 0; });
    }
    switch (blow) {
      case Blow::kCrashes:
        for (const NodeId one : some)
          s_.Stop(one, random_() % 2 == 0 ? Ending::kKill : Ending::kPowerCut);
        return;
      case Blow::kBlackout:
        return s_.StopAll(Ending::kPowerCut);
      case Blow::kPartition:
        return s_.Partition(some);
      case Blow::kLostDisk:
        s_.Stop(loser, Ending::kPowerCut);
        s_.RestoreImage(loser, Cluster::Image::kDataOnly);
        if (random_() % 2 == 0) s_.Partition(some);
        return s_.Start(loser);
      case Blow::kBadDisks:
        for (const NodeId one : s_.replicas()) {
          s_.disk(one).Inject(
              {.kind = random_() % 2 == 0 ? Fault::Kind::kFail : Fault::Kind::kPowerCut,
               .path = std::array{"/keys", "/handovers", "/votes", "/data"}[random_() % 4],
               .after = random_() % 8,
               .error = random_() % 2 == 0 ? Code::kIo : Code::kDiskFull});
        }
        return;
      case Blow::kStubDies:
        return s_.Stop(s_.StubStatusOf(kStandby).ordering ? kStandby : kStub, Ending::kKill);
    }
  }

  bool HaveAllReached(Epoch epoch) const {
    return s_.Serve(s_.replicas(), Next(s_.chain().floor())) &&
           std::ranges::all_of(s_.replicas(), [&](NodeId one) {
             const ReplicaStatus status = s_.StatusOf(one);
             return status.epoch == epoch && status.healed == status.validates;
           });
  }

  std::string Describe() const {
    std::string text;
    for (const NodeId one : s_.replicas()) {
      const ReplicaStatus status = s_.StatusOf(one);
      text += fmt::format("\n{} in epoch {} is {}: {}", s_.genesis().Describe(one),
                          Number(status.epoch), StateName(status.state), status.reason);
    }
    return text;
  }

  Scenario& s_;
  std::mt19937_64 random_;
  std::vector<NodeId> list_ = {kA, kB, kC, kD};
};

class Struck : public testing::TestWithParam<std::uint64_t> {};
// Between them they deal every blow at every step.
INSTANTIATE_TEST_SUITE_P(Members, Struck,
                         testing::Range<std::uint64_t>(0, kSteps* kBlows, kChangesEach));

TEST_P(Struck, KeepsEveryPromiseAndConverges) {
  std::uint64_t seed = GetParam();
  // With --gtest_shuffle and --gtest_repeat, each round has other seeds.
  if (GTEST_FLAG_GET(shuffle))
    seed += kSteps * kBlows * testing::UnitTest::GetInstance()->random_seed();
  std::mt19937_64 random(seed);
  ClusterOptions options{.seed = seed, .stubs = 2, .followers = 2, .members_change = true};
  if (random() % 2 == 0) {
    options.adjust_stub = [](OrdererOptions& stub) {
      stub.fan_out = 2;
      stub.least_coded_bytes = 0;
    };
  }
  if (random() % 3 == 0) {
    options.adjust_replica = [](ReplicaOptions& replica) {
      replica.engine.retained_versions = 8;
      replica.replay_limit_versions = 16;
    };
  }
  Scenario::Run(options, [&](Scenario& s) {
    if (random() % 2 == 0) s.network().SetWeather({.jitter = 5ms, .loss = 0.03, .repeats = 0.03});
    s.BringAll();
    const Clients clients(s, seed, 600ms);
    Striker striker(s, seed);
    for (std::uint64_t i = GetParam(); i < GetParam() + kChangesEach && !HasFailure(); ++i) {
      striker.Strike(static_cast<Step>(i % kSteps), static_cast<Blow>(i % kBlows));
    }
  });
}

}  // namespace
}  // namespace tallyfold::sim
