#include "protocol/shards.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "support/expect.h"

namespace tallyfold {
namespace {

class Shards : public testing::Test {
 protected:
  std::string Noise(std::size_t bytes) {
    std::string noise(bytes, '\0');
    std::ranges::generate(noise, [this] { return static_cast<char>(random_()); });
    return noise;
  }
  std::vector<wire::Shard> Cut(std::string_view bulletin, std::uint8_t shards) {
    return CutIntoShards(bulletin, {Term{1}, ++serial_, shards}, key_);
  }

  static constexpr NodeId kHolder{0};
  static constexpr NodeId kStub{1};
  const SigningKey key_ = SigningKey::Insecure("stub");
  const SigningKey standby_key_ = SigningKey::Insecure("standby");
  const Genesis genesis_{"ledger", {PublicKey{}}, {key_.public_key(), standby_key_.public_key()}};
  ShardCollector collector_{genesis_, wire::kMostPackedBytes};
  std::mt19937_64 random_{1};
  std::uint64_t serial_ = 0;
};

TEST_F(Shards, AnyThirdOfFewOrHalfOfManyRebuildTheBulletinOnce) {
  for (std::uint8_t count = 1; count <= kMostShards; count += count < 32 ? 1 : 32) {
    const int needed = count <= 30 ? (count + 2) / 3 : count / 2 - 5;
    for (const std::size_t bytes : {1, 9, 31, 640, 4097, 70'001}) {
      const std::string bulletin = Noise(bytes);
      std::vector<wire::Shard> shards = Cut(bulletin, count);
      std::ranges::shuffle(shards, random_);
      for (int i = 0; i < count; ++i) {
        const wire::Bytes rebuilt = collector_.Add(kHolder, shards[i])->bulletin;
        ASSERT_EQ(rebuilt ? *rebuilt : "", i + 1 == needed ? bulletin : "");
        ASSERT_EQ(collector_.Add(kHolder, shards[i])->bulletin, nullptr);
      }
      EXPECT_EQ(collector_.pending_bytes(), 0);
    }
  }
}

TEST_F(Shards, ABusyLedgersShardFitsInTenPacketsAndAllMakeAtMostThreeCopies) {
  for (std::size_t bytes = 30'000; bytes < 800'000; bytes += bytes / 2) {
    const std::size_t count = ShardsFor(bytes);
    const wire::Shard shard = Cut(std::string(bytes, 'x'), static_cast<std::uint8_t>(count))[0];
    EXPECT_LT(wire::Encode(shard)->size(), 14'000);
    EXPECT_LE(count * (shard.bytes.size() - 1), 3 * bytes);
  }
}

TEST_F(Shards, AHolderPassesItsShardOnOnceThoughItCameLast) {
  const std::vector<wire::Shard> shards = Cut(Noise(1000), 6);
  for (const wire::Shard& shard : shards) EXPECT_FALSE(collector_.Add(kHolder, shard)->pass_on);
  EXPECT_TRUE(collector_.Add(kStub, shards[3])->pass_on);
  EXPECT_FALSE(collector_.Add(kStub, shards[3])->pass_on);
}

TEST_F(Shards, ABulletinOvertakesThemButNotAFollowersBlocks) {
  const wire::Bytes prompt = wire::SignBulletin({.prompt = true}, key_);
  EXPECT_TRUE(wire::IsPrompt(*prompt, /*is_for_validator=*/true));
  EXPECT_FALSE(wire::IsPrompt(*prompt, /*is_for_validator=*/false));
  EXPECT_FALSE(wire::IsPrompt(*wire::SignBulletin({}, key_), /*is_for_validator=*/true));
  EXPECT_FALSE(wire::IsPrompt(*wire::Encode(wire::Shard{}), /*is_for_validator=*/true));
}

TEST_F(Shards, NoDamagedByteIsTakenOrKeepsTheTrueShardOut) {
  const std::string bulletin = Noise(100);
  const std::vector<wire::Shard> shards = Cut(bulletin, 6);
  const std::string sound = *wire::Encode(shards[4]);
  for (std::size_t i = 0; i < sound.size(); ++i) {
    std::string damaged = sound;
    damaged[i] ^= 1;
    const Result<wire::Message> message = wire::Decode(genesis_, damaged);
    if (!message.ok()) continue;
    EXPECT_FALSE(collector_.Add(kStub, std::get<wire::Shard>(*message)).ok()) << i;
  }
  ASSERT_OK(collector_.Add(kHolder, shards[4]));
  EXPECT_EQ(*collector_.Add(kHolder, shards[5])->bulletin, bulletin);
}

TEST_F(Shards, AForgedShardIsRefusedUnderAnyLabel) {
  const std::vector<wire::Shard> shards = Cut(Noise(100), 6);
  ASSERT_OK(collector_.Add(kHolder, shards[0]));
  wire::Shard forged =
      CutIntoShards(Noise(100), shards[0].label, SigningKey::Insecure("forger"))[1];
  EXPECT_EQ(collector_.Add(kHolder, forged).status().code(), Code::kDenied);
  forged.label.stub = key_.public_key();
  EXPECT_EQ(collector_.Add(kHolder, forged).status().code(), Code::kCorrupt);
  forged.label = shards[0].label;
  forged.signature = shards[0].signature;
  EXPECT_EQ(collector_.Add(kHolder, forged).status().code(), Code::kCorrupt);
}

TEST_F(Shards, TheLargestUnfinishedOnesStayWithinTheLimitAndCrowdOutNothingNewer) {
  const std::string bulletin = Noise(wire::kMostPackedBytes);
  const std::vector<std::vector<wire::Shard>> cuts = {Cut(bulletin, 30), Cut(bulletin, 30),
                                                      Cut(bulletin, 30)};
  for (const std::size_t cut : {0, 1, 2, 0, 1}) {
    for (std::size_t index = 0; index < 9; ++index) {
      ASSERT_OK(collector_.Add(kHolder, cuts[cut][index]));
      EXPECT_LE(collector_.pending_bytes(), wire::kMostPackedBytes);
    }
  }
  const wire::Bytes rebuilt = collector_.Add(kHolder, cuts[2].back())->bulletin;
  EXPECT_TRUE(rebuilt != nullptr && *rebuilt == bulletin);
}

TEST_F(Shards, AnotherStubsHigherTermCrowdsOutNothing) {
  // The first size fills the number of gatherings, and the second their bytes.
  for (const std::size_t bytes : {100, 65'536}) {
    ShardCollector collector(genesis_, wire::kMostPackedBytes);
    const std::string bulletin = Noise(bytes);
    for (std::uint64_t serial = 0; serial < 300; ++serial) {
      ASSERT_OK(
          collector.Add(kHolder, CutIntoShards(bulletin, {Term{9}, serial, 6}, standby_key_)[0]));
    }
    const std::vector<wire::Shard> shards = Cut(bulletin, 6);
    ASSERT_OK(collector.Add(kHolder, shards[0]));
    EXPECT_LE(collector.pending_bytes(), wire::kMostPackedBytes);
    EXPECT_NE(collector.Add(kHolder, shards[1])->bulletin, nullptr) << bytes;
  }
}

TEST_F(Shards, AnotherStubsOldShardsLeaveRoomForALargeBulletin) {
  const std::string bulletin = Noise(wire::kMostPackedBytes / 4 * 3);
  const std::vector<wire::Shard> shards = CutIntoShards(bulletin, {Term{2}, 1, kMostShards}, key_);
  const auto rebuilds = [&](ShardCollector& collector) {
    return std::ranges::any_of(shards, [&](const wire::Shard& shard) {
      return collector.Add(kHolder, shard)->bulletin != nullptr;
    });
  };
  ASSERT_TRUE(rebuilds(collector_));

  ShardCollector crowded(genesis_, LeastRoomForShards(genesis_));
  const std::string old = Noise(wire::kMostPackedBytes / 8);
  for (std::uint64_t serial = 0; serial < 16; ++serial)
    ASSERT_OK(crowded.Add(kHolder, CutIntoShards(old, {Term{1}, serial, 6}, standby_key_)[0]));
  EXPECT_TRUE(rebuilds(crowded));
}

}  // namespace
}  // namespace tallyfold
