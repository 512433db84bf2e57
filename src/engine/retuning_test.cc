#include "support/test_ledger.h"

namespace tallyfold {
namespace {

TEST(Retuning, ATreeThatIsRebuiltWithSmallerBucketsKeepsItsHistory) {
  TestLedger ledger({.key_count = 400, .genesis_keys = 400});
  ledger.options.tuning.bucket_keys = 64;
  ledger.Start();
  ledger.CommitBlocks(1);
  while (ledger.model.tip() < Version{70}) ledger.model.Apply({});
  ledger.CatchUp(*ledger.engine, ledger.model.tip());
  ASSERT_OK(ledger.engine->Compact());
  ledger.CommitBlocks(10);
  ledger.Close();
  for (const auto& [path, bytes] : ledger.Files()) {
    if (path.find("/merkle/tree_") == std::string::npos) continue;
    ASSERT_OK(ledger.disk->Remove(path));
  }
  ledger.options.tuning.bucket_keys = 1;
  ASSERT_OK(ledger.Open());
  const std::shared_ptr<const Snapshot> old = *ledger.engine->ReadAt(Version{72});
  for (const auto& [key, value] : ledger.model.StateAt(Version{72})) {
    ASSERT_OK(old->Prove(std::array<std::string_view, 1>{key}));
  }
}

}  // namespace
}  // namespace tallyfold
