// The design that lost to vector lanes: several nodes at once through the processor's SHA
// instructions, so that one node's rounds fill the waits of another's.

#include <cpuid.h>
#include <immintrin.h>

#include <array>
#include <cstring>
#include <string>
#include <vector>

#include "base/check.h"
#include "each.h"
#include "merkle/sha256_constants.h"
#include "merkle/sparse_tree.h"

#define TF_SHA_NI __attribute__((target("sha,sse4.1"), always_inline)) inline

namespace tallyfold {
namespace {

// The instructions keep the eight words of the state in these two orders.
struct ShaState {
  __m128i abef;
  __m128i cdgh;
};
struct ShaBlock {
  __m128i quads[4];
};

TF_SHA_NI __m128i Load(const void* bytes) {
  return _mm_loadu_si128(static_cast<const __m128i*>(bytes));
}

TF_SHA_NI __m128i SwapBytes(__m128i words) {
  return _mm_shuffle_epi8(words, _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203));
}

template <std::size_t kWays>
TF_SHA_NI void Compress(std::array<ShaState, kWays>& states, std::array<ShaBlock, kWays> blocks) {
  const std::array<ShaState, kWays> before = states;
#pragma GCC unroll 16
  for (std::size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 4
    for (std::size_t way = 0; way < kWays; ++way) {
      __m128i* quads = blocks[way].quads;
      __m128i& quad = quads[step % 4];
      if (step >= 4) {
        const __m128i newest = quads[(step + 3) % 4];
        quad = _mm_add_epi32(_mm_sha256msg1_epu32(quad, quads[(step + 1) % 4]),
                             _mm_alignr_epi8(newest, quads[(step + 2) % 4], 4));
        quad = _mm_sha256msg2_epu32(quad, newest);
      }
      const __m128i keyed = _mm_add_epi32(quad, Load(&sha256_kernel::kRoundConstants[4 * step]));
      auto& [abef, cdgh] = states[way];
      cdgh = _mm_sha256rnds2_epu32(cdgh, abef, keyed);
      abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_unpackhi_epi64(keyed, keyed));
    }
  }
  for (std::size_t way = 0; way < kWays; ++way) {
    states[way] = {_mm_add_epi32(states[way].abef, before[way].abef),
                   _mm_add_epi32(states[way].cdgh, before[way].cdgh)};
  }
}

template <std::size_t kWays>
__attribute__((target("sha,sse4.1"))) void HashInnerNodes(const Hash* children, Hash* out) {
  const auto& start = sha256_kernel::kInitialState;
  std::array<ShaState, kWays> states;
  std::array<ShaBlock, kWays> first;
  std::array<ShaBlock, kWays> second{};
  for (std::size_t way = 0; way < kWays; ++way) {
    states[way] = {_mm_set_epi32(start[0], start[1], start[4], start[5]),
                   _mm_set_epi32(start[2], start[3], start[6], start[7])};
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(children + 2 * way);
    first[way] = {{SwapBytes(_mm_insert_epi8(_mm_slli_si128(Load(bytes), 1), kInnerTag, 0)),
                   SwapBytes(Load(bytes + 15)), SwapBytes(Load(bytes + 31)),
                   SwapBytes(Load(bytes + 47))}};
    second[way].quads[0] = _mm_cvtsi32_si128(bytes[63] << 24 | 0x800000);
    second[way].quads[3] = _mm_set_epi32(65 * 8, 0, 0, 0);
  }
  Compress(states, first);
  Compress(states, second);
  for (std::size_t way = 0; way < kWays; ++way) {
    const auto [abef, cdgh] = states[way];
    const __m128i digest[2] = {SwapBytes(_mm_shuffle_epi32(_mm_unpackhi_epi64(cdgh, abef), 0x1b)),
                               SwapBytes(_mm_shuffle_epi32(_mm_unpacklo_epi64(cdgh, abef), 0x1b))};
    std::memcpy(out[way].bytes.data(), digest, sizeof(digest));
  }
}

bool HasShaInstructions() {
  unsigned features = 0;
  unsigned unused = 0;
  return __get_cpuid_count(7, 0, &unused, &features, &unused, &unused) && (features & bit_SHA);
}

template <std::size_t kWays>
void NodesByInterleavedShaNi(benchmark::State& state) {
  if (!HasShaInstructions()) return state.SkipWithError("this processor has no SHA instructions");
  std::vector<Hash> children(2048);
  for (std::size_t i = 0; i < children.size(); ++i) children[i] = Sha256(std::to_string(i));
  std::vector<Hash> out(1024);
  TimeEach(state, out.size(), [&] {
    for (std::size_t i = 0; i < out.size(); i += kWays) {
      HashInnerNodes<kWays>(&children[2 * i], &out[i]);
    }
  });
  for (std::size_t i = 0; i < out.size(); ++i) {
    TF_CHECK(out[i] == InnerHash(children[2 * i], children[2 * i + 1]));
  }
}
BENCHMARK(NodesByInterleavedShaNi<1>);
BENCHMARK(NodesByInterleavedShaNi<2>);
BENCHMARK(NodesByInterleavedShaNi<4>);

}  // namespace
}  // namespace tallyfold
