#include "stores/cache_lender.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;

// A process whose cache fills whatever it is lent, up to what it wants.
class CacheLenderTest : public testing::Test {
 protected:
  void Run(std::uint64_t bound_mib, const std::function<void(CacheLender&)>& body) {
    runtime_->Run([&] {
      CacheLender lender(bound_mib * kMiB, *runtime_,
                         [this] { return (own_mib_ + used_mib()) * kMiB; });
      const auto pin =
          lender.Enrol({.loan_bytes = loan_mib_ * kMiB,
                        .room_bytes = [this] { return (loan_mib_ - used_mib()) * kMiB; },
                        .set_loan = [this](std::uint64_t bytes) { loan_mib_ = bytes / kMiB; }});
      body(lender);
    });
  }
  std::uint64_t used_mib() const { return std::min(loan_mib_, wanted_mib_); }
  std::uint64_t LoanAfter(Duration wait) {
    runtime_->Sleep(wait);
    return loan_mib_;
  }

  const std::unique_ptr<SimRuntime> runtime_ = SimRuntime::Create({.seed = 1});
  std::uint64_t own_mib_ = 760;
  std::uint64_t wanted_mib_ = 10'000;
  std::uint64_t loan_mib_ = 0;
};

TEST_F(CacheLenderTest, LendsAllButAnEighthAndTakesBackAtOnceWhatTheRestNeeds) {
  Run(1024, [&](CacheLender& /*lender*/) {
    EXPECT_EQ(LoanAfter(5s), 896 - 760);
    own_mib_ = 800;
    EXPECT_EQ(LoanAfter(50ms), 896 - 800);
    own_mib_ = 1000;
    EXPECT_EQ(LoanAfter(50ms), 0);
    own_mib_ = 760;
    EXPECT_EQ(LoanAfter(55s), 0);
    EXPECT_EQ(LoanAfter(75s), 896 - 760);
  });
}

TEST_F(CacheLenderTest, ARecallReturnsWithNothingLentAndLastsAMinute) {
  Run(1024, [&](CacheLender& lender) {
    ASSERT_GT(LoanAfter(59s), 0);
    lender.Recall();
    EXPECT_EQ(loan_mib_, 0);
    EXPECT_EQ(LoanAfter(59s), 0);
    EXPECT_EQ(LoanAfter(70s), 896 - 760);
  });
}

TEST_F(CacheLenderTest, ACacheGetsLittleMoreThanItFills) {
  wanted_mib_ = 20;
  Run(1024, [&](CacheLender& /*lender*/) { EXPECT_EQ(LoanAfter(5s), 28); });
}

TEST_F(CacheLenderTest, AnAdvanceNeedsNoFullCacheAndStopsAtTheMargin) {
  wanted_mib_ = 0;
  own_mib_ = 500;
  Run(1024, [&](CacheLender& lender) {
    while (lender.Advance()) {
    }
    EXPECT_EQ(loan_mib_, 128);
  });
}

TEST_F(CacheLenderTest, ALoanThatIsNotYetFilledIsJudgedAsIfItWere) {
  wanted_mib_ = 0;
  own_mib_ = 800;
  Run(1024, [&](CacheLender& lender) {
    while (lender.Advance()) {
    }
    EXPECT_EQ(loan_mib_, 896 - 800);
    own_mib_ = 860;
    EXPECT_EQ(LoanAfter(300ms), 896 - 860);
    lender.Recall();
    EXPECT_FALSE(lender.Advance());
  });
}

TEST_F(CacheLenderTest, ALoanFromBeforeARollbackIsTakenBackToo) {
  loan_mib_ = 200;
  Run(1024, [&](CacheLender& /*lender*/) { EXPECT_EQ(LoanAfter(300ms), 896 - 760); });
}

TEST_F(CacheLenderTest, NoLoanTakesLongToRecall) {
  Run(65'536, [&](CacheLender& /*lender*/) { EXPECT_EQ(LoanAfter(10s), 256); });
}

TEST_F(CacheLenderTest, NothingIsLentUnderASmallBound) {
  own_mib_ = 100;
  Run(1023, [&](CacheLender& /*lender*/) { EXPECT_EQ(LoanAfter(5s), 0); });
}

TEST_F(CacheLenderTest, NothingIsLentIfTheProcessCannotSeeItsSize) {
  own_mib_ = 0;
  Run(1024, [&](CacheLender& /*lender*/) { EXPECT_EQ(LoanAfter(5s), 0); });
}

}  // namespace
}  // namespace tallyfold
