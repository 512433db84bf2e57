// The formulas are those of RFC 8032, section 5.1.

#include "replica/curve.h"

#include <cstdlib>

namespace tallyfold::curve {
namespace {

using Wide = unsigned __int128;

constexpr int kLimbBits = 51;
constexpr std::uint64_t kLimbMask = (std::uint64_t{1} << kLimbBits) - 1;
constexpr std::size_t kPieces = 8;
constexpr std::size_t kPieceBits = 32;
constexpr std::size_t kWindowBits = 5;
constexpr std::size_t kOddMultiples = 1 << (kWindowBits - 2);

// Only a product carries. Its limbs are then below 2^52, and it takes limbs below 2^56, which
// leaves room for the two or three sums and differences that come between products.

constexpr Element operator+(const Element& a, const Element& b) {
  return {a[0] + b[0], a[1] + b[1], a[2] + b[2], a[3] + b[3], a[4] + b[4]};
}

// Adds four times the modulus, so that no limb goes below zero. `b` must be a product.
constexpr Element operator-(const Element& a, const Element& b) {
  constexpr std::uint64_t kLowest = 4 * (kLimbMask - 18);
  constexpr std::uint64_t kOther = 4 * kLimbMask;
  return a + Element{kLowest - b[0], kOther - b[1], kOther - b[2], kOther - b[3], kOther - b[4]};
}

// What passes 2^255 comes back in at the bottom, times 19.
constexpr Element operator*(const Element& a, const Element& b) {
  Element product{};
  Wide sum = 0;
#pragma GCC unroll 5
  for (std::size_t limb = 0; limb < 5; ++limb) {
    Wide column = 0;
#pragma GCC unroll 5
    for (std::size_t i = 0; i < 5; ++i) {
      column += Wide{a[i]} * (i <= limb ? b[limb - i] : 19 * b[5 + limb - i]);
    }
    sum = column + (sum >> kLimbBits);
    product[limb] = static_cast<std::uint64_t>(sum) & kLimbMask;
  }
  sum = product[0] + 19 * (sum >> kLimbBits);
  product[0] = static_cast<std::uint64_t>(sum) & kLimbMask;
  product[1] += static_cast<std::uint64_t>(sum >> kLimbBits);
  return product;
}

// `base` to the power 2^bits - less, where `less` is from 1 to 255.
constexpr Element Power(const Element& base, int bits, unsigned less) {
  Element power{1};
  for (int bit = bits - 1; bit >= 0; --bit) {
    power = power * power;
    if (bit >= 8 || ((256 - less) >> bit) % 2 == 1) power = power * base;
  }
  return power;
}

constexpr Element Inverse(const Element& a) { return Power(a, 255, 21); }

constexpr Element kOne{1};
constexpr Element kD = (Element{0} - Element{121665}) * Inverse(Element{121666});
constexpr Element kRootOfMinusOne = Power(Element{2}, 253, 5);

// The least value, little-endian.
Bytes BytesOf(const Element& element) {
  Element limbs = element * kOne;
  // The value is now below twice the modulus, and reaches it if adding 19 carries out of the top.
  std::uint64_t carry = 19;
  for (const std::uint64_t limb : limbs) carry = (limb + carry) >> kLimbBits;
  limbs[0] += 19 * carry;

  Bytes bytes{};
  Wide pending = 0;
  for (std::size_t i = 0, limb = 0; i < bytes.size(); ++i, pending >>= 8) {
    if (limb < limbs.size() && limb * kLimbBits < 8 * (i + 1)) {
      pending += Wide{limbs[limb]} << (limb * kLimbBits - 8 * i);
      ++limb;
    }
    bytes[i] = static_cast<std::uint8_t>(pending);
  }
  bytes.back() &= 0x7f;
  return bytes;
}

unsigned BitOf(const Bytes& bytes, std::size_t bit) {
  return bit / 8 < bytes.size() ? (bytes[bit / 8] >> (bit % 8)) & 1U : 0;
}

Point Decode(const Bytes& bytes) {
  Element y{};
  for (std::size_t bit = 0; bit < 255; ++bit) {
    y[bit / kLimbBits] |= std::uint64_t{BitOf(bytes, bit)} << (bit % kLimbBits);
  }
  const Element x_squared = (y * y - kOne) * Inverse(kD * y * y + kOne);
  Element x = Power(x_squared, 252, 2);
  if (BytesOf(x * x) != BytesOf(x_squared)) x = x * kRootOfMinusOne;
  if (BitOf(BytesOf(x), 0) != BitOf(bytes, 255)) x = (Element{0} - x) * kOne;
  return {x, y, kOne, x * y};
}

Point Double(const Point& point) {
  const Element a = point.x * point.x;
  const Element b = point.y * point.y;
  const Element z_squared = point.z * point.z;
  const Element h = a + b;
  const Element e = h - (point.x + point.y) * (point.x + point.y);
  const Element g = a - b;
  const Element f = z_squared + z_squared + g;
  return {e * f, g * h, f * g, e * h};
}

Point Add(const Point& point, const Addend& addend, bool negated) {
  const Element a = (point.y - point.x) * (negated ? addend.y_plus_x : addend.y_minus_x);
  const Element b = (point.y + point.x) * (negated ? addend.y_minus_x : addend.y_plus_x);
  const Element c = point.t * addend.twice_dxy;
  const Element d = point.z + point.z;
  const Element e = b - a;
  const Element f = negated ? d + c : d - c;
  const Element g = negated ? d - c : d + c;
  const Element h = b + a;
  return {e * f, g * h, f * g, e * h};
}

struct Affine {
  Element x;
  Element y;
};

// Inverts the product of every z, and then peels the factors off one by one.
std::vector<Affine> ToAffine(std::span<const Point> points) {
  std::vector<Element> products{kOne};
  for (const Point& point : points) products.push_back(products.back() * point.z);
  Element inverse = Inverse(products.back());
  std::vector<Affine> affine(points.size());
  for (std::size_t i = points.size(); i-- > 0;) {
    const Element z_inverse = inverse * products[i];
    affine[i] = {points[i].x * z_inverse, points[i].y * z_inverse};
    inverse = inverse * points[i].z;
  }
  return affine;
}

std::vector<Addend> ToAddends(std::span<const Point> points) {
  std::vector<Addend> addends;
  addends.reserve(points.size());
  for (const auto& [x, y] : ToAffine(points)) addends.push_back({y + x, y - x, (kD + kD) * x * y});
  return addends;
}

// One for each bit. A digit is zero, or odd and between -15 and 15, and about one in six is not
// zero.
using Digits = std::array<std::int8_t, kPieces * kPieceBits>;

Digits DigitsOf(const Bytes& scalar) {
  Digits digits{};
  unsigned carry = 0;
  for (std::size_t bit = 0; bit < digits.size();) {
    if (BitOf(scalar, bit) == carry) {
      ++bit;
      continue;
    }
    unsigned window = carry;
    for (std::size_t i = 0; i < kWindowBits; ++i) window += BitOf(scalar, bit + i) << i;
    carry = window >> (kWindowBits - 1);
    digits[bit] = static_cast<std::int8_t>(window - (carry << kWindowBits));
    bit += kWindowBits;
  }
  return digits;
}

}  // namespace

Multiples::Multiples(const Bytes& point) {
  std::array<Point, kPieces> pieces{Decode(point)};
  for (std::size_t piece = 1; piece < kPieces; ++piece) {
    pieces[piece] = pieces[piece - 1];
    for (std::size_t bit = 0; bit < kPieceBits; ++bit) pieces[piece] = Double(pieces[piece]);
  }
  std::vector<Point> multiples;
  for (const Addend& piece : ToAddends(pieces)) {
    Point multiple;
    for (std::size_t times = 1; times < 2 * kOddMultiples; ++times) {
      multiple = Add(multiple, piece, /*negated=*/false);
      if (times % 2 == 1) multiples.push_back(multiple);
    }
  }
  addends_ = ToAddends(multiples);
}

Point Difference(const Bytes& s, const Multiples& first, const Bytes& h, const Multiples& second) {
  // The second table is a different one in each call, and so is seldom in the processor's cache.
  for (const Addend& addend : second.addends_) {
    __builtin_prefetch(&addend.y_plus_x);
    __builtin_prefetch(&addend.twice_dxy);
  }
  const Digits s_digits = DigitsOf(s);
  const Digits h_digits = DigitsOf(h);
  Point sum;
  const auto add = [&sum](const Multiples& multiples, std::size_t piece, int digit) {
    if (digit == 0) return;
    sum = Add(sum, multiples.addends_[piece * kOddMultiples + std::abs(digit) / 2], digit < 0);
  };
  for (std::size_t bit = kPieceBits; bit-- > 0;) {
    sum = Double(sum);
    for (std::size_t piece = 0; piece < kPieces; ++piece) {
      add(first, piece, s_digits[piece * kPieceBits + bit]);
      add(second, piece, -h_digits[piece * kPieceBits + bit]);
    }
  }
  return sum;
}

std::vector<std::optional<Bytes>> Encode(std::span<const Point> points) {
  std::vector<std::optional<Bytes>> encoded;
  encoded.reserve(points.size());
  for (const auto& [x, y] : ToAffine(points)) {
    const Bytes x_bytes = BytesOf(x);
    Bytes bytes = BytesOf(y);
    bytes.back() |= BitOf(x_bytes, 0) << 7;
    encoded.push_back(x_bytes == Bytes{} ? std::nullopt : std::optional(bytes));
  }
  return encoded;
}

}  // namespace tallyfold::curve
