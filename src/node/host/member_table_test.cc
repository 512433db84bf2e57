#include "node/host/member_table.h"

#include <gtest/gtest.h>

#include "protocol/genesis.h"

namespace tallyfold {
namespace {

Member Named(Role role, const std::string& name, std::string_view key) {
  return {.role = role, .endpoint = {.name = name}, .key = SigningKey::Insecure(key).public_key()};
}

TEST(MemberTable, ANumberIsNeverGivenToAnotherKey) {
  const Member validator = Named(Role::kValidator, "v", "v");
  const Member old_stub = Named(Role::kStub, "stub", "old");
  const Member new_stub = Named(Role::kStub, "stub", "new");
  const Member follower = Named(Role::kFollower, "f", "f");
  MemberTable table;
  table.Replace({validator, old_stub, follower});
  const Genesis genesis{.validators = {*validator.key},
                        .stubs = {*old_stub.key},
                        .followers = 1,
                        .peers = table.peers()};
  const std::uint32_t tag = *genesis.TagOf(NodeId{2});

  table.Replace({validator, new_stub, Named(Role::kFollower, "g", "g")});
  EXPECT_EQ(genesis.FindStub(*old_stub.key), std::nullopt);
  EXPECT_EQ(genesis.FindStub(*new_stub.key), NodeId{3});
  EXPECT_EQ(genesis.KeyOf(NodeId{1}), *old_stub.key);
  EXPECT_TRUE(genesis.IsStub(NodeId{3}) && !genesis.IsListed(NodeId{1}));
  EXPECT_EQ(genesis.ListedFollowers(), std::vector{NodeId{4}});
  EXPECT_EQ(genesis.FindTagged(tag), std::nullopt);

  table.Replace({validator, new_stub, old_stub, follower});
  EXPECT_EQ(genesis.ListedStubs(), (std::vector{NodeId{3}, NodeId{1}}));
  EXPECT_EQ(genesis.FindTagged(tag), NodeId{2});
}

}  // namespace
}  // namespace tallyfold
