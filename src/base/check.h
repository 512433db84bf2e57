#pragma once

// Bugs assert, in every build. Bad bytes and failed I/O return errors.

#include <fmt/core.h>

#include <utility>

#include "tallyfold/status.h"

#define TF_CHECK(condition)                                     \
  do {                                                          \
    if (!(condition)) [[unlikely]] {                            \
      ::tallyfold::CheckFailed(__FILE__, __LINE__, #condition); \
    }                                                           \
  } while (false)

// Returns from the calling function if a Status is an error.
#define TF_TRY(expression)                                                  \
  do {                                                                      \
    if (::tallyfold::Status tried = (expression); !tried.ok()) [[unlikely]] \
      return tried;                                                         \
  } while (false)

#define TF_JOIN_TOKENS(a, b) a##b
#define TF_JOIN(a, b) TF_JOIN_TOKENS(a, b)

// Moves a Result's value into `target`, which may be a declaration, or returns its error.
#define TF_ASSIGN(target, ...)                         \
  auto TF_JOIN(result_, __LINE__) = (__VA_ARGS__);     \
  if (!TF_JOIN(result_, __LINE__).ok()) [[unlikely]] { \
    return TF_JOIN(result_, __LINE__).status();        \
  }                                                    \
  target = *std::move(TF_JOIN(result_, __LINE__))  // NOLINT(bugprone-macro-parentheses)

namespace tallyfold {

template <typename... Arguments>
Status Error(Code code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace tallyfold
