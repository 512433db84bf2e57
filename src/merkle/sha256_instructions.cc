// SHA-256 (FIPS 180-4) through x86's SHA instructions. Two messages go at once, so that the rounds
// of one fill the waits of the other.

#include "merkle/sha256_kernel.h"

#ifdef __x86_64__

#include <cpuid.h>
#include <immintrin.h>

#include "merkle/sha256_constants.h"

#define TF_SHA_TARGET __attribute__((target("sha,sse4.1")))
#define TF_SHA_INLINE TF_SHA_TARGET __attribute__((always_inline)) inline

namespace tallyfold::sha256_kernel {
namespace {

// The instructions keep the eight words of the state in these two orders.
struct State {
  __m128i abef;
  __m128i cdgh;
};
struct Block {
  __m128i quads[4];
};

TF_SHA_INLINE __m128i Load(const void* bytes) {
  return _mm_loadu_si128(static_cast<const __m128i_u*>(bytes));
}

TF_SHA_INLINE __m128i SwapBytes(__m128i words) {
  return _mm_shuffle_epi8(words, _mm_set_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203));
}

TF_SHA_INLINE __m128i LoadQuad(const std::uint8_t* bytes) { return SwapBytes(Load(bytes)); }

TF_SHA_INLINE State Start() {
  const auto& words = kInitialState;
  return {_mm_set_epi32(words[0], words[1], words[4], words[5]),
          _mm_set_epi32(words[2], words[3], words[6], words[7])};
}

TF_SHA_INLINE void StoreDigest(const State& state, Hash& out) {
  const __m128i digest[2] = {
      SwapBytes(_mm_shuffle_epi32(_mm_unpackhi_epi64(state.cdgh, state.abef), 0x1b)),
      SwapBytes(_mm_shuffle_epi32(_mm_unpacklo_epi64(state.cdgh, state.abef), 0x1b))};
  std::memcpy(out.bytes.data(), digest, sizeof(digest));
}

template <std::size_t kWays>
TF_SHA_INLINE void Compress(std::array<State, kWays>& states, std::array<Block, kWays> blocks) {
  const std::array<State, kWays> before = states;
#pragma GCC unroll 16
  for (std::size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 2
    for (std::size_t way = 0; way < kWays; ++way) {
      __m128i* quads = blocks[way].quads;
      __m128i& quad = quads[step % 4];
      if (step >= 4) {
        const __m128i newest = quads[(step + 3) % 4];
        quad = _mm_add_epi32(_mm_sha256msg1_epu32(quad, quads[(step + 1) % 4]),
                             _mm_alignr_epi8(newest, quads[(step + 2) % 4], 4));
        quad = _mm_sha256msg2_epu32(quad, newest);
      }
      const __m128i keyed = _mm_add_epi32(quad, Load(&kRoundConstants[4 * step]));
      auto& [abef, cdgh] = states[way];
      cdgh = _mm_sha256rnds2_epu32(cdgh, abef, keyed);
      abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_shuffle_epi32(keyed, 0x0e));
    }
  }
#pragma GCC unroll 2
  for (std::size_t way = 0; way < kWays; ++way) {
    states[way] = {_mm_add_epi32(states[way].abef, before[way].abef),
                   _mm_add_epi32(states[way].cdgh, before[way].cdgh)};
  }
}

template <std::size_t kWays>
TF_SHA_INLINE void HashNodesAtOnce(std::uint8_t tag, const NodeJob* jobs) {
  std::array<State, kWays> states;
  std::array<Block, kWays> first;
  std::array<Block, kWays> second;
#pragma GCC unroll 2
  for (std::size_t way = 0; way < kWays; ++way) {
    const std::uint8_t* const left = jobs[way].left->bytes.data();
    const std::uint8_t* const right = jobs[way].right->bytes.data();
    const __m128i parts[5] = {_mm_set1_epi8(static_cast<char>(tag)), Load(left), Load(left + 16),
                              Load(right), Load(right + 16)};
    // The tag moves everything along by a byte, and the last byte spills into a second block.
#pragma GCC unroll 4
    for (std::size_t i = 0; i < 4; ++i) {
      first[way].quads[i] = SwapBytes(_mm_alignr_epi8(parts[i + 1], parts[i], 15));
    }
    second[way] = {{_mm_cvtsi32_si128(right[31] << 24 | 0x800000), _mm_setzero_si128(),
                    _mm_setzero_si128(), _mm_set_epi32(65 * 8, 0, 0, 0)}};
    states[way] = Start();
  }
  Compress(states, first);
  Compress(states, second);
#pragma GCC unroll 2
  for (std::size_t way = 0; way < kWays; ++way) StoreDigest(states[way], *jobs[way].out);
}

TF_SHA_TARGET void HashNodes(std::uint8_t tag, std::span<const NodeJob> jobs) {
  for (; jobs.size() >= 2; jobs = jobs.subspan(2)) HashNodesAtOnce<2>(tag, jobs.data());
  if (!jobs.empty()) HashNodesAtOnce<1>(tag, jobs.data());
}

template <std::size_t kWays>
TF_SHA_INLINE void HashMessagesAtOnce(std::span<const MessageJob> jobs,
                                      const PaddedMessages& messages, std::size_t lane) {
  std::array<State, kWays> states;
#pragma GCC unroll 2
  for (State& state : states) state = Start();
  const std::size_t padded_bytes = BlockCount(jobs[0].size) * kBlockBytes;
  for (std::size_t offset = 0; offset < padded_bytes; offset += kBlockBytes) {
    std::array<Block, kWays> blocks;
#pragma GCC unroll 2
    for (std::size_t way = 0; way < kWays; ++way) {
      const std::uint8_t* const bytes = messages.BlockAt(lane + way, offset);
      blocks[way] = {
          {LoadQuad(bytes), LoadQuad(bytes + 16), LoadQuad(bytes + 32), LoadQuad(bytes + 48)}};
    }
    Compress(states, blocks);
  }
#pragma GCC unroll 2
  for (std::size_t way = 0; way < kWays; ++way) StoreDigest(states[way], *jobs[lane + way].out);
}

TF_SHA_TARGET void HashMessages(std::span<const MessageJob> jobs) {
  PaddedMessages messages;
  for (std::size_t lane = 0; lane < jobs.size(); ++lane) messages.Set(lane, jobs[lane]);
  std::size_t lane = 0;
  for (; lane + 2 <= jobs.size(); lane += 2) HashMessagesAtOnce<2>(jobs, messages, lane);
  if (lane < jobs.size()) HashMessagesAtOnce<1>(jobs, messages, lane);
}

bool HasShaInstructions() {
  unsigned features = 0;
  unsigned unused = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) != 0 &&
         (features & bit_SSE4_1) != 0 &&
         __get_cpuid_count(7, 0, &unused, &features, &unused, &unused) != 0 &&
         (features & bit_SHA) != 0;
}

}  // namespace

Kernel InstructionKernel() {
  // Asking takes microseconds in a virtual machine.
  static const bool kIsSupported = HasShaInstructions();
  return kIsSupported ? Kernel{kMaxLanes, 1, HashNodes, HashMessages} : Kernel{};
}

}  // namespace tallyfold::sha256_kernel

#else

namespace tallyfold::sha256_kernel {

Kernel InstructionKernel() { return {}; }

}  // namespace tallyfold::sha256_kernel

#endif
