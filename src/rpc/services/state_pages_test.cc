#include "rpc/services/state_pages.h"

#include "merkle/sha256.h"
#include "merkle/sparse_tree.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

// A state of one key. Its hash starts with a one, so the left half of the tree is empty.
class StatePageTest : public testing::Test {
 protected:
  v1::GetStatePageReply Half(bool right) const {
    v1::GetStatePageReply reply;
    reply.mutable_prefix()->assign(Prefix().Child(right).bits.view());
    reply.set_prefix_bits(1);
    if (right) {
      v1::GetStatePageReply::StateEntry& entry = *reply.add_entries();
      entry.set_key("a");
      entry.set_value("1");
    } else {
      reply.mutable_outside_leaf()->mutable_key_hash()->assign(key_hash_.view());
      reply.mutable_outside_leaf()->mutable_value_hash()->assign(Sha256("1").view());
    }
    return reply;
  }

  const Hash key_hash_ = Sha256("a");
  const Hash root_ = LeafHash(key_hash_, Sha256("1"));
  const Hash middle_ = Prefix().Child(/*right=*/true).bits;
};

TEST_F(StatePageTest, PagesFollowOneAnotherToTheEnd) {
  const Result<StatePage> left = CheckStatePage(root_, {}, Half(false));
  ASSERT_OK(left);
  EXPECT_EQ(left->entries.size(), 0U);
  EXPECT_EQ(left->next, middle_);
  const Result<StatePage> right = CheckStatePage(root_, middle_, Half(true));
  ASSERT_OK(right);
  EXPECT_EQ(right->entries.key_hashes, std::vector{key_hash_});
  EXPECT_EQ(right->next, std::nullopt);
}

TEST_F(StatePageTest, ATruePageOfAnotherPartIsRefused) {
  EXPECT_TRUE(HasCode(CheckStatePage(root_, {}, Half(true)), Code::kCorrupt));
  EXPECT_TRUE(HasCode(CheckStatePage(root_, middle_, Half(false)), Code::kCorrupt));
}

TEST_F(StatePageTest, APageThatLeavesOutAKeyIsRefused) {
  v1::GetStatePageReply reply = Half(true);
  reply.clear_entries();
  EXPECT_TRUE(HasCode(CheckStatePage(root_, middle_, reply), Code::kCorrupt));
  *reply.mutable_outside_leaf() = Half(false).outside_leaf();
  EXPECT_TRUE(HasCode(CheckStatePage(root_, middle_, reply), Code::kCorrupt));
}

}  // namespace
}  // namespace tallyfold
