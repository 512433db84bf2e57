// A node that restarts often still has every store scrubbed.

#include <algorithm>
#include <random>

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

TEST(Scrub, ReachesTheLastStoresThoughItNeverHasTimeForAPass) {
  for (const std::string store : {"metadata", "state_15"}) {
    const auto runtime = SimRuntime::Create({.seed = 1, .time_limit = std::chrono::years(1)});
    runtime->Run([&] {
      CrashRig rig(*runtime, {.damages_files = true});
      ASSERT_OK(rig.Boot(20));
      rig.Stop();
      // The label of a store's first segment is read by nothing but the scrub.
      DiskImage files = rig.Image(JoinPath(CrashRig::kDirectory, store));
      auto& [path, bytes] = *files.begin();
      bytes[3000] ^= 1;
      ASSERT_OK(WriteRawFile(rig.files(), path, bytes));

      // Each life has time for the wait before the scrub, and then for 64 KiB of it.
      rig.engine_options().scrub_bytes_per_second = 1024;
      for (int lives = 0; !rig.is_open() || rig.engine().statistics().damage.empty(); ++lives) {
        ASSERT_LT(lives, 1000) << store;
        if (rig.is_open()) rig.Stop();
        ASSERT_OK(rig.Open());
        rig.runtime().Sleep(std::chrono::seconds(16 * 1024 + 65));
      }
    });
  }
}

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
