#include "replica/setbacks.h"

#include <gtest/gtest.h>

namespace tallyfold::replica {
namespace {

bool IsExhaustedByRepairsOf(const std::vector<std::string>& causes) {
  Setbacks setbacks(Timing{}, /*limit=*/3);
  for (const std::string& cause : causes) {
    setbacks.NoteFailure(Status(Code::kCorrupt, cause), Version{1}, Time());
    if (setbacks.exhausted()) return true;
    setbacks.NoteRepaired();
  }
  return false;
}

TEST(Setbacks, DamageThatWasMendedCountsOnlyIfItComesBack) {
  EXPECT_FALSE(IsExhaustedByRepairsOf({"a", "b", "c", "d", "e", "f"}));
  EXPECT_TRUE(IsExhaustedByRepairsOf({"a", "a", "a", "a"}));
}

}  // namespace
}  // namespace tallyfold::replica
