#include <gtest/gtest.h>
#include <pthread.h>

#include "tallyfold/runtime.h"

namespace tallyfold {
namespace {

TEST(RealRuntime, WaitsOutAShortageOfThreads) {
  pthread_attr_t usual;
  pthread_attr_t impossible;
  ASSERT_EQ(pthread_getattr_default_np(&usual), 0);
  ASSERT_EQ(pthread_getattr_default_np(&impossible), 0);
  ASSERT_EQ(pthread_attr_setstacksize(&impossible, std::size_t{1} << 60), 0);
  ASSERT_EQ(pthread_setattr_default_np(&impossible), 0);

  int warnings = 0;
  const std::unique_ptr<Runtime> runtime = NewRealRuntime([&](Severity, std::string_view) {
    ++warnings;
    pthread_setattr_default_np(&usual);
  });
  bool ran = false;
  runtime->Spawn("late", [&] { ran = true; }).reset();
  EXPECT_TRUE(ran);
  EXPECT_EQ(warnings, 1);
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&impossible);
  pthread_attr_destroy(&usual);
}

}  // namespace
}  // namespace tallyfold
