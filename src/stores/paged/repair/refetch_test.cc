#include "stores/paged/repair/refetch.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/expect.h"
#include "support/sim_runtime.h"

namespace tallyfold::paged {
namespace {

TEST(FetchInOrder, GivesEachKeyOnceWithSeveralRequestsUnderWay) {
  const std::unique_ptr<SimRuntime> simulation = SimRuntime::Create({});
  simulation->Run([&runtime = *simulation] {
    // The second half is crowded, so that some parts are too large.
    std::vector<Hash> hashes;
    for (std::uint64_t index = 0; index < 4096; index += index < 2048 ? 8 : 1) {
      if (index < 2048 || index % 512 < 160) hashes.push_back(Prefix::Nth(index, 16).bits);
    }
    const std::string value(100 << 10, 'v');
    int under_way = 0;
    int most_under_way = 0;
    int refusals = 0;
    const StateRepair repair{.fetch = [&](Version, const Prefix& prefix) -> Result<EntryList> {
      most_under_way = std::max(most_under_way, ++under_way);
      runtime.Sleep(std::chrono::milliseconds(1));
      --under_way;
      if (std::ranges::count_if(hashes, std::bind_front(&Prefix::Contains, prefix)) > 80) {
        ++refusals;
        return Status(Code::kOverloaded, "too large");
      }
      EntryList entries;
      for (const Hash& hash : hashes) {
        if (prefix.Contains(hash)) entries.Add(hash, "k", value);
      }
      return entries;
    }};
    WorkerPool workers(runtime, "worker", 4);
    const StateOptions options{.workers = &workers, .memory_bytes = 1 << 30};
    const auto next = FetchInOrder(Place::OfShard(0), Version{0}, repair, &options);
    std::vector<Hash> given;
    for (Result<EntryList> part = next(); part.ok() && part->size() > 0; part = next()) {
      given.insert(given.end(), part->key_hashes.begin(), part->key_hashes.end());
    }
    EXPECT_EQ(given, hashes);
    EXPECT_EQ(most_under_way, 4);
    EXPECT_GT(refusals, 0);
  });
}

}  // namespace
}  // namespace tallyfold::paged
