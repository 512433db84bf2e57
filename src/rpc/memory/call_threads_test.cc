#include "rpc/memory/call_threads.h"

#include <atomic>
#include <latch>
#include <memory>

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

constexpr int kBurstJobs = 100;

// Returns once all of its jobs have been under way together.
void RunBurst(CallThreads& threads) {
  const auto together = std::make_shared<std::latch>(kBurstJobs + 1);
  for (int count = 0; count < kBurstJobs; ++count) {
    EXPECT_OK(threads.Run([together] { together->arrive_and_wait(); }));
  }
  together->arrive_and_wait();
}

TEST(CallThreadsTest, KeepsTheThreadsOfABurstForTheNext) {
  CallThreads threads(std::chrono::hours(1));
  RunBurst(threads);
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  EXPECT_EQ(threads.thread_count(), kBurstJobs);
}

TEST(CallThreadsTest, LetsMostOfThemGoOnceNoBurstFollows) {
  CallThreads threads(std::chrono::milliseconds(1));
  RunBurst(threads);
  while (threads.thread_count() > 32) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_EQ(threads.thread_count(), 32);
  RunBurst(threads);
}

}  // namespace
}  // namespace tallyfold
