#include "rpc/memory/call_threads.h"

#include <atomic>
#include <latch>

#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(CallThreadsTest, NoJobWaitsForAnotherAndAllEndBeforeItDoes) {
  constexpr int kJobs = 100;
  std::latch first(kJobs + 1);
  std::latch second(kJobs + 1);
  std::atomic<int> ended = 0;
  {
    CallThreads threads;
    // The second round meets threads that are idle, busy or ending.
    for (std::latch* together : {&first, &second}) {
      for (int count = 0; count < kJobs; ++count) {
        EXPECT_OK(threads.Run([&ended, together] {
          together->arrive_and_wait();
          ++ended;
        }));
      }
      together->arrive_and_wait();
    }
  }
  EXPECT_EQ(ended, 2 * kJobs);
}

}  // namespace
}  // namespace tallyfold
