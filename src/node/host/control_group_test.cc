#include "node/host/control_group.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace tallyfold {
namespace {

class ControlGroupTest : public testing::Test {
 protected:
  ~ControlGroupTest() override { std::filesystem::remove_all(root_); }

  void Write(const Path& name, std::string_view text) {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text << '\n';
  }
  ControlGroupLimits Read() { return ReadControlGroupLimits(root_ / "membership", root_); }

  const Path root_ = Path(testing::TempDir()) / ("control-group-" + std::to_string(getpid()));
};

TEST_F(ControlGroupTest, TheTightestGroupOnTheWayUpCounts) {
  Write("membership", "0::/slice/unit");
  Write("slice/memory.max", "1048576");
  Write("slice/cpu.max", "max 100000");
  Write("slice/unit/memory.max", "max");
  Write("slice/unit/cpu.max", "150000 100000");
  Write("slice/pids.max", "256");
  Write("slice/unit/pids.max", "max");
  EXPECT_EQ(Read().tasks, 256);
  EXPECT_EQ(Read().memory_bytes, 1 << 20);
  EXPECT_EQ(Read().processors, 2);
}

TEST_F(ControlGroupTest, TheLimitAboveWhichTheKernelThrottlesCountsToo) {
  Write("membership", "0::/unit");
  Write("unit/memory.max", "2097152");
  Write("unit/memory.high", "max");
  EXPECT_EQ(Read().memory_bytes, 2 << 20);
  Write("unit/memory.high", "1048576");
  EXPECT_EQ(Read().memory_bytes, 1 << 20);
}

TEST_F(ControlGroupTest, TheFirstVersionIsReadToo) {
  Write("membership", "4:memory:/unit\n2:cpu,cpuacct:/hidden");
  Write("memory/unit/memory.limit_in_bytes", "9223372036854771712");
  Write("cpu,cpuacct/cpu.cfs_quota_us", "-1");
  Write("cpu,cpuacct/cpu.cfs_period_us", "100000");
  EXPECT_FALSE(Read().memory_bytes || Read().processors);

  Write("memory/unit/memory.limit_in_bytes", "4096");
  Write("cpu,cpuacct/cpu.cfs_quota_us", "300000");
  EXPECT_EQ(Read().memory_bytes, 4096);
  EXPECT_EQ(Read().processors, 3);
}

}  // namespace
}  // namespace tallyfold
