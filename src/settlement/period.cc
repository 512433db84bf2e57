#include "settlement/period.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold {

Status Period::Narrow(const std::function<Result<TimeMark>(std::uint64_t time)>& find) {
  if (to_time) {
    TF_ASSIGN(const TimeMark last, find(*to_time));
    if (last.version == newest) open_at = last.time;
    newest = last.version;
    needs_times = last.time == 0;
  }
  if (from_time == 0) return {};
  const Result<TimeMark> before = find(from_time - 1);
  if (before.status().code() == Code::kNotFound) return {};
  if (before.status().code() != Code::kPruned) TF_TRY(before.status());
  if (before.ok() &&
      (before->time > 0 || before->version == Version{0} || before->next_time == from_time)) {
    since = std::max(since, Next(before->version));
  } else {
    needs_times = true;
  }
  return {};
}

Result<bool> Period::Lists(Version version, std::uint64_t time) const {
  if (!needs_times) return true;
  if (time > 0 || version == Version{0}) return time >= from_time;
  return Error(Code::kNotFound,
               "the statement lacks the lines up to version {0}, which have no ledger time and may "
               "be within its times: ask for version {0} without times",
               Number(version));
}

}  // namespace tallyfold
