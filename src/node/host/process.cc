#include "node/host/process.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "node/host/control_group.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kProgramBytes = 24 << 20;

// What the program and its blocks in flight leave.
Result<std::uint64_t> BesideBlocks(std::uint64_t process_bytes, std::uint64_t least_blocks_bytes) {
  constexpr std::uint64_t kLeastBytes = 48 << 20;
  if (process_bytes < kLeastBytes) {
    return Error(Code::kInvalid, "{} of memory is too little: the least is {}",
                 FormatSize(process_bytes), FormatSize(kLeastBytes));
  }
  // Blocks in flight need much the same room under any bound, so their share falls as it grows:
  // a half, then a quarter, then an eighth.
  constexpr std::uint64_t kAmpleBlocksBytes = 128 << 20;
  const std::uint64_t rest = process_bytes - kProgramBytes;
  const std::uint64_t blocks_bytes =
      std::max(std::clamp(rest / 4, least_blocks_bytes, kAmpleBlocksBytes), rest / 8);
  return rest - std::min(blocks_bytes, rest / 2);
}

}  // namespace

Result<std::uint64_t> EngineMemory(std::uint64_t process_bytes) {
  // A member's blocks are cut to suit its memory, and those in a file are not.
  constexpr std::uint64_t kAnyBlockBytes = 80 << 20;
  return BesideBlocks(process_bytes, kAnyBlockBytes);
}

Result<std::uint64_t> MemberEngineMemory(std::uint64_t process_bytes, std::size_t peers,
                                         std::uint64_t held_bytes) {
  // What gRPC, TLS and the requests in flight keep resident, beyond what every command needs.
  constexpr std::uint64_t kServerBytes = 48 << 20;
  constexpr std::uint64_t kBytesPerPeer = 160 << 10;
  constexpr std::uint64_t kLeastEngineBytes = 12 << 20;
  TF_ASSIGN(const std::uint64_t share, BesideBlocks(process_bytes, 0));
  // The last part is for replies and pending submissions, whose limits grow with the bound.
  const std::uint64_t taken = held_bytes + kServerBytes + kBytesPerPeer * peers + share / 12;
  return std::max(share - std::min(share, taken), kLeastEngineBytes);
}

Status CheckTreeFits(std::uint64_t process_bytes, std::uint64_t keys) {
  constexpr std::uint64_t kTreeBytesPerKey = 3;
  // The least cache, buffers and blocks in flight. A very small state needs less of them all.
  constexpr std::uint64_t kWorkingBytes = 64 << 20;
  const std::uint64_t tree_bytes = kTreeBytesPerKey * std::min(keys, std::uint64_t{1} << 56);
  const std::uint64_t least_bytes =
      kProgramBytes + tree_bytes + std::min(kWorkingBytes, 2 * tree_bytes);
  if (process_bytes >= least_bytes) return {};
  return Error(Code::kInvalid,
               "{} of memory is too little for {} keys: give --memory {}MiB or more",
               FormatSize(process_bytes), keys, (least_bytes >> 20) + 1);
}

Status CheckControlGroup(std::uint64_t process_bytes) {
  const std::optional<std::uint64_t> allowed = ReadControlGroupLimits().memory_bytes;
  // The kernel rounds a limit down to whole pages.
  if (!allowed || process_bytes < *allowed + static_cast<std::uint64_t>(getpagesize())) return {};
  return Error(Code::kInvalid,
               "the bound on memory is {}, but the control group allows only {}: lower the bound, "
               "or raise the group's limits (MemoryMax and MemoryHigh, under systemd)",
               FormatSize(process_bytes), FormatSize(*allowed));
}

std::uint64_t DefaultMemory() {
  constexpr std::uint64_t kUsualBytes = std::uint64_t{1} << 30;
  return std::min(kUsualBytes, ReadControlGroupLimits().memory_bytes.value_or(kUsualBytes));
}

std::size_t DefaultThreads() {
  const std::size_t most =
      std::min<std::size_t>(ReadControlGroupLimits().processors.value_or(kShardCount), kShardCount);
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) return most;
  return std::min<std::size_t>(CPU_COUNT(&cores), most);
}

std::size_t DefaultThreads(std::uint64_t process_bytes) {
  constexpr std::uint64_t kBytesPerThread = 32 << 20;
  return std::min(DefaultThreads(), std::max<std::size_t>(process_bytes / kBytesPerThread, 2));
}

}  // namespace tallyfold
