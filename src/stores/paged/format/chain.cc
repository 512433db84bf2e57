#include "stores/paged/format/chain.h"

#include <algorithm>
#include <bit>

#include "base/coding.h"
#include "base/mix.h"

namespace tallyfold::paged {
namespace {

// A chain is one varint for each record: the level in the low bits, under the position of the
// first record or the distance back to each later one.
constexpr int kLevelBits = 4;
static_assert(kChainLevels == 1 << kLevelBits);

std::string_view WithoutHeat(std::string_view chain) {
  return chain.substr(HasHeat(chain) ? 1 : 0);
}

template <typename Visit>
void ForEachMark(std::string_view chain, Visit visit) {
  Reader reader(WithoutHeat(chain));
  std::uint64_t position = 0;
  for (std::size_t i = 0; i < kChainLevels && !reader.done(); ++i) {
    const std::uint64_t word = reader.ReadVarint();
    position = i == 0 ? word >> kLevelBits : position - (word >> kLevelBits);
    visit(position, word % kChainLevels);
  }
}

}  // namespace

std::uint64_t Links::OldestFrom(std::uint64_t bound) const {
  std::uint64_t oldest = 0;
  for (std::size_t i = 0; i < size && positions[i] >= bound; ++i) oldest = positions[i];
  return oldest;
}

std::size_t LevelOf(std::uint64_t owner, Version version) {
  const std::uint64_t mixed = Mix(owner + Number(version) * kGoldenGamma);
  return std::min<std::size_t>(std::countr_zero(mixed) / 2, kChainLevels - 1);
}

Links LinksOf(std::string_view chain) {
  Links links;
  ForEachMark(chain, [&](std::uint64_t position, std::size_t) { links.Add(position); });
  return links;
}

std::uint64_t HeadOf(std::string_view chain) {
  return chain.empty() ? 0 : Reader(WithoutHeat(chain)).ReadVarint() >> kLevelBits;
}

Links ExtendChain(std::string& chain, std::uint64_t position, std::size_t level,
                  std::uint64_t horizon) {
  Links links;
  std::array<std::uint64_t, kChainLevels> kept;
  std::size_t kept_count = 0;
  std::uint64_t newer = position;
  ForEachMark(chain, [&](std::uint64_t older, std::size_t older_level) {
    if (older < horizon) return;
    // The first link is always the record just before, even if that stays in the chain.
    if (older_level <= level || links.size == 0) links.Add(older);
    if (older_level <= level) return;
    kept[kept_count++] = (newer - older) << kLevelBits | older_level;
    newer = older;
  });
  chain.assign((position << kLevelBits) <= kMostHeat ? 1 : 0, '\0');
  PutVarint(chain, position << kLevelBits | level);
  for (std::size_t i = 0; i < kept_count; ++i) PutVarint(chain, kept[i]);
  return links;
}

}  // namespace tallyfold::paged
