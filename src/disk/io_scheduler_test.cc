#include "disk/io_scheduler.h"

#include <algorithm>
#include <latch>
#include <list>
#include <random>
#include <thread>

#include "base/aligned_buffer.h"
#include "base/io_purpose.h"
#include "disk/files.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

using Access = IoScheduler::Access;
using Turn = IoScheduler::Turn;

constexpr std::size_t kLongBytes = 8 << 20;

// On a loaded machine the commit may have been forgotten before the turn, so it checks for that.
std::size_t BytesBesideCommits(IoScheduler& scheduler, IoPurpose purpose,
                               const IoBacklog* backlog = nullptr) {
  while (true) {
    {
      const IoPurposeScope commit(IoPurpose::kLog);
      const Turn write(scheduler, Access::kWrite, kPageBytes);
    }
    const IoPurposeScope scope(purpose, backlog);
    const Turn turn(scheduler, Access::kRead, kLongBytes);
    if (purpose == IoPurpose::kCommitRead || scheduler.HasCommits()) return turn.bytes();
  }
}

TEST(IoSchedulers, CutOnlyBackgroundRequestsOnADeviceWithCommits) {
  IoScheduler busy;
  for (std::size_t i = 0; i < kIoPurposeNames.size(); ++i) {
    const auto purpose = static_cast<IoPurpose>(i);
    EXPECT_EQ(BytesBesideCommits(busy, purpose), i < 4 ? kLongBytes : IoPolicy::PieceBytes(0))
        << kIoPurposeNames[i];
  }
  IoScheduler idle;
  const IoPurposeScope scope(IoPurpose::kMerging);
  EXPECT_EQ(Turn(idle, Access::kWrite, kLongBytes).bytes(), kLongBytes);
}

TEST(IoSchedulers, FollowTheBacklogAndLeaveAwaitedWorkAlone) {
  IoScheduler scheduler;
  IoBacklog backlog;
  backlog.Set(50, 10, 20);
  {
    const IoBacklog::Awaited awaited(backlog);
    EXPECT_EQ(BytesBesideCommits(scheduler, IoPurpose::kSealing, &backlog), kLongBytes);
  }
  EXPECT_EQ(BytesBesideCommits(scheduler, IoPurpose::kSealing, &backlog), IoPolicy::PieceBytes(1));
  backlog.Set(5, 10, 20);
  EXPECT_EQ(BytesBesideCommits(scheduler, IoPurpose::kSealing, &backlog), IoPolicy::PieceBytes(0));
}

TEST(IoSchedulers, TurnsThatNeverEndKeepNobodyOut) {
  constexpr int kThreads = 16;
  IoScheduler scheduler;
  const IoPurposeScope commit(IoPurpose::kCommitRead);
  const Turn hung_read(scheduler, Access::kRead, kPageBytes);
  std::latch all_have_turns(kThreads);
  std::list<std::jthread> threads;
  for (int i = 0; i < kThreads; ++i) {
    threads.emplace_back([&] {
      const IoPurposeScope scope(IoPurpose::kScrub);
      const Turn turn(scheduler, Access::kRead, kLongBytes);
      all_have_turns.arrive_and_wait();
    });
  }
  while (!all_have_turns.try_wait()) {
    ASSERT_EQ(Turn(scheduler, Access::kRead, kLongBytes).bytes(), kLongBytes);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

TEST(IoSchedulers, ARealDiskMovesTheSameBytesInPieces) {
  constexpr std::size_t kFileBytes = (3 << 20) + kPageBytes;
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const auto open = [&](int name) {
    return *disk->Open(JoinPath(directory.path(), std::to_string(name)), OpenMode::kCreate);
  };
  const std::unique_ptr<File> log = open(0);
  const auto commit = [&] {
    const IoPurposeScope scope(IoPurpose::kCommitRead);
    EXPECT_OK(log->Read(0, AlignedBuffer(kPageBytes).span()));
  };
  const auto work = [&](int name) {
    const IoPurposeScope scope(IoPurpose::kSealing);
    const std::unique_ptr<File> file = open(name);
    const AlignedBuffer written(kFileBytes);
    std::mt19937_64 random(name);
    std::ranges::generate(written.span(), [&] { return static_cast<char>(random()); });
    commit();
    ASSERT_OK(file->Write(0, written.span()));

    const AlignedBuffer read(2 * kFileBytes);
    commit();
    EXPECT_EQ(*file->Read(0, read.span()), kFileBytes);
    EXPECT_TRUE(read.view().starts_with(written.view()));

    // Many short reads, some longer than a piece, and one beyond the end.
    std::ranges::fill(read.span(), 0);
    std::vector<ReadRequest> requests;
    for (std::size_t offset = 0; offset < kFileBytes; offset += requests.back().buffer.size()) {
      const std::size_t pages = requests.size() % 60 == 7 ? 150 : 1 + random() % 2;
      const std::size_t length = std::min(pages * kPageBytes, kFileBytes - offset);
      requests.push_back({file.get(), offset, read.span().subspan(offset, length)});
    }
    requests.push_back({file.get(), kFileBytes, read.span().last(kPageBytes)});
    commit();
    EXPECT_TRUE(HasCode(disk->ReadMany(requests), Code::kCorrupt));
    EXPECT_EQ(std::ranges::count_if(requests, [](const auto& one) { return !one.status.ok(); }), 1);
    EXPECT_TRUE(read.view().starts_with(written.view()));
  };
  std::list<std::jthread> threads;
  for (int name = 1; name <= 6; ++name) threads.emplace_back(work, name);
}

}  // namespace
}  // namespace tallyfold
