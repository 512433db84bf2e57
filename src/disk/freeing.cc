#include "disk/freeing.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <tuple>

#include "base/aligned_buffer.h"

namespace tallyfold {
namespace {

// Freeing this many bytes holds the device up about as long as moving one does.
constexpr std::uint64_t kFreedPerMovedByte = 16;

// The kernel grants this lease only to the one opener of a file, in any process. It signals the
// holder if another comes, and the usual signal for that would end the process.
bool IsOnlyOpener(int descriptor) {
  return fcntl(descriptor, F_SETSIG, SIGURG) == 0 && fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
         fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

}  // namespace

int PunchInSteps(IoScheduler& scheduler, int descriptor, std::uint64_t offset,
                 std::uint64_t length) {
  const std::uint64_t end = offset + length;
  while (offset < end) {
    // What is a hole already needs no turn. Reads and writes give their own offsets.
    if (scheduler.PieceBytes()) {
      const off_t data = lseek(descriptor, static_cast<off_t>(offset), SEEK_DATA);
      if (data >= 0) offset = data;
      if (offset >= end) break;
    }
    const std::uint64_t wanted = RoundUp(end - offset, kFreedPerMovedByte) / kFreedPerMovedByte;
    int error = 0;
    {
      const IoScheduler::Turn turn(scheduler, IoScheduler::Access::kWrite, wanted);
      const std::uint64_t step = std::min(end - offset, turn.bytes() * kFreedPerMovedByte);
      if (fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(offset), static_cast<off_t>(step)) != 0) {
        error = errno;
      }
      offset += step;
    }
    errno = error;
    if (error != 0) return -1;
  }
  return 0;
}

void EmptyInSteps(IoScheduler& scheduler, int descriptor) {
  struct stat facts{};
  if (fstat(descriptor, &facts) != 0 || facts.st_nlink != 0 || !IsOnlyOpener(descriptor)) return;
  // Closing it frees whatever is left.
  std::ignore = PunchInSteps(scheduler, descriptor, 0, facts.st_size);
}

}  // namespace tallyfold
