#include "rpc/cards/courier.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A client that learns of a handover asks again, perhaps just as it stops waiting for answers.
TEST(Courier, AnAnswerMayAskAgainWhileTheCourierIsBeingDestroyed) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const auto held = std::make_shared<int>();
  std::promise<void> answered;
  bool has_asked_again = false;
  {
    Courier courier(*runtime);
    courier.Ask("no address", "", [&](const Result<std::string>&) {
      answered.set_value();
      std::this_thread::sleep_for(100ms);
      courier.Ask("no address", "", [held](const Result<std::string>&) {});
      has_asked_again = true;
    });
    answered.get_future().wait();
  }
  EXPECT_TRUE(has_asked_again);
  EXPECT_EQ(held.use_count(), 1);
}

}  // namespace
}  // namespace tallyfold
