#include "protocol/two_rounds.h"

#include "support/expect.h"

namespace tallyfold {
namespace {

using std::chrono::seconds;

class Nowhere final : public Transport {
 public:
  void Send(NodeId /*to*/, std::shared_ptr<const std::string> /*message*/) override {}
  Result<std::string> Call(NodeId /*to*/, std::string_view /*request*/,
                           Duration /*timeout*/) override {
    return Error(Code::kUnavailable, "nobody is there");
  }
};

class TwoRoundsTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kFirst = 1;

  Canvass<wire::Answer> NewRound() {
    return {genesis_, genesis_.Stub(0), wire::Ask{++newest_}, timing_.retry, timing_.retry};
  }

  // Each digit names a validator that answers the question.
  void Answer(std::uint64_t question, std::string_view validators, wire::Answer answer = {}) {
    answer.nonce = question;
    for (const char digit : validators) rounds_.Add(Genesis::Validator(digit - '0'), answer);
    rounds_.Drive(messenger_, now_);
  }

  void Wait() { rounds_.Drive(messenger_, now_ += seconds(10)); }

  const Genesis genesis_{"test", {{}, {}, {}, {}}, {{}}};
  const Timing timing_;
  Nowhere nowhere_;
  Messenger messenger_{nowhere_, EpochView::First(genesis_, {}, NodeId{0})};
  Time now_;
  std::uint64_t newest_ = 0;
  TwoRounds<wire::Answer> rounds_{
      genesis_,      timing_, NewRound(), [this](const auto& /*first*/) { return NewRound(); },
      timing_.retry, now_};
};

TEST_F(TwoRoundsTest, TheSecondQuestionWaitsForTheWholeFirstRound) {
  Answer(kFirst, "01");
  EXPECT_EQ(newest_, kFirst);
  Answer(kFirst, "2");
  Answer(newest_, "01");
  EXPECT_FALSE(rounds_.done());
  Answer(newest_, "2");
  EXPECT_TRUE(rounds_.done());
}

TEST_F(TwoRoundsTest, AnAnswerUnderAnotherBootIdDoesNotCount) {
  Answer(kFirst, "012");
  Answer(newest_, "01");
  const wire::Answer restarted{.boot = wire::BootId{7}};
  Answer(newest_, "2", restarted);
  EXPECT_FALSE(rounds_.done());

  Answer(kFirst, "2", restarted);
  Wait();
  Answer(newest_, "2", restarted);
  EXPECT_FALSE(rounds_.done());
  Answer(newest_, "01");
  EXPECT_TRUE(rounds_.done());
}

TEST_F(TwoRoundsTest, OneThatIsLateForTheFirstRoundCountsOnlyInANewSecond) {
  Answer(kFirst, "012");
  const std::uint64_t second = newest_;
  Answer(kFirst, "3");
  Answer(second, "013");
  EXPECT_FALSE(rounds_.done());
  Wait();
  Answer(second, "012");
  EXPECT_FALSE(rounds_.done());
  Answer(newest_, "013");
  EXPECT_TRUE(rounds_.done());
}

TEST_F(TwoRoundsTest, HearingEveryoneIsNoSubstituteForDisksThatAreNotBlank) {
  Answer(kFirst, "0");
  Answer(kFirst, "123", {.blank = true});
  Wait();
  EXPECT_EQ(newest_, kFirst);

  Answer(kFirst, "1");
  Answer(newest_, "0");
  Answer(newest_, "23", {.blank = true});
  EXPECT_FALSE(rounds_.done());
  Answer(newest_, "1");
  EXPECT_TRUE(rounds_.done());
}

}  // namespace
}  // namespace tallyfold
