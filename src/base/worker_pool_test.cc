#include "base/worker_pool.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <thread>

#include "base/check.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(WorkerPool, NestedLoopsRunEveryIndexOnce) {
  const auto runtime = NewRealRuntime();
  WorkerPool pool(*runtime, "test", 4);
  std::vector<int> visits(50 * 70);
  pool.ForEach(50, [&](std::size_t outer) {
    pool.ForRanges(70, 8, [&](std::size_t begin, std::size_t end) {
      for (std::size_t inner = begin; inner < end; ++inner) ++visits[outer * 70 + inner];
    });
  });
  EXPECT_EQ(std::ranges::count(visits, 1), 50 * 70);
}

TEST(WorkerPool, AFailureStopsNothingAndTheLowestIsReported) {
  const auto runtime = NewRealRuntime();
  WorkerPool pool(*runtime, "test", 4);
  std::atomic<int> ran = 0;
  const Status status = pool.TryEach(20, [&](std::size_t index) {
    ++ran;
    return index % 7 == 6 ? Error(Code::kIo, "{}", index) : Status();
  });
  EXPECT_EQ(ran, 20);
  EXPECT_EQ(status.message(), "6");
}

TEST(WorkerPool, ALoopForOneThreadStaysOnTheCaller) {
  const auto runtime = NewRealRuntime();
  WorkerPool pool(*runtime, "test", 4);
  std::vector<std::thread::id> threads(100);
  pool.ForEach(threads.size(), [&](std::size_t i) { threads[i] = std::this_thread::get_id(); }, 1);
  EXPECT_EQ(std::ranges::count(threads, std::this_thread::get_id()), threads.size());
}

TEST(WorkerPool, ACrewKeepsToItsSizeAndStopsAtAFailure) {
  const auto runtime = NewRealRuntime();
  WorkerPool pool(*runtime, "test", 8);
  std::vector<std::thread::id> threads(10'000);
  EXPECT_OK((Crew{&pool, 2}.TryEach(threads.size(), [&](std::size_t index) {
    threads[index] = std::this_thread::get_id();
    return Status();
  })));
  EXPECT_EQ(std::ranges::count(threads, std::thread::id()), 0);
  EXPECT_LE(std::set(threads.begin(), threads.end()).size(), 2);

  std::atomic<int> ran = 0;
  const auto fail = [&](std::size_t) { return Error(Code::kIo, "{}", ++ran); };
  EXPECT_TRUE(HasCode(Crew{&pool, 2}.TryEach(100, fail), Code::kIo));
  EXPECT_LE(ran, 2);
}

}  // namespace
}  // namespace tallyfold
