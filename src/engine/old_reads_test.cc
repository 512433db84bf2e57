// Reads of an old value whose record was logged wrongly, with good checksums.

#include <gtest/gtest-spi.h>

#include "engine/marker.h"
#include "log/log.h"
#include "merkle/sha256.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

constexpr std::string_view kKey = "victim";
constexpr std::string_view kTrueValue = "balance 200";
constexpr std::string_view kWrongValue = "balance 900";

void Replace(std::string& payload, std::string_view right, std::string_view wrong) {
  const std::size_t at = payload.find(right);
  ASSERT_NE(at, std::string::npos);
  payload.replace(at, right.size(), wrong);
}

// Writes the key's shard's log again with another value, as bad memory would have had it written.
void ForgeLoggedValue(const TestLedger& ledger) {
  const std::size_t store = kStoreCount - kShardCount + ShardOf(Sha256(kKey));
  const std::string& name = StoreNames()[store];
  Log log(*ledger.disk,
          {.directory = ledger.PathOf(name), .ledger = ledger.options.ledger, .store = name});
  ASSERT_OK(log.FindEnd(std::nullopt));
  std::vector<std::string> payloads;
  for (Version version{}; version <= ledger.model.tip(); version = Next(version)) {
    payloads.push_back(log.ReadVersion(version)->payload);
  }
  ASSERT_NO_FATAL_FAILURE(Replace(payloads[1], kTrueValue, kWrongValue));
  // The next change holds the start of the hash of the value that it replaces.
  ASSERT_NO_FATAL_FAILURE(Replace(payloads[2], Sha256(kTrueValue).view().substr(0, 4),
                                  Sha256(kWrongValue).view().substr(0, 4)));
  ASSERT_OK(log.Cut(std::nullopt));
  for (std::size_t i = 0; i < payloads.size(); ++i) log.Stage(Version{i}, payloads[i]);
  ASSERT_OK(log.Flush(ledger.model.tip()));
  MarkerFiles files = *MarkerFiles::Read(*ledger.disk, ledger.options.directory);
  OverallMarker marker = *files.found();
  marker.progress[store] = *log.tip();
  ASSERT_OK(files.Write(marker));
}

// Known issue: A plain read of an old value is not checked against the root
TEST(OldReads, AWronglyLoggedValueIsNeverServed) {
  TestLedger ledger;
  ledger.Start();
  for (const std::string_view value : {kTrueValue, std::string_view("later")}) {
    TestBlock block{.hash = Sha256(value)};
    block.AddTransaction({{kKey, value}});
    ledger.model.Apply(block);
  }
  ledger.CommitBlocks(200);
  ledger.Close();
  ASSERT_NO_FATAL_FAILURE(ForgeLoggedValue(ledger));
  ledger.Reopen();

  const std::shared_ptr<const Snapshot> snapshot = *ledger.engine->ReadAt(Version{1});
  EXPECT_TRUE(HasCode(snapshot->Prove(std::array{kKey}), Code::kCorrupt));
  const Result<std::vector<Value>> read = snapshot->Get(std::array{kKey});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!read.ok() || read->front() == kTrueValue) << "a wrong value",
                          "a wrong value");
}

}  // namespace
}  // namespace tallyfold
