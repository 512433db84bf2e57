#include "rpc/calls/grpc_text.h"

#include <gtest/gtest.h>

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

TEST(GrpcText, ReadsTimeouts) {
  EXPECT_EQ(ParseGrpcTimeout("250m"), 250ms);
  EXPECT_EQ(ParseGrpcTimeout("3M"), 3min);
  EXPECT_EQ(ParseGrpcTimeout("99999999n"), 99'999'999ns);
  for (const char* none : {"", "S", "5", "-5S", "5s", "99999999H"}) {
    EXPECT_EQ(ParseGrpcTimeout(none), std::nullopt) << none;
  }
}

TEST(GrpcText, EncodesWhatAHeaderCannotHold) {
  EXPECT_EQ(EncodeGrpcMessage("zoë: 5%\n "), "zo%C3%AB: 5%25%0A%20");
}

}  // namespace
}  // namespace tallyfold
