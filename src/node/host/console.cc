#include "node/host/console.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <iostream>
#include <string>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kLeastInexactInteger = std::uint64_t{1} << 53;

void QuoteLargeIntegers(Json& value) {
  if (value.is_structured()) {
    for (Json& item : value) QuoteLargeIntegers(item);
  } else if (value.is_number_integer() &&
             std::abs(value.get<double>()) >= static_cast<double>(kLeastInexactInteger)) {
    value = value.dump();
  }
}

// A failure stays in the stream's error flag, which the program checks before it exits.
void Write(std::FILE* stream, std::string_view text) {
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

}  // namespace

void PrintLine(std::string_view line) { Write(stdout, fmt::format("{}\n", line)); }

void PrintJson(const Json& value) { PrintLine(FormatJson(value)); }

Status CheckOutput() {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return {};
  return Error(Code::kIo, "cannot write to standard output");
}

void PrintNote(std::string_view line) { Write(stderr, fmt::format("{}\n", line)); }

std::string FormatJson(Json value, int indent) {
  QuoteLargeIntegers(value);
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

void ShowProgress(std::string_view line) {
  const bool terminal = isatty(STDERR_FILENO) != 0;
  Write(stderr, terminal ? fmt::format("\r{}\x1b[K", line) : fmt::format("{}\n", line));
}

void EndProgress() {
  if (isatty(STDERR_FILENO) != 0) Write(stderr, "\n");
}

std::string ProgressBar(std::uint64_t done, std::uint64_t total) {
  constexpr std::size_t kWidth = 20;
  const std::size_t filled = std::min(kWidth, kWidth * done / std::max<std::uint64_t>(total, 1));
  return fmt::format("[{:<{}}]", std::string(filled, '#'), kWidth);
}

Status Confirm(std::string_view consequence, bool already_agreed) {
  Write(stderr, fmt::format("{}\n", consequence));
  if (already_agreed) return {};
  if (isatty(STDIN_FILENO) == 0) {
    return Error(Code::kCancelled, "nothing was changed: add --yes to go ahead");
  }
  Write(stderr, "Type yes to go ahead: ");
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "yes" ? Status() : Error(Code::kCancelled, "nothing was changed");
}

std::string FormatLogLine(Severity severity, std::string_view message, LogFormat format) {
  const std::string_view level = kLogLevels[static_cast<std::size_t>(severity)];
  const std::string time =
      absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
  return format == LogFormat::kJson
             ? FormatJson({{"time", time}, {"level", level}, {"message", message}}) + '\n'
             : fmt::format("{} {:7} {}\n", time, level, message);
}

LogSink NewLogSink(Severity least) {
  return [least](Severity severity, std::string_view message) {
    if (severity >= least) Write(stderr, FormatLogLine(severity, message, LogFormat::kText));
  };
}

}  // namespace tallyfold
