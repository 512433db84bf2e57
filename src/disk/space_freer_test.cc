#include "disk/space_freer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <set>

#include "disk/files.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kStep = SpaceFreer::kStepBytes;
constexpr std::uint64_t kFileBytes = 4 * kStep;

class SpaceFreers : public testing::Test {
 protected:
  SpaceFreers() { std::ofstream(path) << std::string(kFileBytes, 'x'); }

  Descriptor Open(int flags) const { return Descriptor(open(path.c_str(), flags | O_CLOEXEC)); }
  // It shows the file without counting as one of its openers.
  struct stat Facts() const {
    struct stat facts{};
    EXPECT_EQ(fstat(watcher.number(), &facts), 0);
    return facts;
  }
  bool IsHeld() const {
    std::error_code gone;
    return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(held_number), gone)
        .string()
        .starts_with(std::filesystem::canonical(directory.path()).string());
  }
  // The freer asks before each step.
  SpaceFreer::Options Options() {
    const auto has_commits = [this] {
      const std::lock_guard lock(mutex);
      sizes.insert(Facts().st_size);
      ++looks;
      return commits.load();
    };
    return {.has_commits = has_commits, .ample_bytes = 0, .grace = {}};
  }
  void Remove(SpaceFreer& freer) {
    Descriptor file = Open(O_RDWR);
    held_number = file.number();
    std::filesystem::remove(path);
    freer.Adopt(std::move(file));
  }
  static void Await(const std::function<bool()>& holds) {
    while (!holds()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  const TemporaryDirectory directory;
  const std::string path = JoinPath(directory.path(), "file");
  const Descriptor watcher{(std::ofstream(path), open(path.c_str(), O_PATH | O_CLOEXEC))};
  int held_number = -1;
  std::atomic<bool> commits = true;
  std::atomic<int> looks = 0;
  std::mutex mutex;
  std::set<std::uint64_t> sizes;  // Guarded by mutex.
};

TEST_F(SpaceFreers, CutARemovedFileDownStepByStep) {
  {
    SpaceFreer freer(Options());
    Remove(freer);
    Await([&] { return !IsHeld(); });
  }
  EXPECT_EQ(sizes, (std::set{kStep, 2 * kStep, 3 * kStep, 4 * kStep}));
}

TEST_F(SpaceFreers, NeverCutAFileThatHasAReader) {
  const Descriptor reader = Open(O_RDONLY);
  SpaceFreer freer(Options());
  Remove(freer);
  Await([&] { return looks > 10 || !IsHeld(); });
  commits = false;
  Await([&] { return !IsHeld(); });
  EXPECT_EQ(Facts().st_size, kFileBytes);
}

TEST_F(SpaceFreers, NeverKeepAFileThatHasAnotherName) {
  std::filesystem::create_hard_link(path, path + ".kept");
  SpaceFreer freer(Options());
  Remove(freer);
  EXPECT_FALSE(IsHeld());
  EXPECT_EQ(std::filesystem::file_size(path + ".kept"), kFileBytes);
}

TEST_F(SpaceFreers, FreeAtOnceWhenTheVolumeLacksRoom) {
  SpaceFreer::Options options = Options();
  options.ample_bytes = std::uint64_t{1} << 62;
  SpaceFreer freer(std::move(options));
  freer.PunchInSteps(Open(O_RDWR).number(), 0, kFileBytes);
  EXPECT_EQ(looks, 1);
  Remove(freer);
  EXPECT_FALSE(IsHeld());
}

TEST_F(SpaceFreers, LetGoWhenCommitsStopOrTheyAreDestroyed) {
  SpaceFreer::Options options = Options();
  options.grace = std::chrono::hours(1);
  {
    SpaceFreer freer(options);
    Remove(freer);
    EXPECT_TRUE(IsHeld());
    commits = false;
    Await([&] { return !IsHeld(); });
    commits = true;
    std::ofstream(path) << std::string(kFileBytes, 'x');
    Remove(freer);
    EXPECT_TRUE(IsHeld());
  }
  EXPECT_FALSE(IsHeld());
  EXPECT_EQ(Facts().st_size, kFileBytes);
}

TEST_F(SpaceFreers, PunchOnlyTheRangeAndSkipWhatIsAlreadyAHole) {
  constexpr std::uint64_t kKeptBytes = 64 << 10;
  SpaceFreer freer(Options());
  const Descriptor file = Open(O_RDWR);
  freer.PunchInSteps(file.number(), kKeptBytes, 2 * kStep);
  EXPECT_EQ(looks.exchange(0), 2);
  freer.PunchInSteps(file.number(), kKeptBytes, 2 * kStep + kKeptBytes);
  EXPECT_EQ(looks, 1);
  std::string expected(kFileBytes, 'x');
  std::fill_n(&expected[kKeptBytes], 2 * kStep + kKeptBytes, '\0');
  EXPECT_TRUE(*ReadRawFile(*NewRealDisk(), path) == expected);
}

}  // namespace
}  // namespace tallyfold
