#include "support/writes_checks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"

namespace tallyfold {
namespace {

using Writes = std::map<Snapshot::Place, Value>;

Writes ModelWrites(const Model& model, std::string_view key, Version first, Version last) {
  Writes writes;
  for (const auto& [version, left] : model.Writes(key)) {
    if (version < first || version > last) continue;
    const ByteList& write_sets = model.block(version).records.write_sets;
    for (std::uint32_t index = 0; index < write_sets.size(); ++index) {
      const std::vector<Write> all = *DecodeWriteSet(write_sets[index]);
      for (const Write& write : all) {
        if (write.key == key) writes[{version, index}] = Value(write.value);
      }
    }
  }
  return writes;
}

void TakePage(const Header& newest, const Snapshot::WritesPage& page, Writes& writes) {
  std::vector<PlacedLeaf> leaves;
  for (const auto& [header, parent, found] : page.versions) {
    if (header != newest) leaves.push_back({header.accumulator_size, HeaderLeafHash(header)});
    for (const auto& [index, value, stored] : found) {
      const Snapshot::Place place{header.version, index};
      ASSERT_TRUE(writes.empty() || place < writes.begin()->first);
      writes[place] = value;
      leaves.push_back({parent.accumulator_size + 1 + index,
                        TransactionLeafHash({stored.transaction, stored.outcome, stored.events,
                                             stored.write_set})});
    }
  }
  if (leaves.empty()) return;
  std::ranges::reverse(leaves);
  const TreeHead head{newest.accumulator_size, newest.accumulator_root};
  EXPECT_TRUE(VerifyLeaves(head, leaves, page.between).ok());
}

}  // namespace

void ExpectWritesMatch(const Snapshot& snapshot, const Model& model,
                       const Snapshot::WritesQuery& query, Version first) {
  for (const std::string& key : model.Keys()) {
    Writes found;
    for (Snapshot::WritesQuery next = query;; next.before = found.begin()->first) {
      const Result<Snapshot::WritesPage> page = snapshot.Writes(key, next);
      ASSERT_TRUE(page.ok()) << page.status().ToString();
      const std::size_t earlier = found.size();
      ASSERT_NO_FATAL_FAILURE(TakePage(snapshot.header(), *page, found));
      EXPECT_LE(found.size() - earlier, std::min(query.limit, query.limit_bytes));
      if (page->first) {
        EXPECT_EQ(page->first, first);
        break;
      }
      ASSERT_GT(found.size(), earlier);
    }
    Writes expected = ModelWrites(model, key, first, snapshot.header().version);
    std::erase_if(expected, [&](const auto& write) {
      const Version version = write.first.version;
      return !found.contains(write.first) && !model.Get(version, key) &&
             !model.Get(Previous(version), key);
    });
    EXPECT_EQ(found, expected) << key;
  }
}

}  // namespace tallyfold
