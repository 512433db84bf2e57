#pragma once

#include <gtest/gtest.h>

#include <ostream>

#include "base/text.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline Status StatusOf(const Status& status) { return status; }
template <typename T>
Status StatusOf(const Result<T>& result) {
  return result.status();
}

// Use as EXPECT_TRUE(HasCode(...)), on a Status or a Result.
template <typename Outcome>
testing::AssertionResult HasCode(const Outcome& outcome, Code code) {
  if (StatusOf(outcome).code() == code) return testing::AssertionSuccess();
  return testing::AssertionFailure() << StatusOf(outcome).ToString();
}

inline void PrintTo(const Hash& hash, std::ostream* out) { *out << ToHex(hash); }
inline void PrintTo(Version version, std::ostream* out) { *out << 'v' << Number(version); }

}  // namespace tallyfold

#define ASSERT_OK(...) ASSERT_TRUE(::tallyfold::HasCode((__VA_ARGS__), ::tallyfold::Code::kOk))
#define EXPECT_OK(...) EXPECT_TRUE(::tallyfold::HasCode((__VA_ARGS__), ::tallyfold::Code::kOk))
