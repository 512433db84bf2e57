#pragma once

// Just enough arithmetic on the Ed25519 curve to multiply points that are known in advance. Its
// time depends on its inputs, so it is for checking signatures, and never for a secret.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace tallyfold::curve {

// A point as RFC 8032 encodes it, or a little-endian scalar below 2^253.
using Bytes = std::array<std::uint8_t, 32>;

inline constexpr Bytes kBasePoint = [] {
  Bytes bytes{};
  bytes.fill(0x66);
  bytes[0] = 0x58;
  return bytes;
}();

// A number modulo 2^255 - 19, in five limbs of 51 bits that may run a few bits over.
using Element = std::array<std::uint64_t, 5>;

// The point (x / z, y / z), where t = x * y / z. The default one is the identity.
struct Point {
  Element x{0};
  Element y{1};
  Element z{1};
  Element t{0};
};

// A point in the form that is cheapest to add.
struct Addend {
  Element y_plus_x;
  Element y_minus_x;
  Element twice_dxy;
};

// Multiples of one point, in 7.5 KiB. A scalar is cut into eight pieces that are worked through
// side by side, so a product takes 32 doublings and not 253.
class Multiples {
 public:
  // The bytes must be those of a point on the curve.
  explicit Multiples(const Bytes& point);

  // s * first - h * second.
  friend Point Difference(const Bytes& s, const Multiples& first, const Bytes& h,
                          const Multiples& second);

 private:
  // For each piece N, the point times 2^(32 N) times 1, 3, 5 and so on to 15.
  std::vector<Addend> addends_;
};

// Encodes the points with one inversion between them. A point whose x is zero gives nothing.
std::vector<std::optional<Bytes>> Encode(std::span<const Point> points);

}  // namespace tallyfold::curve
