// A busy node still has every store scrubbed.

#include <algorithm>
#include <random>

#include "faults/scenarios.h"

namespace tallyfold {
namespace {

TEST(Scrub, EndsAPassThoughCommitsOutrunIt) {
  const auto runtime = SimRuntime::Create({.seed = 1, .time_limit = std::chrono::years(1)});
  runtime->Run([&] {
    CrashRig rig(*runtime, {});
    rig.engine_options().scrub_bytes_per_second = 256 << 10;
    ASSERT_OK(rig.Boot());
    rig.runtime().Sleep(std::chrono::seconds(63));
    // A step reads 64 KiB, four times a second, and each block adds more than that to one store.
    std::mt19937_64 random(1);
    for (int blocks = 0; rig.engine().statistics().scrub.passes == 0; ++blocks) {
      ASSERT_LT(blocks, 200);
      std::string transaction(80 << 10, '\0');
      std::ranges::generate(transaction, [&] { return static_cast<char>(random()); });
      TestBlock block{.hash = ModelSha256(transaction)};
      block.AddTransaction({}, transaction);
      ASSERT_OK(rig.Commit(block));
      rig.runtime().Sleep(std::chrono::milliseconds(250));
    }
  });
}

}  // namespace
}  // namespace tallyfold
