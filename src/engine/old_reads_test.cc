// Reads of an old value whose record was logged wrongly, with good checksums.

#include "engine/marker.h"
#include "log/log.h"
#include "merkle/sha256.h"
#include "support/test_peer.h"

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

class OldReads : public testing::Test {
 protected:
  OldReads() {
    ledger.Start();
    for (const std::string_view value : {kTrueValue, std::string_view("later")}) {
      TestBlock block{.hash = Sha256(value)};
      block.AddTransaction({{kKey, value}});
      ledger.model.Apply(block);
    }
    ledger.CommitBlocks(200);
    ledger.Close();
    ForgeLoggedValue(ledger);
    ledger.Reopen();
  }

  std::shared_ptr<const Snapshot> At(Version version) const {
    return *ledger.engine->ReadAt(version);
  }

  TestLedger ledger;
};

TEST_F(OldReads, AWronglyLoggedValueIsNeverServed) {
  ASSERT_EQ(At(Version{1})->Peek(std::array{kKey})->front(), kWrongValue);
  EXPECT_TRUE(HasCode(At(Version{1})->Get(std::array{kKey}), Code::kCorrupt));
  EXPECT_FALSE(ledger.engine->statistics().damage.empty());
  EXPECT_TRUE(HasCode(At(Version{1})->Prove(std::array{kKey}), Code::kCorrupt));
  EXPECT_EQ(At(Version{2})->Get(std::array{kKey})->front(), "later");
}

TEST_F(OldReads, NorIsItListedInAStatement) {
  EXPECT_TRUE(HasCode(At(ledger.model.tip())->Changes(kKey, 10), Code::kCorrupt));
  EXPECT_TRUE(HasCode(At(ledger.model.tip())->Writes(kKey, {}), Code::kCorrupt));
}

TEST_F(OldReads, ARepairPutsItRight) {
  ASSERT_TRUE(HasCode(At(Version{1})->Get(std::array{kKey}), Code::kCorrupt));
  TestPeer peer(ledger);
  ASSERT_OK(ledger.engine->Repair(&peer));
  ledger.Reopen();
  const auto values = At(Version{1})->Get(std::array{kKey});
  ASSERT_OK(values);
  EXPECT_EQ(values->front(), kTrueValue);
  EXPECT_OK(At(ledger.model.tip())->Changes(kKey, 10));
  EXPECT_TRUE(ledger.engine->statistics().is_whole());
}

}  // namespace
}  // namespace tallyfold
