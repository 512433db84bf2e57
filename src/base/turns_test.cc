#include "base/turns.h"

#include <array>
#include <numeric>

#include "base/check.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(Turns, EveryLaneSeesEveryVersionInOrder) {
  const auto runtime = NewRealRuntime();
  std::array<std::vector<std::uint64_t>, 3> seen;
  Turns turns(*runtime, seen.size(), Version{1});
  std::vector<std::unique_ptr<Thread>> threads;
  for (std::uint64_t number = 20; number > 0; --number) {
    threads.push_back(runtime->Spawn("test", [&, number] {
      for (std::size_t taken = 0; taken < seen.size(); ++taken) {
        const std::size_t lane = *turns.Take(Version{number});
        seen[lane].push_back(number);
        turns.Pass(lane, Version{number + 1});
      }
    }));
  }
  threads.clear();
  std::vector<std::uint64_t> expected(20);
  std::iota(expected.begin(), expected.end(), 1);
  for (const auto& lane : seen) EXPECT_EQ(lane, expected);
}

TEST(Turns, TheFirstFailureEndsEveryWait) {
  const auto runtime = NewRealRuntime();
  Turns turns(*runtime, 2, Version{1});
  ASSERT_OK(turns.Take(Version{1}));
  auto waiter =
      runtime->Spawn("test", [&] { EXPECT_TRUE(HasCode(turns.Take(Version{2}), Code::kIo)); });
  turns.Fail(Error(Code::kIo, "first"));
  turns.Fail(Error(Code::kCorrupt, "second"));
  waiter.reset();
  EXPECT_TRUE(HasCode(turns.Take(Version{1}), Code::kIo));
}

}  // namespace
}  // namespace tallyfold
