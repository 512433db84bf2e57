#include "replica/clients/search_marks.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "support/test_ledger.h"

namespace tallyfold::replica {
namespace {

class KeptOriginals : public testing::Test {
 protected:
  void SetUp() override {
    ledger_.Start();
    ledger_.CommitBlocks(2);
  }

  static ByteList ListOf(int name, std::size_t count) {
    ByteList list;
    while (list.size() < count) list.Add(std::to_string(name));
    return list;
  }

  FoundOriginals::Findings Keep(int name, std::size_t count = 1) {
    const auto findings = std::make_shared<Acknowledgement>(Version{2});
    findings->receipts.resize(count);
    found_.Keep(*ledger_.engine, ListOf(name, count), findings);
    return findings;
  }

  FoundOriginals::Findings Recall(int name, std::size_t count = 1) const {
    return found_.Recall(*ledger_.engine, ListOf(name, count));
  }

  TestLedger ledger_;
  FoundOriginals found_;
};

TEST_F(KeptOriginals, AreTheLatestForTheSameTransactions) {
  Keep(1);
  const FoundOriginals::Findings latest = Keep(1);
  ledger_.CommitBlocks(1);
  EXPECT_EQ(Recall(1), latest);
  EXPECT_EQ(Recall(2), nullptr);
}

TEST_F(KeptOriginals, CountOnlyInTheHistoryThatWasSearched) {
  Keep(1);
  TestLedger other;
  other.Start();
  other.CommitBlocks(1);
  EXPECT_EQ(found_.Recall(*other.engine, ListOf(1, 1)), nullptr);
  other.model.Apply(TestBlock{});
  other.CommitBlocks(2);
  ASSERT_OK(other.engine->HeaderAt(Version{2}));
  EXPECT_EQ(found_.Recall(*other.engine, ListOf(1, 1)), nullptr);
}

TEST_F(KeptOriginals, AreBoundedInNumberAndInSize) {
  for (int name = 0; name <= 1024; ++name) Keep(name);
  EXPECT_EQ(Recall(0), nullptr);
  EXPECT_NE(Recall(1), nullptr);

  constexpr std::size_t kLargest = 100'000;
  for (const int name : {0, 1, 2, 2}) Keep(name, kLargest);
  EXPECT_EQ(Recall(0, kLargest), nullptr);
  EXPECT_NE(Recall(1, kLargest), nullptr);
}

}  // namespace
}  // namespace tallyfold::replica
