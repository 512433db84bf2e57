#include "orderer/vigil.h"

#include <gtest/gtest.h>

namespace tallyfold::orderer {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kStub{4};

class VigilTest : public testing::Test {
 protected:
  void Run(Duration duration) {
    for (const Time end = now_ + duration; now_ < end;) vigil_.Advance(now_ += 10ms);
  }
  void HearPulses(Duration duration, Duration gap, std::uint64_t process = 1) {
    for (const Time end = now_ + duration; now_ < end;) {
      Run(gap);
      vigil_.OnPulse(kStub, process, now_);
    }
  }
  Vigil::Silence silence() const { return vigil_.SilenceOf(kStub); }

  Vigil vigil_{Timing{}};
  Time now_;
};

TEST_F(VigilTest, AStubThatWasNeverHeardIsLeftToTheTakeoverTime) {
  Run(5s);
  EXPECT_LT(silence().so_far, silence().enough);
}

TEST_F(VigilTest, EvenPulsesMakeAShortSilenceEnough) {
  HearPulses(30ms, 30ms);
  EXPECT_EQ(silence().enough, 600ms);
  HearPulses(5s, 30ms);
  Run(200ms);
  EXPECT_EQ(silence().so_far, 200ms);
  EXPECT_EQ(silence().enough, 300ms);
}

TEST_F(VigilTest, AGapLengthensTheWaitForAWhileAndARestartDoesNot) {
  HearPulses(5s, 30ms);
  HearPulses(500ms, 500ms);
  EXPECT_EQ(silence().enough, 1500ms);
  HearPulses(5s, 30ms);
  EXPECT_GT(silence().enough, 1s);
  HearPulses(10s, 30ms);
  EXPECT_EQ(silence().enough, 300ms);
  HearPulses(5s, 5s, /*process=*/2);
  EXPECT_EQ(silence().enough, 300ms);
}

TEST_F(VigilTest, AWatcherThatWasPausedItselfHasHeardNoSilence) {
  HearPulses(5s, 30ms);
  vigil_.Advance(now_ += 1min);
  EXPECT_EQ(silence().so_far, Timing{}.retry);
}

}  // namespace
}  // namespace tallyfold::orderer
