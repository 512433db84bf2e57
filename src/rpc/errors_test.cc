#include "rpc/errors.h"

#include <set>

#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(ErrorsTest, EveryCauseSurvivesTheTrip) {
  for (int number = 1; number <= static_cast<int>(Code::kExists); ++number) {
    const Status back = FromGrpc(ToGrpc({static_cast<Code>(number), "halted: or so it says"}));
    EXPECT_EQ(static_cast<int>(back.code()), number);
    EXPECT_EQ(back.message(), "halted: or so it says");
  }
}

TEST(ErrorsTest, TheCausesThatClientsActOnHaveStandardCodesOfTheirOwn) {
  std::set<grpc::StatusCode> codes;
  for (const Code code : {Code::kInvalid, Code::kNotFound, Code::kNotYetCommitted, Code::kPruned,
                          Code::kNotReady, Code::kHalted, Code::kOverloaded, Code::kDenied}) {
    EXPECT_TRUE(codes.insert(ToGrpc({code, ""}).error_code()).second) << CodeName(code);
  }
}

TEST(ErrorsTest, SilenceIsUnavailable) {
  EXPECT_TRUE(HasCode(FromGrpc({grpc::DEADLINE_EXCEEDED, "Deadline"}), Code::kUnavailable));
  EXPECT_TRUE(HasCode(FromGrpc({grpc::UNAVAILABLE, "Socket closed"}), Code::kUnavailable));
}

}  // namespace
}  // namespace tallyfold
