#include "disk/mount_id.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>

namespace tallyfold {

std::optional<std::uint64_t> MountIdOf(const std::string& path) {
  struct statx facts{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &facts) != 0) return std::nullopt;
  if ((facts.stx_mask & STATX_MNT_ID) != 0) return facts.stx_mnt_id;

  const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  std::optional<std::uint64_t> id;
  errno = 0;
  std::ifstream info("/proc/self/fdinfo/" + std::to_string(descriptor));
  const int cause = errno == 0 || errno == ENOENT ? ENOSYS : errno;
  for (std::string word; !id && info >> word;) {
    if (std::uint64_t number = 0; word == "mnt_id:" && info >> number) id = number;
  }
  info.close();
  close(descriptor);
  errno = cause;
  return id;
}

}  // namespace tallyfold
