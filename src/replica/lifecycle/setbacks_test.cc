#include "replica/lifecycle/setbacks.h"

#include <gtest/gtest.h>

namespace tallyfold::replica {
namespace {

bool IsExhaustedByRepairsOf(const std::vector<std::string>& causes, bool mended) {
  Setbacks setbacks(Timing{}, /*limit=*/3);
  for (const std::string& cause : causes) {
    setbacks.NoteFailure(Status(Code::kCorrupt, cause), Version{1}, Time());
    if (setbacks.exhausted()) return true;
    if (mended) {
      setbacks.NoteRepaired();
    } else {
      setbacks.NoteProgress();
      setbacks.PostponeRepair(Time(), 1);
    }
  }
  return false;
}

TEST(Setbacks, DamageThatWasMendedOrLeftCountsOnlyIfItComesBack) {
  for (const bool mended : {true, false}) {
    EXPECT_FALSE(IsExhaustedByRepairsOf({"a", "b", "c", "d", "e", "f"}, mended));
    EXPECT_TRUE(IsExhaustedByRepairsOf({"a", "a", "a", "a"}, mended));
  }
}

}  // namespace
}  // namespace tallyfold::replica
