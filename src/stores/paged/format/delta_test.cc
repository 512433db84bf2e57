#include "stores/paged/format/delta.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "stores/paged/format/chain.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/format/page_entries.h"

namespace tallyfold::paged {
namespace {

constexpr Place kPlace{};

// The body that a page's body and its delta give. Nothing if they do not fit together.
std::optional<std::string> ApplyDelta(const Place& place, std::string_view body,
                                      std::string_view delta) {
  PageEntries pages;
  pages.Add({place, body, delta});
  if (pages.Decode()) return std::nullopt;
  std::string merged;
  for (const EntryView& entry : pages.of(0)) merged.append(entry.encoded);
  return merged;
}

// A bucket whose keys have only a few marks between them, beside its page and its delta.
class DeltaTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  std::string Body() const {
    std::string body;
    for (const auto& [key_hash, entry] : entries_) body += entry;
    return body;
  }

  void Change(const Hash& key_hash, std::string entry) {
    const std::uint16_t mark = MarkOf(key_hash.top(), kPlace.depth);
    const bool shared = std::ranges::any_of(entries_, [&](const auto& other) {
      return other.first != key_hash && MarkOf(other.first.top(), kPlace.depth) == mark;
    });
    AmendDelta(delta_, {mark, shared, entries_[key_hash], entry});
    entries_[key_hash] = std::move(entry);
  }

  // Deleted, or with a small or a large value.
  std::string NextEntry(const Hash& key_hash, std::size_t kind) {
    std::string chain;
    ExtendChain(chain, position_ += 100, 0, 0);
    std::string entry;
    if (kind == 0) {
      PutDeletedEntry(entry, chain, key_hash);
    } else {
      const std::string value(kind == 1 ? 8 : 100, static_cast<char>(position_));
      PutEntry(entry, chain, key_hash, std::string(66, 'k'), value, {});
    }
    return entry;
  }

  std::map<Hash, std::string> entries_;
  std::string delta_;
  std::uint64_t position_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeltaTest, testing::Range<std::uint64_t>(0, 4));

TEST_P(DeltaTest, ThePageAndTheDeltaAlwaysGiveTheBody) {
  std::mt19937_64 random(GetParam());
  for (int bucket = 0; bucket < 200; ++bucket) {
    entries_.clear();
    delta_.clear();
    std::string page;
    for (int step = 0; step < 60; ++step) {
      Hash key_hash;
      key_hash.bytes[1] = random() % 6;
      key_hash.bytes[20] = random() % 3;
      Change(key_hash, NextEntry(key_hash, random() % 3));
      ASSERT_EQ(ApplyDelta(kPlace, page, delta_), Body());
      if (random() % 8 > 0) continue;
      page = Body();
      delta_.clear();
    }
  }
}

TEST_F(DeltaTest, AKeyOfThePageTakesOneShortRecordAndFitsNoOtherPage) {
  const Hash key_hash{{0, 7}};
  entries_[key_hash] = NextEntry(key_hash, 1);
  const std::string page = Body();
  for (int i = 0; i < 10; ++i) Change(key_hash, NextEntry(key_hash, 1));
  EXPECT_LE(delta_.size(), kUsualDeltaRecordBytes);
  EXPECT_EQ(ApplyDelta(kPlace, page, delta_), Body());
  EXPECT_EQ(ApplyDelta(kPlace, NextEntry({{0, 8}}, 1), delta_), std::nullopt);
  EXPECT_EQ(ApplyDelta(kPlace, page, delta_.substr(0, delta_.size() - 1)), std::nullopt);
}

// Each change is to the key of that mark, at the next position of the log.
TEST(Delta, AnOlderOneAndTheRecordsSinceGiveTheNewer) {
  constexpr std::uint64_t kFirstPosition = 1000;
  const std::vector<std::uint16_t> marks{500, 7, 900, 500, 8, 65'535, 7, 0, 900};
  std::map<std::uint16_t, std::string> entries;
  std::vector<std::string> deltas{""};
  const auto change = [&](std::uint16_t mark, std::string_view key, std::string_view before) {
    std::string chain;
    ExtendChain(chain, kFirstPosition + deltas.size() - 1, 0, 0);
    std::string after;
    PutEntry(after, chain, Sha256(key), key, "value", Sha256("value"));
    deltas.push_back(deltas.back());
    AmendDelta(deltas.back(), {.mark = mark, .before = before, .after = after});
    return after;
  };
  for (const std::uint16_t mark : marks) entries[mark] = change(mark, "key", entries[mark]);

  for (std::size_t older = 0; older < deltas.size(); ++older) {
    std::string since;
    ASSERT_TRUE(AppendRecordsSince(deltas.back(), kFirstPosition + older, since));
    EXPECT_EQ(WithRecords(deltas[older], since), deltas.back());
    EXPECT_LE(CountKeyedRecords(since), marks.size() - older);
  }
  change(500, "another key", "");
  std::string since;
  EXPECT_FALSE(AppendRecordsSince(deltas.back(), 0, since));
}

}  // namespace
}  // namespace tallyfold::paged
