#include "lab/bench/stand_in.h"

#include "support/expect.h"

namespace tallyfold::bench {
namespace {

TEST(StandIn, MakesOrdinarySignatures) {
  for (std::size_t number = 0; number < 120; ++number) {
    const StandIn signer(std::to_string(number));
    const std::string message(3 * number, 'm');
    EXPECT_TRUE(IsSignedBy(signer.public_key(), message, signer.Sign(message)));
    EXPECT_FALSE(IsSignedBy(signer.public_key(), message + "!", signer.Sign(message)));
  }
}

}  // namespace
}  // namespace tallyfold::bench
