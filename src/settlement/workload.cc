#include "settlement/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"
#include "base/mix.h"

namespace tallyfold {
namespace {

// Zipf ranks are drawn by rejection-inversion (Hörmann and Derflinger, 1996), which needs no
// table: pick a point under the curve x^-s, and keep it if it falls within its rank's own share.
constexpr double kExponent = 0.99;

double Height(double x) { return std::pow(x, -kExponent); }
double AreaUpTo(double x) { return std::pow(x, 1 - kExponent) / (1 - kExponent); }
double PointOfArea(double area) { return std::pow(area * (1 - kExponent), 1 / (1 - kExponent)); }

std::uint64_t CoprimeStride(std::uint64_t count) {
  auto stride = static_cast<std::uint64_t>(static_cast<double>(count) * 0.6180339887) + 1;
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

}  // namespace

KeyPicker::KeyPicker(std::uint64_t count, Skew skew, std::uint64_t drift_period)
    : count_(count),
      skew_(skew),
      drift_period_(drift_period),
      stride_(CoprimeStride(count)),
      lowest_area_(AreaUpTo(1.5) - Height(1)),
      highest_area_(AreaUpTo(static_cast<double>(count) + 0.5)) {
  TF_CHECK(count > 0);
}

std::pair<std::uint64_t, std::uint64_t> KeyPicker::PickPair(std::mt19937_64& random,
                                                            std::uint64_t time) const {
  TF_CHECK(count_ >= 2);
  const std::uint64_t first_rank = PickRank(random);
  std::uint64_t second_rank = PickRank(random);
  while (second_rank == first_rank) second_rank = PickRank(random);
  const std::uint64_t first = ItemOfRank(first_rank, time);
  const std::uint64_t second = ItemOfRank(second_rank, time);
  // Ranks that drift may meet.
  return {first, second != first ? second : (first + 1) % count_};
}

std::uint64_t KeyPicker::ItemOfRank(std::uint64_t rank, std::uint64_t time) const {
  const std::uint64_t moves =
      drift_period_ == 0 ? 0 : (time + Mix(rank) % drift_period_) / drift_period_;
  if (moves > 0) return Mix(Mix(moves) + rank) % count_;
  return static_cast<std::uint64_t>(static_cast<__uint128_t>(rank + 1) * stride_ % count_);
}

std::uint64_t KeyPicker::PickRank(std::mt19937_64& random) const {
  if (skew_ == Skew::kUniform) return random() % count_;
  while (true) {
    const double fraction = static_cast<double>(random() >> 11) * 0x1p-53;
    const double area = lowest_area_ + fraction * (highest_area_ - lowest_area_);
    const double point = PointOfArea(area);
    const double rank = std::clamp(std::round(point), 1.0, static_cast<double>(count_));
    // Every rank's share reaches at least 0.48 below it, which settles nearly every draw.
    if (rank - point <= 0.48 || area >= AreaUpTo(rank + 0.5) - Height(rank)) {
      return static_cast<std::uint64_t>(rank) - 1;
    }
  }
}

}  // namespace tallyfold
