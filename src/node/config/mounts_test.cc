#include "node/config/mounts.h"

#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(Mounts, ADirectoryBoundOntoItselfIsNoVolume) {
  const auto mounts = ParseMounts(
      "20 1 8:1 /@ / ro,relatime shared:1 - btrfs /dev/sda1 rw\n"
      "21 20 8:1 /@/var/lib/tallyfold /var/lib/tallyfold rw - btrfs /dev/sda1 rw\n"
      "22 20 8:17 / /mnt/my\\040ledger ro - xfs /dev/sdb1 rw\n"
      "23 22 8:17 /data /mnt/my\\040ledger/data rw - xfs /dev/sdb1 rw\n"
      "24 20 8:1 /@/srv/disk /mnt/bound rw - btrfs /dev/sda1 rw\n"
      "25 20 8:33 /@/mnt/twin /mnt/twin rw - btrfs /dev/sdc1 rw\n");
  ASSERT_OK(mounts);
  EXPECT_EQ(mounts->at(22).point, "/mnt/my ledger");
  EXPECT_TRUE(IsBoundOntoItself(mounts->at(21), mounts->at(20)));
  EXPECT_TRUE(IsBoundOntoItself(mounts->at(23), mounts->at(22)));
  for (const std::uint64_t volume : {22, 24, 25}) {
    EXPECT_FALSE(IsBoundOntoItself(mounts->at(volume), mounts->at(20))) << volume;
  }
  EXPECT_TRUE(HasCode(ParseMounts("20 1 8:1 /\n"), Code::kInvalid));
}

}  // namespace
}  // namespace tallyfold
