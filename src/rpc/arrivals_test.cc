#include "rpc/arrivals.h"

#include <gmock/gmock.h>

#include <deque>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMib = 1 << 20;
constexpr ArrivalLimits kLimits{
    .work = "requests", .calls = 4, .part_bytes = 10 * kMib, .request_bytes = 50 * kMib};

class ArrivalsTest : public testing::Test {
 protected:
  Arrival& Begin(std::string connection, std::uint64_t mib) {
    Arrival& arrival = arrivals_.emplace_back(Arrival{.connection = std::move(connection)});
    arrival.Observe(0, 0, now_);
    Grow(arrival, mib);
    return arrival;
  }

  void Grow(Arrival& arrival, std::uint64_t mib) { arrival.Observe(mib * kMib, 0, now_); }
  void SetResident(std::uint64_t mib) { resident_bytes_ = mib * kMib; }
  void Pass(Duration time) { now_ += time; }

  // A letter for each arrival: inside the part, outside it, refused for now, or too large.
  std::string Judge() {
    std::vector<Arrival*> live;
    for (Arrival& arrival : arrivals_) {
      if (arrival.refusal.ok()) live.push_back(&arrival);
    }
    JudgeArrivals(live, kLimits, now_, [this] { return resident_bytes_; });
    std::string letters;
    for (const Arrival& arrival : arrivals_) {
      if (arrival.refusal.ok()) {
        letters += arrival.outside_part ? 'o' : 'i';
      } else {
        letters += arrival.refusal.code() == Code::kOverloaded ? 'r' : 'L';
      }
    }
    return letters;
  }

 private:
  std::deque<Arrival> arrivals_;
  std::uint64_t resident_bytes_ = 0;
  Time now_ = Time() + 1h;
};

TEST_F(ArrivalsTest, TheLargestGoesOutsideAndTheNextLargestAreRefused) {
  Begin("a", 4);
  Arrival& second = Begin("b", 5);
  Arrival& third = Begin("c", 1);
  EXPECT_EQ(Judge(), "iii");
  Grow(second, 9);
  Grow(third, 8);
  Begin("d", 1);
  EXPECT_EQ(Judge(), "iori");
}

TEST_F(ArrivalsTest, RequestsOnOneConnectionCountOnceAndTheOldestSurvives) {
  const std::vector<Arrival*> together = {&Begin("a", 10), &Begin("a", 10), &Begin("a", 9)};
  EXPECT_EQ(Judge(), "iii");
  for (Arrival* arrival : together) Grow(*arrival, 11);
  EXPECT_EQ(Judge(), "orr");
}

TEST_F(ArrivalsTest, ASlowRequestKeepsItsPlaceAndAStalledOneOnlyUntilItIsNeeded) {
  Arrival& first = Begin("a", 11);
  EXPECT_EQ(Judge(), "o");
  Pass(1min);
  Grow(first, 12);
  Begin("b", 20);
  EXPECT_EQ(Judge(), "or");
  Pass(3s);
  Arrival& third = Begin("c", 10);
  EXPECT_EQ(Judge(), "ori");
  Grow(third, 11);
  EXPECT_EQ(Judge(), "rro");
}

TEST_F(ArrivalsTest, TooManyCallsPushOutTheOldestThatIsNotOutside) {
  Begin("a", 11);
  EXPECT_EQ(Judge(), "o");
  for (int count = 0; count < 5; ++count) Begin("b", 0);
  EXPECT_EQ(Judge(), "oriiii");
}

TEST_F(ArrivalsTest, ARequestIsCalledTooLargeOnlyIfItHadItsConnectionToItself) {
  Begin("a", 51);
  Arrival& shared = Begin("b", 51);
  shared.has_company = true;
  EXPECT_EQ(Judge(), "Lo");
}

TEST_F(ArrivalsTest, OneWithCompanyIsEndedOnceBothItsConnectionAndTheProcessHaveGrownTooMuch) {
  Arrival& shared = Begin("a", 11);
  shared.has_company = true;
  const auto judge_at = [&](std::uint64_t connection_mib, std::uint64_t resident_mib) {
    Grow(shared, connection_mib);
    SetResident(resident_mib);
    return Judge();
  };
  EXPECT_EQ(Judge(), "o");
  EXPECT_EQ(judge_at(11, 120), "o");
  EXPECT_EQ(judge_at(12, 100), "o");
  EXPECT_EQ(judge_at(70, 900), "o");
  EXPECT_EQ(judge_at(900, 170), "o");
  EXPECT_EQ(judge_at(900, 171), "r");

  Arrival& next = Begin("b", 11);
  next.has_company = true;
  EXPECT_EQ(Judge(), "ro");
  EXPECT_EQ(Judge(), "ro");
  Grow(next, 71);
  SetResident(900);
  EXPECT_EQ(Judge(), "rr");
}

TEST(ArrivalTest, StartsWithWhatEarlierRequestsDoNotExplainUpToOneWindow) {
  const auto first_count = [](std::uint64_t reading_mib, std::uint64_t explained_mib) {
    Arrival arrival;
    arrival.Observe(reading_mib * kMib, explained_mib * kMib, Time());
    return arrival.bytes / kMib;
  };
  EXPECT_EQ(first_count(2, 0), 2);
  EXPECT_EQ(first_count(100, 99), 1);
  EXPECT_EQ(first_count(100, 0), 4);
  EXPECT_EQ(first_count(100, 101), 0);
}

}  // namespace
}  // namespace tallyfold
