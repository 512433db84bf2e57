#include "stores/ledger/accumulator_frame.h"

#include "stores/ledger/ledger_version.h"
#include "support/expect.h"
#include "support/history.h"

namespace tallyfold {
namespace {

TEST(AccumulatorFrame, GivesEveryNodeThatItHolds) {
  std::vector<Hash> leaves;
  Frontier frontier;
  Header parent;
  for (const std::size_t count : {1, 1, 3, 16, 11, 100, 1, 123, 700, 2}) {
    const Frontier start = frontier;
    for (std::size_t added = 0; added < count; ++added) {
      leaves.push_back(ModelSha256(std::to_string(leaves.size())));
    }
    const CompletedNodes nodes = frontier.Append(std::span(leaves).last(count));
    const Header header{.accumulator_root = frontier.Root(), .accumulator_size = frontier.size()};
    const std::string bytes = EncodeAccumulatorFrame({header, parent, start}, nodes);
    parent = header;

    const Result<AccumulatorFrame> frame = AccumulatorFrame::Open(ReaderOf(bytes));
    ASSERT_OK(frame);
    EXPECT_EQ(*frame->End(), frontier);
    EXPECT_EQ(frame->lead().Summary().transaction_count, count - 1);
    for (std::uint32_t level = 0; leaves.size() >> level > 0; ++level) {
      for (std::uint64_t index = 0; index < leaves.size() >> level; ++index) {
        const auto first = leaves.begin() + (index << level);
        if ((index + 1) << level <= start.size() && !frame->Holds({level, index})) continue;
        ASSERT_EQ(*frame->Node({level, index}),
                  ModelAccumulatorRoot({first, first + (1 << level)}));
      }
    }
  }
}

TEST(VersionRecords, NoAlteredByteKeepsItsHeader) {
  RandomHistory history({.max_transactions = 3, .large_value_bytes = 100});
  Model model(history.genesis());
  TestBlock block;
  block.AddTransaction({{"key", "value"}}, "transaction", "outcome", "events");
  model.Apply(block);
  model.Apply(block);
  Frontier frontier;
  frontier.Append(std::span(model.leaf_hashes()).first(2));
  const VersionRecords version{.header = model.header(Version{2}),
                               .parent = model.header(Version{1}),
                               .parent_frontier = frontier.peaks(),
                               .records = block.records};
  ASSERT_OK(CheckVersionRecords(version));

  std::string bytes = EncodeVersionRecords(version);
  EXPECT_EQ(*DecodeVersionRecords(bytes), version);
  for (std::size_t index = kHeaderBytes; index < bytes.size(); ++index) {
    bytes[index] ^= 1;
    const Result<VersionRecords> altered = DecodeVersionRecords(bytes);
    EXPECT_FALSE(altered.ok() && CheckVersionRecords(*altered).ok()) << index;
    bytes[index] ^= 1;
  }
}

}  // namespace
}  // namespace tallyfold
