#include "stores/paged/format/packing.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "base/coding.h"
#include "stores/paged/format/entry.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kLimitBytes = 1 << 19;

std::string RandomBytes(std::mt19937_64& random, std::size_t size, unsigned span) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(200 + random() % span);
  return bytes;
}

// Entries of every coding, whose bytes span from one value to all 256.
std::string RandomBody(std::mt19937_64& random) {
  const unsigned span = 1 + random() % (2 << random() % 8);
  const std::size_t shapes = 1 + random() % 5;
  std::string body;
  for (std::size_t left = random() % 80; left > 0; --left) {
    const std::string chain =
        RandomBytes(random, random() % 50 == 0 ? 600 : random() % 3 * 5, span);
    if (random() % 8 == 0) {
      PutDeletedEntry(body, chain, Hash{});
    } else {
      PutEntry(body, chain, Hash{}, RandomBytes(random, 1 + random() % shapes * 9, span),
               RandomBytes(random, random() % shapes * 20, span), Hash{});
    }
  }
  return body;
}

std::string Accounts(std::size_t count) {
  std::mt19937_64 random(1);
  std::string body;
  for (std::size_t i = 0; i < count; ++i) {
    std::string balance;
    PutFixed64(balance, random() % 10'000'000);
    PutEntry(body, {}, Hash{}, fmt::format("a/GB29-{:08}", random() % 100'000'000), balance, {});
  }
  return body;
}

TEST(Packing, EveryBodyComesBack) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 5000; ++i) {
    const std::string body = RandomBody(random);
    ASSERT_EQ(UnpackBody(PackBody(body), kLimitBytes), body) << i;
  }
}

TEST(Packing, AccountsTakeAboutAThird) {
  const std::string body = Accounts(48);
  EXPECT_LT(PackBody(body).size(), body.size() * 0.35);
}

TEST(Packing, BytesWithNoPatternBarelyGrow) {
  std::mt19937_64 random(1);
  std::string body;
  for (int i = 0; i < 48; ++i) {
    PutEntry(body, {}, Hash{}, RandomBytes(random, 32, 256), RandomBytes(random, 32, 256), {});
  }
  EXPECT_LT(PackBody(body).size(), body.size() * 1.03);
}

TEST(Packing, TheStoredBytesDoNotChange) {
  std::string body;
  for (const char* key : {"k0", "k1", "k2", "k3"}) PutEntry(body, {}, Hash{}, key, "", {});
  // Four heads of one byte, and four tails of four in which only the digit varies.
  EXPECT_EQ(PackBody(body), std::string_view("\4\0\1\0\4\0\0\0\2\0k\2\x30\xe4\0\0", 16));
}

TEST(Packing, ShortLongAndOversizedInputIsRefused) {
  const std::string body = Accounts(20);
  const std::string packed = PackBody(body);
  for (std::size_t size = 0; size < packed.size(); ++size) {
    EXPECT_EQ(UnpackBody(packed.substr(0, size), kLimitBytes), std::nullopt) << size;
  }
  EXPECT_EQ(UnpackBody(packed + 'x', kLimitBytes), std::nullopt);
  EXPECT_EQ(UnpackBody(packed, body.size() - 1), std::nullopt);
}

}  // namespace
}  // namespace tallyfold::paged
