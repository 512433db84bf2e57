#include "cli/process.h"

#include <sched.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <system_error>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {

Result<std::uint64_t> EngineMemory(std::uint64_t process_bytes) {
  constexpr std::uint64_t kProgramBytes = 24 << 20;
  constexpr std::uint64_t kLeastBytes = 48 << 20;
  if (process_bytes < kLeastBytes) {
    return Error(Code::kInvalid, "{} of memory is too little: the least is {}",
                 FormatSize(process_bytes), FormatSize(kLeastBytes));
  }
  // Blocks in flight need about the same room under any large bound, so their share shrinks.
  constexpr std::uint64_t kBlocksBytes = 128 << 20;
  const std::uint64_t rest = process_bytes - kProgramBytes;
  return rest - std::min(rest / 4, std::max(kBlocksBytes, rest / 8));
}

std::size_t DefaultThreads() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return kShardCount;
  return std::min<std::size_t>(CPU_COUNT(&cores), kShardCount);
}

Result<std::unique_ptr<std::istream>> OpenInput(const std::string& path) {
  if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) {
    return Error(Code::kInvalid, "{} is a directory, not a file", Quote(path));
  }
  if (path == "-") return std::make_unique<std::istream>(std::cin.rdbuf());
  auto file = std::make_unique<std::ifstream>(path, std::ios::binary);
  if (*file) return file;
  return Error(errno == ENOENT ? Code::kNotFound : Code::kIo, "cannot open {}: {}", Quote(path),
               std::generic_category().message(errno));
}

}  // namespace tallyfold
