// A layout under a whole engine, which must not assume that its stores keep logs.

#include "disk/memory_disk.h"
#include "state/layouts.h"
#include "support/expect.h"
#include "support/temporary_directory.h"
#include "tallyfold/engine.h"

namespace tallyfold {
namespace {

using InEngineTest = testing::TestWithParam<Layout>;
INSTANTIATE_FOR_ALL_LAYOUTS(InEngineTest);

TEST_P(InEngineTest, TheEngineReportsOnIt) {
  const TemporaryDirectory directory;
  const auto runtime = NewRealRuntime();
  const auto disk = GetParam().needs_real_files ? NewRealDisk() : NewMemoryDisk();
  const auto engine = Engine::Open({.directory = directory.path(),
                                    .memory_bytes = 32 << 20,
                                    .tuning = Tuning::Tiny(),
                                    .open_state = GetParam().open},
                                   *disk, *runtime);
  ASSERT_OK(engine);
  ASSERT_OK((*engine)->Initialize(GenesisOf({{"key", "value"}})));
  EXPECT_EQ((*engine)->statistics().key_count, 1);
  EXPECT_GT((*engine)->statistics().sealed.log_bytes, 0);
}

}  // namespace
}  // namespace tallyfold
