#include <algorithm>

#include "support/test_ledger.h"

namespace tallyfold {
namespace {

using Stage = ReadBackProgress::Stage;

class ReadBack : public testing::Test {
 protected:
  ReadBack() {
    ledger.options.scrub_bytes_per_second = 0;
    ledger.Start();
    ledger.CommitBlocks(40);
  }

  Stage OutcomeOf(std::uint64_t ticket) const {
    const auto stage = [&] { return ledger.engine->ReadBack(ticket)->stage; };
    EXPECT_TRUE(ledger.Eventually([&] { return stage() != Stage::kUnderWay; }));
    return stage();
  }
  std::uint64_t Ask() const { return ledger.engine->ReadBack(0)->ticket; }

  TestLedger ledger;
};

TEST_F(ReadBack, EachRequestReadsEveryStoreAgain) {
  for (const std::string& store : StoreNames()) {
    ASSERT_EQ(OutcomeOf(Ask()), Stage::kWhole) << store;
    const std::map<std::string, std::string> files = ledger.Files();
    const auto first_log = std::ranges::find_if(files, [&](const auto& file) {
      return file.first.starts_with(ledger.PathOf(store) + "/") && file.first.ends_with(".log");
    });
    ASSERT_NE(first_log, files.end());
    ledger.FlipByte(first_log->first, kPageBytes + 20);
    EXPECT_EQ(OutcomeOf(Ask()), Stage::kFailed) << store;
    ledger.FlipByte(first_log->first, kPageBytes + 20);
    ledger.Reopen();
  }
}

TEST_F(ReadBack, AWholeOneLeavesBothCopiesOfTheMarkerWhole) {
  for (const auto& copies : {std::vector{"marker.0"}, {"marker.1"}, {"marker.0", "marker.1"}}) {
    for (const char* const copy : copies) ledger.FlipByte(ledger.PathOf(copy), 40);
    ASSERT_EQ(OutcomeOf(Ask()), Stage::kWhole);
    ASSERT_OK(ledger.Open());
    EXPECT_FALSE(ledger.engine->recovery_report().marker_copy_lost);
    EXPECT_EQ(ledger.engine->committed()->header.version, ledger.model.tip());
  }
}

TEST_F(ReadBack, AMarkerThatCannotBeReadFailsIt) {
  ledger.disk->Inject(
      {.operations = Operations::kRead, .path = "/marker.", .times = Fault::kForever});
  EXPECT_EQ(OutcomeOf(Ask()), Stage::kFailed);
  ledger.disk->ClearFaults();
  ledger.CommitBlocks(1);
}

TEST_F(ReadBack, AnEarlierProcessesTicketProvesNothing) {
  const std::uint64_t ticket = Ask();
  ASSERT_EQ(OutcomeOf(ticket), Stage::kWhole);
  ledger.Reopen();
  ASSERT_EQ(OutcomeOf(Ask()), Stage::kWhole);
  EXPECT_EQ(OutcomeOf(ticket), Stage::kFailed);
}

TEST_F(ReadBack, AFailedReadIsNotTakenForAWholeOne) {
  ledger.disk->Inject(
      {.kind = Fault::Kind::kFail, .operations = Operations::kRead, .path = "/events/"});
  EXPECT_EQ(OutcomeOf(Ask()), Stage::kFailed);
}

}  // namespace
}  // namespace tallyfold
