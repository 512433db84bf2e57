#include "rpc/memory/turnstile.h"

#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(TurnstileTest, RefusesPastItsLimitUntilSomeoneLeaves) {
  Turnstile turnstile("calls", 2);
  const auto first = turnstile.Enter();
  ASSERT_OK(first);
  {
    const auto second = turnstile.Enter();
    ASSERT_OK(second);
    EXPECT_TRUE(HasCode(turnstile.Enter(), Code::kOverloaded));
  }
  EXPECT_OK(turnstile.Enter());
}

TEST(TurnstileTest, WhatIsAloneMayPassTheLimit) {
  Turnstile turnstile("bytes", 10);
  Turnstile::Pass large(turnstile);
  EXPECT_OK(large.Take(100));
  EXPECT_TRUE(HasCode(turnstile.Enter(), Code::kOverloaded));
  EXPECT_OK(large.Take(100));
}

}  // namespace
}  // namespace tallyfold
