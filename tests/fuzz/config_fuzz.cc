#include <sys/mman.h>
#include <unistd.h>

#include "base/check.h"
#include "node/config/node_config.h"

using namespace tallyfold;

// Any text is a configuration, a genesis, or an error.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const int file = memfd_create("config", 0);
  TF_CHECK(ftruncate(file, 0) == 0);
  TF_CHECK(pwrite(file, data, size, 0) == static_cast<ssize_t>(size));
  const Path path = fmt::format("/proc/self/fd/{}", file);
  std::ignore = LoadNodeConfig(path);
  std::ignore = LoadNetwork(path, path);
  return 0;
}
