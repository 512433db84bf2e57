#include "sim/packet_model.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kSender{0};
constexpr NodeId kNear{1};
constexpr NodeId kFar{2};

class Packets : public testing::Test {
 protected:
  void Begin(Host sender, double loss = 0) {
    model_.emplace(Topology{.hosts = {sender, {}, {.site = 1}}, .far_loss = loss}, 1, now_);
  }
  void Send(NodeId to, Lane lane, std::size_t bytes) {
    model_->Send(kSender, to, lane, bytes, now_, [this, sent = now_](Time arrived) {
      EXPECT_GE(arrived, sent);
      took_.push_back(arrived - sent);
    });
  }
  void Wait(Duration time) { model_->AdvanceTo(now_ += time); }
  // Sends small messages at a steady pace, once the lane is open.
  void Trickle(NodeId to) {
    Send(to, Lane::kVotes, 100);
    Wait(5s);
    took_.clear();
    for (int i = 0; i < 2000; ++i, Wait(10ms)) Send(to, Lane::kVotes, 100);
    Wait(5s);
    ASSERT_EQ(took_.size(), 2000);
  }
  auto SlowerThan(Duration limit) const {
    return std::ranges::count_if(took_, [&](Duration time) { return time > limit; });
  }

  Time now_;
  std::optional<PacketModel> model_;
  std::vector<Duration> took_;
};

TEST_F(Packets, ALanesFirstMessageWaitsForItsDialAndTheLinks) {
  Begin({});
  for (const Lane lane : {Lane::kBlocks, Lane::kBlocks, Lane::kCalls}) {
    Send(kFar, lane, 100);
    Wait(1s);
  }
  ASSERT_EQ(took_.size(), 3);
  EXPECT_EQ(took_[0] / 1ms, 6 * 80 + 40);
  EXPECT_EQ(took_[1] / 1ms, 40);
  EXPECT_EQ(took_[2] / 1ms, 3 * 80 + 40);
}

TEST_F(Packets, AHostsLanesShareItsUplink) {
  Begin({.megabits_per_second = 8});
  Send(kNear, Lane::kBlocks, 1'000'000);
  Send(kNear, Lane::kCalls, 1'000'000);
  Wait(10s);
  ASSERT_EQ(took_.size(), 2);
  for (const Duration time : took_) EXPECT_EQ(time / 100ms, 21);
  EXPECT_EQ(model_->sent_bytes(kSender) / 100'000, 21);
}

TEST_F(Packets, ALostPacketHoldsUpThoseBehindItForARoundTrip) {
  Begin({}, /*loss=*/0.01);
  Trickle(kFar);
  // About twenty are lost, and each holds up eight more.
  EXPECT_GT(SlowerThan(41ms), 100);
  EXPECT_LT(SlowerThan(41ms), 300);
}

TEST_F(Packets, ALaneThatWasIdleNeedsAnotherRoundTripIfWindowsShrink) {
  model_.emplace(Topology{.hosts = {{}, {}, {.site = 1}}, .windows_shrink = true}, 1, now_);
  for (const Duration then_idle : {800ms, 2000ms, 1000ms}) {
    Send(kFar, Lane::kBlocks, 28'000);
    Wait(then_idle);
  }
  ASSERT_EQ(took_.size(), 3);
  EXPECT_EQ(took_[1] / 1ms, 40);
  EXPECT_EQ(took_[2] / 1ms, 120);
}

TEST_F(Packets, AHostThatPausesSendsLate) {
  Begin({.pause = 100ms, .between_pauses = 400ms});
  Trickle(kNear);
  EXPECT_GT(SlowerThan(2ms), 200);
  EXPECT_LT(SlowerThan(2ms), 600);
}

}  // namespace
}  // namespace tallyfold::sim
