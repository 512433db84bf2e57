#include "rpc/links/backlog.h"

#include <gtest/gtest.h>

#include <vector>

namespace tallyfold::links {
namespace {

using namespace std::chrono_literals;

// Each is unlike the others.
Backlog::Message Block() {
  static char filling = 0;
  return std::make_shared<const std::string>(1 << 20, ++filling);
}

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
  EXPECT_EQ(count_admitted({.is_behind = true}), 1);
  EXPECT_EQ(count_admitted({.can_wait = true}), 2);
  EXPECT_EQ(count_admitted({}), 1);
  held.clear();
  EXPECT_EQ(count_admitted({.is_behind = true}), 2);
}

TEST(Backlog, BoundsWhatWaitsForValidatorsToo) {
  Backlog backlog(1 << 20);
  const std::vector held = {backlog.Admit(Block(), {}), backlog.Admit(Block(), {})};
  EXPECT_FALSE(backlog.Admit(Block(), {}));
}

TEST(Backlog, HoldsEqualMessagesOnce) {
  Backlog backlog(0);
  const Backlog::Message first = backlog.Admit(Block(), {});
  EXPECT_EQ(backlog.Admit(std::make_shared<const std::string>(*first), {}).get(), first.get());
}

TEST(Backlog, TheUsualWaitIsThatOfTheFastestQuorum) {
  Backlog backlog(0);
  backlog.NoteWait(NodeId{0}, 14s);
  backlog.NoteWait(NodeId{1}, 1s);
  backlog.NoteWait(NodeId{2}, 3s);
  EXPECT_EQ(backlog.NoteWait(NodeId{3}, 1s), 3s);
  EXPECT_EQ(backlog.NoteWait(NodeId{3}, Duration::max()), 14s);
}

}  // namespace
}  // namespace tallyfold::links
