#include "disk/write_slots.h"

#include <gtest/gtest.h>

#include <list>
#include <string>

namespace tallyfold {
namespace {

TEST(WriteSlots, EachWriteKeepsTheStartOfItsOwnBytesHoweverManyAreUnderWay) {
  WriteSlots slots;
  std::list<std::string> sources;
  std::list<WriteSlots::Staged> writes;
  for (std::size_t i = 1; i <= 40; ++i) {
    std::string& bytes = sources.emplace_back();
    while (bytes.size() < i * i * 1000) bytes += std::to_string(i * bytes.size()) + ' ';
    writes.emplace_back(slots, bytes);
    // The gaps that these leave are filled by later ones.
    if (i % 3 == 0) {
      writes.pop_front();
      sources.pop_front();
    }
  }
  auto source = sources.begin();
  for (const WriteSlots::Staged& write : writes) {
    EXPECT_FALSE(write.bytes().empty());
    EXPECT_TRUE(
        source++->starts_with(std::string_view(write.bytes().data(), write.bytes().size())));
  }
}

TEST(WriteSlots, AWriteThatFindsNoSlotGoesFromItsOwnMemory) {
  WriteSlots slots;
  const std::string bytes(WriteSlots::kSlotBytes, 'x');
  std::list<WriteSlots::Staged> writes;
  while (writes.emplace_back(slots, bytes).bytes().data() != bytes.data())
    ASSERT_LE(writes.size(), 64);
  EXPECT_EQ(writes.back().bytes().size(), bytes.size());
  writes.pop_front();
  EXPECT_NE(WriteSlots::Staged(slots, bytes).bytes().data(), bytes.data());
}

}  // namespace
}  // namespace tallyfold
