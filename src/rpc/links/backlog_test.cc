#include "rpc/links/backlog.h"

#include <gtest/gtest.h>

#include <vector>

namespace tallyfold::links {
namespace {

Backlog::Message Block() { return std::make_shared<const std::string>(1 << 20, 'x'); }

TEST(Backlog, RefusesLinksThatAreBehindAndThenFollowers) {
  Backlog backlog(4 << 20);
  const Backlog::Message shared = Block();
  std::vector<Backlog::Message> held(10);
  for (Backlog::Message& one : held) one = backlog.Admit(shared, {});
  const auto count_admitted = [&](Backlog::Taker taker) {
    int count = 0;
    while (count < 10 && held.emplace_back(backlog.Admit(Block(), taker)) != nullptr) ++count;
    return count;
  };
  EXPECT_EQ(count_admitted({.is_behind = true}), 2);
  EXPECT_EQ(count_admitted({.can_wait = true}), 1);
  EXPECT_EQ(count_admitted({}), 1);
  held.clear();
  EXPECT_EQ(count_admitted({.is_behind = true}), 3);
}

TEST(Backlog, BoundsWhatWaitsForValidatorsToo) {
  Backlog backlog(1 << 20);
  const std::vector held = {backlog.Admit(Block(), {}), backlog.Admit(Block(), {})};
  EXPECT_FALSE(backlog.Admit(Block(), {}));
}

}  // namespace
}  // namespace tallyfold::links
