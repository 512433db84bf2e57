#pragma once

// Data goes to standard output. Progress, questions and log lines go to standard error.

#include <array>
#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// Keeps its keys in the order in which they were added.
using Json = nlohmann::ordered_json;

// Writes one line to standard output, and flushes it.
void PrintLine(std::string_view line);
void PrintJson(const Json& value);
// kIo once any write to standard output has failed.
Status CheckOutput();
// Writes one line to standard error. Unlike fmt::print it never throws: a failed write is ignored.
void PrintNote(std::string_view line);
// The text of all JSON output. An integer of 2^53 or more becomes a decimal string, since many
// readers hold numbers as doubles. With no indent it is one line.
std::string FormatJson(Json value, int indent = -1);

// A line on standard error that a terminal redraws in place. Elsewhere each is a line of its own.
void ShowProgress(std::string_view line);
void EndProgress();
// Such as "[#####               ]".
std::string ProgressBar(std::uint64_t done, std::uint64_t total);

// Says what is about to be destroyed and asks, unless the user has already agreed with --yes.
// A refusal, or nobody to ask, is kCancelled.
Status Confirm(std::string_view consequence, bool already_agreed);

// Indexed by Severity.
inline constexpr std::array<std::string_view, 4> kLogLevels = {"debug", "info", "warning", "error"};

enum class LogFormat : std::uint8_t { kText, kJson };

// With the time, and a newline.
std::string FormatLogLine(Severity severity, std::string_view message, LogFormat format);
// Writes timestamped lines of `least` severity or more to standard error.
LogSink NewLogSink(Severity least);

}  // namespace tallyfold
