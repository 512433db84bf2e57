#include "node/host/control_group.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace tallyfold {
namespace {

// The first version writes "no limit" as a number near 2^63.
constexpr std::int64_t kUnlimitedBytes = std::int64_t{1} << 60;

// The positive numbers that a file begins with. "max" and -1 mean that there is no limit.
std::vector<std::int64_t> NumbersIn(const Path& path) {
  std::vector<std::int64_t> numbers;
  std::ifstream file(path);
  for (std::int64_t number = 0; file >> number && number > 0;) numbers.push_back(number);
  return numbers;
}

template <typename T>
void Tighten(std::optional<T>& limit, T value) {
  limit = std::min(limit.value_or(value), value);
}

void ReadGroup(const Path& group, ControlGroupLimits& limits) {
  // Above memory.high a process lives, but the kernel slows it until it is of no use.
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    for (const std::int64_t bytes : NumbersIn(group / name)) {
      if (bytes < kUnlimitedBytes) Tighten<std::uint64_t>(limits.memory_bytes, bytes);
    }
  }
  for (const std::int64_t tasks : NumbersIn(group / "pids.max")) {
    Tighten<std::uint64_t>(limits.tasks, tasks);
  }
  std::vector<std::int64_t> quota_and_period;
  for (const char* name : {"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"}) {
    std::ranges::copy(NumbersIn(group / name), std::back_inserter(quota_and_period));
  }
  if (quota_and_period.size() != 2) return;
  Tighten<std::size_t>(limits.processors, (quota_and_period[0] - 1) / quota_and_period[1] + 1);
}

}  // namespace

ControlGroupLimits ReadControlGroupLimits(const Path& membership, const Path& mount) {
  ControlGroupLimits limits;
  std::ifstream file(membership);
  for (std::string line; std::getline(file, line);) {
    // A line is a number, the controllers and the group. The second version names no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    // A container may see its own group at the top, under a path that does not exist there.
    Path group = mount / fields[1];
    ReadGroup(group, limits);
    for (const Path& name : Path(fields[2]).relative_path()) ReadGroup(group /= name, limits);
  }
  return limits;
}

}  // namespace tallyfold
