#include "rpc/calls/admission.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "support/expect.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMiB = 1 << 20;

// Submissions have 16 MiB of this node, and large questions 8.
class AdmissionTest : public testing::Test {
 protected:
  Status Begin(const std::string& name, RequestKind kind, std::size_t bytes, Duration now = 0s) {
    const auto evict = [this, name](const Status& /*reason*/) { arrivals_.erase(name); };
    TF_ASSIGN(arrivals_[name], admission_.Admit(kind, bytes, Time(now), evict));
    return {};
  }

  Admission admission_{256 * kMiB};
  std::map<std::string, std::unique_ptr<Admission::Arrival>> arrivals_;
};

TEST_F(AdmissionTest, ALengthAboveTheLimitIsInvalid) {
  EXPECT_TRUE(HasCode(Begin("a", RequestKind::kSubmission, 240 * kMiB), Code::kInvalid));
  EXPECT_TRUE(HasCode(Begin("b", RequestKind::kQuestion, 49 * kMiB), Code::kInvalid));
  EXPECT_TRUE(HasCode(Begin("c", RequestKind::kSubscription, kMiB), Code::kInvalid));
  EXPECT_TRUE(HasCode(Begin("d", RequestKind::kPublic, 2'000), Code::kInvalid));
}

TEST_F(AdmissionTest, NoKindTakesAnothersRoom) {
  ASSERT_OK(Begin("a", RequestKind::kSubmission, 8 * kMiB));
  ASSERT_OK(Begin("b", RequestKind::kSubmission, 8 * kMiB));
  EXPECT_TRUE(HasCode(Begin("c", RequestKind::kSubmission, 1), Code::kOverloaded));
  EXPECT_OK(Begin("large", RequestKind::kSubmission, 70 * kMiB));
  EXPECT_TRUE(HasCode(Begin("d", RequestKind::kSubmission, 9 * kMiB), Code::kOverloaded));
  EXPECT_OK(Begin("e", RequestKind::kQuestion, 4 * kMiB));
  EXPECT_OK(Begin("f", RequestKind::kPublic, 10));
}

TEST_F(AdmissionTest, AWholeRequestCountsUntilItsHoldIsDropped) {
  ASSERT_OK(Begin("a", RequestKind::kSubmission, 20 * kMiB));
  std::shared_ptr<void> hold = arrivals_["a"]->hold();
  arrivals_.clear();
  EXPECT_TRUE(HasCode(Begin("b", RequestKind::kSubmission, 20 * kMiB, 1h), Code::kOverloaded));
  hold.reset();
  EXPECT_OK(Begin("b", RequestKind::kSubmission, 20 * kMiB, 1h));
}

TEST_F(AdmissionTest, OnlyARequestThatHasStalledMakesWay) {
  ASSERT_OK(Begin("moving", RequestKind::kSubmission, 8 * kMiB));
  ASSERT_OK(Begin("dripping", RequestKind::kSubmission, 8 * kMiB));
  arrivals_["moving"]->NoteBytes(kMiB, Time(3s));
  arrivals_["dripping"]->NoteBytes(100, Time(3s));
  EXPECT_OK(Begin("new", RequestKind::kSubmission, 8 * kMiB, 4s));
  EXPECT_TRUE(arrivals_.contains("moving") && !arrivals_.contains("dripping"));
}

TEST_F(AdmissionTest, SmallRequestsThatNeverEndKeepNoOtherOut) {
  for (int count = 0; count < 1'000; ++count) {
    ASSERT_OK(Begin(std::to_string(count), RequestKind::kQuestion, kSmallRequestBytes));
  }
  EXPECT_EQ(arrivals_.size(), 4 * kMiB / kSmallRequestBytes);
}

}  // namespace
}  // namespace tallyfold
