#include "rpc/net/lookups.h"

#include <gtest/gtest.h>

#include <future>

namespace tallyfold {
namespace {

TEST(Lookups, ASilentNameHoldsUpNeitherAnotherNorTheEnd) {
  std::promise<void> server_answers;
  {
    std::promise<bool> other;
    Lookups lookups([answered = server_answers.get_future().share()](std::string_view address) {
      if (address == "silent.test:1") answered.wait();
      return std::vector<SocketAddress>(1);
    });
    lookups.Start("silent.test:1", [](const Lookups::Found&) { ADD_FAILURE(); });
    lookups.Start("sound.test:1",
                  [&](const Lookups::Found& found) { other.set_value(found.ok()); });
    EXPECT_TRUE(other.get_future().get());
  }
  server_answers.set_value();
}

}  // namespace
}  // namespace tallyfold
