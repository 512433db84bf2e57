#include "protocol/key_tables.h"

#include <decaf/ed255.h>
#include <decaf/point_255.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

namespace tallyfold {
namespace {

using Point = decaf_255_point_s;
using Scalar = decaf_255_scalar_s;
using Encoding = std::array<std::uint8_t, 32>;

// A scalar's 256 bits are laid out in 8 rows of 32, as in Lim and Lee's comb. Each column is then a
// byte, which picks one entry of a table.
constexpr std::size_t kRows = 8;
constexpr std::size_t kColumns = 32;
using Columns = std::array<std::uint8_t, kColumns>;

constexpr std::size_t kCacheLineBytes = 64;

// RFC 8032, section 5.1.
Encoding BasePoint() {
  Encoding bytes;
  bytes.fill(0x66);
  bytes.front() = 0x58;
  return bytes;
}

// Gives nothing for the identity.
std::optional<Encoding> Encode(const Point& point) {
  if (decaf_255_point_eq(&point, decaf_255_point_identity) != DECAF_FALSE) return std::nullopt;
  Encoding bytes;
  decaf_255_point_mul_by_ratio_and_encode_like_eddsa(bytes.data(), &point);
  return bytes;
}

// The inverse of Encode, which only a point of prime order has. libdecaf multiplies by 8 on the way
// in and out, and this divides by as much.
std::optional<Point> Decode(const Encoding& bytes) {
  Point decoded;
  if (decaf_255_point_decode_like_eddsa_and_mul_by_ratio(&decoded, bytes.data()) != DECAF_SUCCESS) {
    return std::nullopt;
  }
  Scalar eighth = *decaf_255_scalar_one;
  for (int i = 0; i < 3; ++i) decaf_255_scalar_halve(&eighth, &eighth);
  Point point;
  decaf_255_point_scalarmul(&point, &decoded, &eighth);
  return Encode(point) == bytes ? std::optional(point) : std::nullopt;
}

Columns ColumnsOf(const Scalar& scalar) {
  Encoding bytes;
  decaf_255_scalar_encode(bytes.data(), &scalar);
  Columns columns{};
  for (std::size_t first = 0; first < kColumns; first += 8) {
    std::uint64_t rows = 0;  // Eight bits of each.
    for (std::size_t row = 0; row < kRows; ++row) {
      rows |= std::uint64_t{bytes[(row * kColumns + first) / 8]} << (8 * row);
    }
    // The product has the lowest bit of each byte together in its highest byte.
    for (std::size_t bit = 0; bit < 8; ++bit) {
      columns[first + bit] = (rows >> bit & 0x0101010101010101) * 0x0102040810204080 >> 56;
    }
  }
  return columns;
}

// The h of a signature.
Scalar Challenge(const PublicKey& key, std::string_view message, const Signature& signature) {
  std::string hashed(signature.view().substr(0, sizeof(Encoding)));
  hashed.append(key.view()).append(message);
  std::array<std::uint8_t, crypto_hash_sha512_BYTES> digest;
  crypto_hash_sha512(digest.data(), reinterpret_cast<const std::uint8_t*>(hashed.data()),
                     hashed.size());
  Scalar challenge;
  decaf_255_scalar_decode_long(&challenge, digest.data(), digest.size());
  return challenge;
}

}  // namespace

// An entry is the sum, over each row whose bit is set in its index, of the point times 2^(32 row).
class KeyTables::Table {
 public:
  explicit Table(Point point) {
    static_assert(sizeof(Table) <= kBytesPerTable);
    entries_.front() = *decaf_255_point_identity;
    for (std::size_t filled = 1; filled < entries_.size(); filled *= 2) {
      for (std::size_t i = 0; i < filled; ++i) {
        decaf_255_point_add(&entries_[filled + i], &entries_[i], &point);
      }
      for (std::size_t i = 0; i < kColumns; ++i) decaf_255_point_double(&point, &point);
    }
  }

  const Point* At(std::uint8_t column) const { return &entries_[column]; }

  // Between two certificates the tables leave the processor's caches.
  [[gnu::always_inline]] void Prefetch(std::uint8_t column) const {
    for (std::size_t offset = 0; offset < sizeof(Point); offset += kCacheLineBytes) {
      __builtin_prefetch(reinterpret_cast<const char*>(At(column)) + offset);
    }
  }

 private:
  alignas(kCacheLineBytes) std::array<Point, 1 << kRows> entries_;
};

KeyTables::KeyTables(std::span<const PublicKey> keys, std::size_t memory_bytes)
    : memory_bytes_(memory_bytes) {
  Replace(keys);
}

void KeyTables::Replace(std::span<const PublicKey> keys) {
  auto earlier = std::exchange(keys_, {});
  for (const PublicKey& key : keys) {
    if ((keys_.size() + 2) * kBytesPerTable > memory_bytes_) break;
    if (earlier.contains(key)) {
      keys_.insert(earlier.extract(key));
    } else if (const auto point = Decode(key.bytes)) {
      keys_[key] = std::make_unique<Table>(*point);
    }
  }
  if (!keys_.empty() && base_ == nullptr)
    base_ = std::make_unique<Table>(Decode(BasePoint()).value());
}

KeyTables::~KeyTables() = default;

bool KeyTables::Confirms(const PublicKey& key, std::string_view message,
                         const Signature& signature) const {
  const auto found = keys_.find(key);
  Scalar response;
  if (found == keys_.end() ||
      decaf_255_scalar_decode(&response, &signature.bytes[sizeof(Encoding)]) != DECAF_SUCCESS) {
    return false;
  }
  const Table& table = *found->second;
  const Columns of_base = ColumnsOf(response);
  const Columns of_key = ColumnsOf(Challenge(key, message, signature));

  Point sum = *decaf_255_point_identity;
  for (std::size_t column = kColumns; column-- > 0;) {
    table.Prefetch(of_key[column]);
    decaf_255_point_double(&sum, &sum);
    decaf_255_point_add(&sum, &sum, base_->At(of_base[column]));
    decaf_255_point_sub(&sum, &sum, table.At(of_key[column]));
  }
  const std::optional<Encoding> expected = Encode(sum);
  return expected && std::equal(expected->begin(), expected->end(), signature.bytes.begin());
}

}  // namespace tallyfold
