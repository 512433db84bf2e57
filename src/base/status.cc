#include "tallyfold/status.h"

#include <fmt/core.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace tallyfold {

std::string_view CodeName(Code code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"ok", "internal", "invalid", "not_found", "not_yet_committed", "pruned", "not_ready",
       "halted", "disk_full", "io", "corrupt", "mismatch", "newer_format", "locked", "unavailable",
       "overloaded", "cancelled", "denied", "exists"});
  const auto index = static_cast<std::size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Location Status::location() const { return location_ ? *location_ : Location(); }

Status Status::At(Location location) const {
  if (ok()) return {};
  if (location_ && !location_->store.empty()) location.store = location_->store;
  if (location_ && !location_->file.empty()) {
    location = {std::move(location.store), location_->file, location_->offset, location_->length};
  }
  Status located = *this;
  located.location_ = std::make_shared<const Location>(std::move(location));
  return located;
}

Status Status::During(std::string_view context) const {
  if (ok()) return {};
  Status longer(code_, fmt::format("{}: {}", context, message_));
  longer.location_ = location_;
  return longer;
}

std::string Status::ToString() const {
  if (ok()) return "ok";
  return fmt::format("{}: {}", CodeName(code_), message_);
}

void CheckFailed(const char* file, int line, std::string_view what) {
  fmt::print(stderr, "{}:{}: check failed: {}\n", file, line, what);
  std::abort();
}

}  // namespace tallyfold
