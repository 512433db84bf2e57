// SHA-256 (FIPS 180-4) with one message in each 32-bit lane. Highway compiles this file once for
// each instruction set, and picks among them at run time.

#include "merkle/sha256_kernel.h"

#include <algorithm>
#include <array>

#include "merkle/sha256_constants.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "merkle/sha256_kernel.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace tallyfold::sha256_kernel::HWY_NAMESPACE {

#if HWY_ARCH_X86 && HWY_MAX_BYTES >= 32

namespace hn = hwy::HWY_NAMESPACE;

using WordTag = hn::CappedTag<std::uint32_t, kMaxLanes>;
using Words = hn::Vec<WordTag>;  // The same word of every lane's message.
constexpr std::size_t kLanes = hn::MaxLanes(WordTag());

// Words arrive and leave in quads: the four that lie together in 16 bytes of one message.
constexpr std::size_t kQuadBytes = 16;
using Sources = std::array<const std::uint8_t*, kLanes>;
using Targets = std::array<std::uint8_t*, kLanes>;

HWY_INLINE Words Splat(std::uint32_t word) { return hn::Set(WordTag(), word); }

HWY_INLINE Words SwapBytes(Words words) {
  alignas(16) static constexpr std::uint32_t kOrder[4] = {0x00010203, 0x04050607, 0x08090a0b,
                                                          0x0c0d0e0f};
  return hn::TableLookupBytes(words, hn::LoadDup128(WordTag(), kOrder));
}

// Transposes the 4 by 4 words in each 16-byte part of four vectors.
HWY_INLINE void Transpose(Words* rows) {
  const WordTag words;
  const hn::Repartition<std::uint64_t, WordTag> pairs;
  const auto low01 = hn::BitCast(pairs, hn::InterleaveLower(words, rows[0], rows[1]));
  const auto low23 = hn::BitCast(pairs, hn::InterleaveLower(words, rows[2], rows[3]));
  const auto high01 = hn::BitCast(pairs, hn::InterleaveUpper(words, rows[0], rows[1]));
  const auto high23 = hn::BitCast(pairs, hn::InterleaveUpper(words, rows[2], rows[3]));
  rows[0] = hn::BitCast(words, hn::InterleaveLower(pairs, low01, low23));
  rows[1] = hn::BitCast(words, hn::InterleaveUpper(pairs, low01, low23));
  rows[2] = hn::BitCast(words, hn::InterleaveLower(pairs, high01, high23));
  rows[3] = hn::BitCast(words, hn::InterleaveUpper(pairs, high01, high23));
}

// One quad from every fourth source, side by side.
template <typename ByteTag>
HWY_INLINE hn::Vec<ByteTag> LoadQuads(ByteTag bytes, const std::uint8_t* const* sources,
                                      std::size_t offset) {
  if constexpr (hn::MaxLanes(ByteTag()) == kQuadBytes) {
    return hn::LoadU(bytes, *sources + offset);
  } else {
    const hn::Half<ByteTag> half;
    return hn::Combine(bytes, LoadQuads(half, sources + hn::MaxLanes(half) / 4, offset),
                       LoadQuads(half, sources, offset));
  }
}

template <typename ByteTag>
HWY_INLINE void StoreQuads(ByteTag bytes, hn::Vec<ByteTag> quads, std::uint8_t* const* targets,
                           std::size_t offset) {
  if constexpr (hn::MaxLanes(ByteTag()) == kQuadBytes) {
    hn::StoreU(quads, bytes, *targets + offset);
  } else {
    const hn::Half<ByteTag> half;
    StoreQuads(half, hn::LowerHalf(half, quads), targets, offset);
    StoreQuads(half, hn::UpperHalf(half, quads), targets + hn::MaxLanes(half) / 4, offset);
  }
}

// Reads the first kCount big-endian words of every source.
template <std::size_t kCount>
HWY_INLINE void LoadWords(const Sources& sources, Words* words) {
  const hn::Repartition<std::uint8_t, WordTag> bytes;
#pragma GCC unroll 4
  for (std::size_t first = 0; first < kCount; first += 4) {
#pragma GCC unroll 4
    for (std::size_t row = 0; row < 4; ++row) {
      words[first + row] =
          SwapBytes(hn::BitCast(WordTag(), LoadQuads(bytes, &sources[row], first * 4)));
    }
    Transpose(words + first);
  }
}

HWY_INLINE void StoreDigests(Words* state, const Targets& targets) {
  const hn::Repartition<std::uint8_t, WordTag> bytes;
#pragma GCC unroll 2
  for (std::size_t first = 0; first < 8; first += 4) {
    Transpose(state + first);
#pragma GCC unroll 4
    for (std::size_t row = 0; row < 4; ++row) {
      StoreQuads(bytes, hn::BitCast(bytes, SwapBytes(state[first + row])), &targets[row],
                 first * 4);
    }
  }
}

template <int kFirst, int kSecond, int kThird>
HWY_INLINE Words BigSigma(Words x) {
  return hn::Xor3(hn::RotateRight<kFirst>(x), hn::RotateRight<kSecond>(x),
                  hn::RotateRight<kThird>(x));
}

template <int kFirst, int kSecond, int kShift>
HWY_INLINE Words SmallSigma(Words x) {
  return hn::Xor3(hn::RotateRight<kFirst>(x), hn::RotateRight<kSecond>(x),
                  hn::ShiftRight<kShift>(x));
}

// Each bit from `one` where `mask` has it set, and otherwise from `zero`.
HWY_INLINE Words Choose(Words mask, Words one, Words zero) { return ((one ^ zero) & mask) ^ zero; }

HWY_INLINE Words Majority(Words a, Words b, Words c) {
#if HWY_TARGET <= HWY_AVX3
  // g++ would spend two instructions on it.
  constexpr int kTwoOrMore = 0b11101000;
  return Words{_mm512_ternarylogic_epi32(c.raw, b.raw, a.raw, kTwoOrMore)};
#else
  return Choose(b ^ c, a, b);
#endif
}

// Stops the compiler from regrouping a sum. Each round waits for the one before, so the terms that
// are ready first must be added first.
HWY_INLINE Words Settled(Words sum) {
  asm("" : "+v"(sum.raw));
  return sum;
}

HWY_INLINE void Start(Words* state) {
#pragma GCC unroll 8
  for (std::size_t i = 0; i < 8; ++i) state[i] = Splat(kInitialState[i]);
}

// Mixes the 16 words of `block` into the 8 of `state`, and uses `block` up. It is unrolled whole,
// so that the 24 vectors stay in registers.
HWY_INLINE void Compress(Words* state, Words* block) {
  Words a = state[0], b = state[1], c = state[2], d = state[3];
  Words e = state[4], f = state[5], g = state[6], h = state[7];
#pragma GCC unroll 64
  for (std::size_t round = 0; round < 64; ++round) {
    Words& word = block[round % 16];
    if (round >= 16) {
      word += SmallSigma<7, 18, 3>(block[(round - 15) % 16]) + block[(round - 7) % 16] +
              SmallSigma<17, 19, 10>(block[(round - 2) % 16]);
    }
    const Words early = Settled(h + word + Splat(kRoundConstants[round]));
    const Words first = Settled(Settled(early + Choose(e, f, g)) + BigSigma<6, 11, 25>(e));
    const Words second = Settled(Majority(a, b, c) + BigSigma<2, 13, 22>(a));
    h = g, g = f, f = e, e = d + first;
    d = c, c = b, b = a, a = first + second;
  }
  state[0] += a, state[1] += b, state[2] += c, state[3] += d;
  state[4] += e, state[5] += f, state[6] += g, state[7] += h;
}

// Spare lanes repeat the last job, and store the same digest over it.
template <typename Job>
HWY_INLINE const Job& JobOfLane(std::span<const Job> jobs, std::size_t lane) {
  return jobs[std::min(lane, jobs.size() - 1)];
}

void HashNodes(std::uint8_t tag, std::span<const NodeJob> jobs) {
  Sources lefts;
  Sources rights;
  Targets targets;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const NodeJob& job = JobOfLane(jobs, lane);
    lefts[lane] = job.left->bytes.data();
    rights[lane] = job.right->bytes.data();
    targets[lane] = job.out->bytes.data();
  }
  Words block[16];
  LoadWords<8>(lefts, block);
  LoadWords<8>(rights, block + 8);

  // The tag moves everything along by a byte, and the last byte spills into a second block.
  Words spilled = Splat(std::uint32_t{tag} << 24);
#pragma GCC unroll 16
  for (Words& word : block) {
    const Words shifted = spilled | hn::ShiftRight<8>(word);
    spilled = hn::ShiftLeft<24>(word);
    word = shifted;
  }
  Words state[8];
  Start(state);
  Compress(state, block);

#pragma GCC unroll 16
  for (Words& word : block) word = Splat(0);
  block[0] = spilled | Splat(0x00800000);
  block[15] = Splat(65 * 8);
  Compress(state, block);
  StoreDigests(state, targets);
}

void HashMessages(std::span<const MessageJob> jobs) {
  const std::size_t block_count = BlockCount(jobs[0].size);
  PaddedMessages messages;
  Targets targets;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const MessageJob& job = JobOfLane(jobs, lane);
    messages.Set(lane, job);
    targets[lane] = job.out->bytes.data();
  }

  Words state[8];
  Start(state);
  for (std::size_t offset = 0; offset < block_count * kBlockBytes; offset += kBlockBytes) {
    Sources sources;
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      sources[lane] = messages.BlockAt(lane, offset);
    Words block[16];
    LoadWords<16>(sources, block);
    Compress(state, block);
  }
  StoreDigests(state, targets);
}

// A pass costs the same however few lanes are in use.
Kernel VectorKernel() {
  return {kLanes, kLanes == kMaxLanes ? 5 : kLanes, HashNodes, HashMessages};
}

#else

Kernel VectorKernel() { return {}; }

#endif

}  // namespace tallyfold::sha256_kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace tallyfold::sha256_kernel {

HWY_EXPORT(VectorKernel);

Kernel VectorKernel() { return HWY_DYNAMIC_DISPATCH(VectorKernel)(); }

}  // namespace tallyfold::sha256_kernel
#endif
