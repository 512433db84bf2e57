// Batches of reads in a sandbox that refuses io_uring, or every way to overlap reads.

#include "disk/batch_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/aio_abi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <thread>

#include "base/aligned_buffer.h"
#include "disk/files.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::size_t kPages = 3 * kReadsInFlight;

// The filter binds only the calling thread, and ends with it.
bool Refuse(std::uint32_t system_call) {
  auto steps = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog program{steps.size(), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

// Asks the kernel itself, so that a fault in the program cannot skip the tests.
bool HasAio() {
  aio_context_t context = 0;
  return syscall(SYS_io_setup, 1, &context) == 0 && syscall(SYS_io_destroy, context) == 0;
}

class Sandboxed : public testing::Test {
 protected:
  void SetUp() override {
    bool possible = false;
    std::thread([&] { possible = Refuse(SYS_io_uring_setup) && HasAio(); }).join();
    if (!possible) GTEST_SKIP() << "no seccomp filters, or no Linux AIO";
    std::ofstream file(path);
    for (std::size_t page = 0; page < kPages; ++page) file << Contents(page);
  }

  static std::string Contents(std::size_t page) { return fmt::format("{:>{}}", page, kPageBytes); }
  std::span<char> Page(std::size_t page) const {
    return buffer.span().subspan(page * kPageBytes, kPageBytes);
  }
  void ExpectRead(std::size_t page) const {
    EXPECT_EQ(std::string_view(Page(page).data(), kPageBytes), Contents(page));
  }
  void ExpectDiskReadsAll() const {
    std::ranges::fill(buffer.span(), 0);
    const std::unique_ptr<Disk> disk = NewRealDisk();
    const std::unique_ptr<File> file = *disk->Open(path, OpenMode::kRead);
    std::vector<ReadRequest> requests;
    requests.reserve(kPages);
    for (std::size_t page = 0; page < kPages; ++page) {
      requests.push_back({file.get(), page * kPageBytes, Page(page)});
    }
    EXPECT_OK(disk->ReadMany(requests));
    for (std::size_t page = 0; page < kPages; ++page) ExpectRead(page);
  }

  void Without(std::initializer_list<std::uint32_t> system_calls, std::function<void()> body) {
    std::thread([&] {
      for (const std::uint32_t system_call : system_calls) ASSERT_TRUE(Refuse(system_call));
      LogHowReadsAreBatched(
          *NewRealRuntime([&](Severity, std::string_view line) { log.emplace_back(line); }));
      body();
    }).join();
  }

  const TemporaryDirectory directory;
  const std::string path = JoinPath(directory.path(), "pages");
  const AlignedBuffer buffer{kPages * kPageBytes};
  std::vector<std::string> log;
};

TEST_F(Sandboxed, WithoutIoUringABatchIsStillQueuedAndOneBadReadCostsOnlyItself) {
  constexpr std::size_t kRejected = 7;
  constexpr std::size_t kPastTheEnd = kPages - 1;
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  ASSERT_GE(descriptor, 0);
  std::vector<QueuedRead> reads;
  reads.reserve(kPages);
  for (std::size_t page = 0; page < kPages; ++page) {
    reads.push_back({descriptor, page * kPageBytes, Page(page).data(), kPageBytes});
  }
  reads[kRejected].descriptor = -1;
  reads[kPastTheEnd].offset += kPageBytes;
  Without({SYS_io_uring_setup}, [&] { BatchReader().Read(reads); });
  close(descriptor);

  for (std::size_t page = 0; page < kPages; ++page) {
    const bool bad = page == kRejected || page == kPastTheEnd;
    EXPECT_EQ(reads[page].outcome, bad ? 0 : kPageBytes);
    if (!bad) ExpectRead(page);
  }
  EXPECT_THAT(log, ElementsAre(HasSubstr("reads use Linux AIO")));
}

TEST_F(Sandboxed, WithNeitherInterfaceTheDiskStillReadsAndTheLogSaysThatItIsSlow) {
  Without({SYS_io_uring_setup, SYS_io_setup}, [&] { ExpectDiskReadsAll(); });
  EXPECT_THAT(log, ElementsAre(HasSubstr("one at a time")));
}

TEST_F(Sandboxed, AnInterfaceThatCanBeSetUpButNotUsedIsPassedOver) {
  Without({SYS_io_uring_enter}, [&] { ExpectDiskReadsAll(); });
  Without({SYS_io_uring_enter, SYS_io_getevents}, [&] { ExpectDiskReadsAll(); });
  EXPECT_THAT(log, ElementsAre(HasSubstr("reads use Linux AIO"), HasSubstr("one at a time")));
}

TEST_F(Sandboxed, BatchesOfManyThreadsAndDevicesAllEndWithEitherInterface) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const auto read_all = [&](BatchReader& reader, std::size_t per_device) {
    const AlignedBuffer own(buffer.size());
    std::vector<QueuedRead> reads;
    reads.reserve(kPages);
    for (std::size_t page = 0; page < kPages; ++page) {
      reads.push_back({descriptor, page * kPageBytes, own.data() + page * kPageBytes, kPageBytes,
                       page / per_device % 2});
    }
    reader.Read(reads);
    for (std::size_t page = 0; page < kPages; ++page) {
      ASSERT_EQ(reads[page].outcome, kPageBytes);
      ASSERT_EQ(own.view().substr(page * kPageBytes, kPageBytes), Contents(page));
    }
  };
  const auto crowd = [&] {
    BatchReader reader;
    std::vector<std::jthread> threads;
    for (const std::size_t per_device : {std::size_t{1}, std::size_t{50}, kPages / 2, kPages}) {
      threads.emplace_back([&, per_device] {
        for (int round = 0; round < 20; ++round) read_all(reader, per_device);
      });
    }
  };
  crowd();
  Without({SYS_io_uring_setup}, crowd);
  close(descriptor);
}

void ExpectReadsPassThoseThatHang(std::size_t hanging_count, std::uint64_t device) {
  if (!OpenUringQueue().queue) GTEST_SKIP() << "no io_uring";
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  const int zeros = open("/dev/zero", O_RDONLY | O_CLOEXEC);
  std::string bytes(2 * kPages, 'x');
  std::vector<QueuedRead> hanging;
  std::vector<QueuedRead> healthy;
  for (std::size_t i = 0; i < kPages; ++i) {
    hanging.push_back({i < hanging_count ? pipe_ends[0] : zeros, 0, &bytes[i], 1, device});
    healthy.push_back({zeros, 0, &bytes[kPages + i], 1, 2});
  }
  BatchReader reader;
  std::jthread stuck([&] { reader.Read(hanging); });
  for (int round = 0; round < 100; ++round) {
    reader.Read(healthy);
    std::this_thread::yield();
  }
  EXPECT_EQ(healthy.back().outcome, 1);
  close(pipe_ends[1]);
  stuck.join();
  close(pipe_ends[0]);
  close(zeros);
}

TEST(BatchReader, ADeviceThatHangsHoldsUpNoOther) { ExpectReadsPassThoseThatHang(kPages, 1); }

TEST(BatchReader, OneReadThatHangsHoldsUpNoLaterBatch) { ExpectReadsPassThoseThatHang(1, 2); }

}  // namespace
}  // namespace tallyfold
