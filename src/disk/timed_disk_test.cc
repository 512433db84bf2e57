#include "disk/timed_disk.h"

#include "base/aligned_buffer.h"
#include "base/io_purpose.h"
#include "disk/memory_disk.h"
#include "support/expect.h"
#include "support/sim_runtime.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

class SlowSyncs final : public ForwardingDisk {
 public:
  SlowSyncs(Disk& below, Runtime& runtime) : ForwardingDisk(below), runtime_(runtime) {}

  Status SyncDirectory(const std::string& /*path*/) override {
    runtime_.Sleep(delay);
    return {};
  }

  Duration delay{};

 private:
  Runtime& runtime_;
};

const VolumeTimes::Total& TotalOf(const VolumeTimes::OfWork& work, DiskCall call) {
  return work.ended[static_cast<std::size_t>(call)];
}

TEST(TimedDisk, NamesTheVolumeWhoseSyncsAreSlowUntilTheyAreNot) {
  const auto simulated = SimRuntime::Create({});
  simulated->Run([&runtime = *simulated] {
    const std::unique_ptr<Disk> memory = NewMemoryDisk();
    SlowSyncs slow(*memory, runtime);
    TimedDisk disk(slow, runtime, {"/node/data", "/node", "/node/data"});
    slow.delay = 60ms;
    for (int count = 0; count < 50; ++count) EXPECT_OK(disk.SyncDirectory("/node/data2"));
    ASSERT_EQ(disk.Times().size(), 2U);
    EXPECT_EQ(disk.Times()[0].Trouble(), "");
    EXPECT_TRUE(disk.Times()[1].Trouble().starts_with("its last syncs in /node took 5"));
    EXPECT_EQ(TotalOf(disk.Times()[1].foreground, DiskCall::kSync).calls, 50U);
    EXPECT_GE(TotalOf(disk.Times()[1].foreground, DiskCall::kSync).time, 3s);
    slow.delay = 1ms;
    for (int count = 0; count < 50; ++count) EXPECT_OK(disk.SyncDirectory("/node"));
    EXPECT_EQ(disk.Times()[1].Trouble(), "");
  });
}

TEST(TimedDisk, NamesABackgroundCallThatHangs) {
  const auto simulated = SimRuntime::Create({});
  simulated->Run([&runtime = *simulated] {
    const std::unique_ptr<Disk> memory = NewMemoryDisk();
    SlowSyncs slow(*memory, runtime);
    TimedDisk disk(slow, runtime, {"/data"});
    slow.delay = 1min;
    std::unique_ptr<Thread> sealer = runtime.Spawn("sealer", [&] {
      const IoPurposeScope purpose(IoPurpose::kSealing);
      EXPECT_OK(disk.SyncDirectory("/data/events"));
    });
    runtime.Sleep(2s);
    EXPECT_EQ(disk.Times()[0].Trouble(), "");
    runtime.Sleep(5s);
    EXPECT_EQ(disk.Times()[0].Trouble(), "a sync of /data/events has not ended after 7 s");
    sealer.reset();
    EXPECT_EQ(disk.Times()[0].Trouble(), "");
    EXPECT_EQ(TotalOf(disk.Times()[0].background, DiskCall::kSync).calls, 1U);
  });
}

}  // namespace
}  // namespace tallyfold
