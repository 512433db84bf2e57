#include "disk/space_freer.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <csignal>
#include <system_error>

#include "base/allocator.h"

namespace tallyfold {
namespace {

using Clock = std::chrono::steady_clock;

// That is about 500 MB a second, which is several times what a node deletes.
constexpr Duration kPause = std::chrono::milliseconds(4);
// After this a file is left to its last reader, who frees it at once.
constexpr Duration kLongestWaitForReaders = std::chrono::seconds(3);
constexpr std::size_t kMostFiles = 64;
constexpr std::uint64_t kRoomPerHeldByte = 4;

// The kernel grants this lease only to the one opener of a file, in any process. It signals the
// holder if another comes, and the usual signal for that would end the process.
bool IsOnlyOpener(int descriptor) {
  return fcntl(descriptor, F_SETSIG, SIGURG) == 0 && fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
         fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

std::uint64_t StoredBytes(const struct stat& facts) {
  return static_cast<std::uint64_t>(facts.st_blocks) * S_BLKSIZE;
}

}  // namespace

SpaceFreer::~SpaceFreer() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  has_work_.notify_one();
}

void SpaceFreer::Adopt(Descriptor file) {
  struct stat facts{};
  if (fstat(file.number(), &facts) != 0 || facts.st_nlink != 0 ||
      StoredBytes(facts) <= 2 * kStepBytes || !MayLinger(file.number())) {
    return;
  }
  const std::lock_guard lock(mutex_);
  if (doomed_.size() == kMostFiles) return;
  try {
    if (!thread_.joinable()) thread_ = std::jthread([this] { Run(); });
  } catch (const std::system_error&) {
    return;
  }
  held_bytes_ += StoredBytes(facts);
  doomed_.push_back({std::move(file), StoredBytes(facts), Clock::now()});
  has_work_.notify_one();
}

void SpaceFreer::PunchInSteps(int descriptor, std::uint64_t offset, std::uint64_t length) {
  const auto end = static_cast<off_t>(offset + length);
  constexpr auto kStep = static_cast<off_t>(kStepBytes);
  // The start of the range has often been freed before.
  for (off_t next = lseek(descriptor, static_cast<off_t>(offset), SEEK_DATA);
       next >= 0 && next < end && MayLinger(descriptor);
       next = lseek(descriptor, next + kStep, SEEK_DATA)) {
    const off_t step = std::min(kStep, end - next);
    if (fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, next, step) != 0) return;
    std::this_thread::sleep_for(kPause * step / kStep);
  }
}

bool SpaceFreer::MayLinger(int descriptor) {
  struct statvfs volume{};
  if (!options_.has_commits() || fstatvfs(descriptor, &volume) != 0) return false;
  const std::lock_guard lock(mutex_);
  return !stopping_ && std::uint64_t{volume.f_bavail} * volume.f_frsize >=
                           options_.ample_bytes + kRoomPerHeldByte * held_bytes_;
}

void SpaceFreer::Run() {
  pthread_setname_np(pthread_self(), "freer");
  KeepStackInSmallPages();
  std::unique_lock lock(mutex_);
  while (true) {
    has_work_.wait(lock, [this] { return stopping_ || !doomed_.empty(); });
    if (stopping_) return;
    const Doomed& oldest = doomed_.front();
    lock.unlock();
    while (MayLinger(oldest.file.number()) && Step(oldest)) std::this_thread::sleep_for(kPause);
    std::list<Doomed> ended;
    lock.lock();
    held_bytes_ -= oldest.stored_bytes;
    ended.splice(ended.end(), doomed_, doomed_.begin());
    lock.unlock();
    ended.clear();
    lock.lock();
  }
}

bool SpaceFreer::Step(const Doomed& doomed) {
  const int descriptor = doomed.file.number();
  const Duration waited = Clock::now() - doomed.removed_at;
  if (waited < options_.grace) return true;
  if (!IsOnlyOpener(descriptor)) return errno == EAGAIN && waited < kLongestWaitForReaders;
  struct stat facts{};
  constexpr auto kStep = static_cast<off_t>(kStepBytes);
  return fstat(descriptor, &facts) == 0 && StoredBytes(facts) > kStepBytes &&
         facts.st_size > kStep && ftruncate(descriptor, facts.st_size - kStep) == 0;
}

}  // namespace tallyfold
