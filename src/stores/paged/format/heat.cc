#include "stores/paged/format/heat.h"

#include <algorithm>
#include <cmath>

#include "stores/paged/format/chain.h"

namespace tallyfold::paged {
namespace {

constexpr float kStepsPerDoubling = 16;

}  // namespace

Warmth HeatScale::Of(std::string_view chain) const {
  if (chain.empty()) return kNeverChanged;
  return At(HeadOf(chain)) +
         (HasHeat(chain) ? static_cast<float>(chain[0]) / kStepsPerDoubling : 0);
}

void HeatScale::Count(std::string& chain, Warmth before) const {
  const float heat = 1 + std::exp2(before - At(HeadOf(chain)));
  const float steps = std::min<float>(std::log2(heat) * kStepsPerDoubling + 0.5F, kMostHeat);
  chain.insert(chain.begin(), static_cast<char>(steps));
}

}  // namespace tallyfold::paged
