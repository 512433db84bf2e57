// gRPC's threads outlive every test, and would race with its libraries' exit handlers. So this
// test program leaves as the real one does, without running them, but checks for leaks first.

#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>

// NOLINTNEXTLINE(bugprone-reserved-identifier): present only under the address sanitizer.
extern "C" [[gnu::weak]] void __lsan_do_leak_check();

namespace tallyfold {
namespace {

class QuickExit final : public testing::EmptyTestEventListener {
  void OnTestProgramEnd(const testing::UnitTest& tests) override {
    std::fflush(nullptr);
    if (__lsan_do_leak_check != nullptr) __lsan_do_leak_check();
    std::quick_exit(tests.Passed() ? EXIT_SUCCESS : EXIT_FAILURE);
  }
};

[[maybe_unused]] const bool kInstalled = [] {
  testing::UnitTest::GetInstance()->listeners().Append(new QuickExit());
  return true;
}();

}  // namespace
}  // namespace tallyfold
