#include "support/test_ledger.h"

namespace tallyfold {
namespace {

// A power cut may garble any sector that is being written, even with the bytes that it had.
TEST(RestoredChunks, AreNotWrittenAgainOnceTheyAreConfirmed) {
  TestLedger ledger;
  ledger.Start();
  ledger.CommitBlocks(1);
  const Version version{1};
  const Engine::RestoreTarget target{{ledger.model.header(version), "restored"},
                                     *(*ledger.engine->ReadAt(version))->Frontier()};
  ledger.Close();
  ledger.options = ledger.OptionsFor("restored");
  ASSERT_OK(ledger.Open());
  ASSERT_OK(ledger.engine->BeginRestore(target));
  for (std::size_t done = 0; done < 4; ++done) {
    const Prefix prefix = Prefix::Nth(done, kShardBits + 1);
    ASSERT_OK(
        ledger.engine->WriteChunk(prefix, ModelEntries(ledger.model.StateAt(version), prefix)));
    ledger.disk->CutPower();
    ledger.Close();
    ledger.disk->Restart();
    ledger.disk->Inject(
        {.kind = Fault::Kind::kPowerCut, .operations = Operations::kWrite, .path = "/base_"});
    for (int opening = 0; opening < 2; ++opening) {
      ledger.Close();
      ASSERT_OK(ledger.Open());
      const Result<std::vector<Prefix>> chunks = ledger.engine->RestoredChunks();
      ASSERT_OK(chunks);
      EXPECT_EQ(chunks->size(), done + 1);
    }
    ledger.disk->ClearFaults();
  }
}

}  // namespace
}  // namespace tallyfold
