#include "sealed/file/packed_key.h"

#include <algorithm>

#include "sealed/file/lanes.h"

namespace tallyfold::sealed {
namespace {

using PairLanes [[gnu::vector_size(16)]] = std::uint16_t;
using PackedLanes [[gnu::vector_size(8)]] = std::uint8_t;
constexpr std::size_t kStepDigits = sizeof(ByteLanes);
constexpr std::size_t kStepBytes = sizeof(PackedLanes);
constexpr std::string_view kDigits = "0123456789abcdef";

// A run that is shorter than one step counts as none. It is more likely part of a word or a
// counter, which zstd does better with.
std::size_t DigitsAtEnd(std::string_view key) {
  std::string_view rest = key;
  for (; rest.size() >= kStepDigits; rest.remove_suffix(kStepDigits)) {
    const ByteLanes text = LoadLanes(rest.data() + rest.size() - kStepDigits);
    if (FirstTrue((text - '0' > 9) & (text - 'a' > 5)) < kStepDigits) break;
  }
  if (rest.size() == key.size()) return 0;
  const auto is_digit = [](char c) { return ('0' <= c && c <= '9') || ('a' <= c && c <= 'f'); };
  while (!rest.empty() && is_digit(rest.back())) rest.remove_suffix(1);
  return key.size() - rest.size();
}

void PackStep(const char* digits, char* out) {
  const ByteLanes text = LoadLanes(digits);
  const auto pairs =
      std::bit_cast<PairLanes>((text & 15) + (std::bit_cast<ByteLanes>(text > '9') & 9));
  const auto packed = __builtin_convertvector(pairs << 4 | pairs >> 8, PackedLanes);
  std::memcpy(out, &packed, sizeof(packed));
}

void UnpackStep(const char* bytes, char* out) {
  PackedLanes packed;
  std::memcpy(&packed, bytes, sizeof(packed));
  const auto pairs = __builtin_convertvector(packed, PairLanes);
  const auto values = std::bit_cast<ByteLanes>(pairs >> 4 | (pairs & 15) << 8);
  const ByteLanes text = values + '0' + (std::bit_cast<ByteLanes>(values > 9) & ('a' - '0' - 10));
  std::memcpy(out, &text, sizeof(text));
}

// Covers at least one step's bytes. The last step may overlap the one before.
template <typename Step>
void InSteps(std::size_t bytes, const Step& step) {
  for (std::size_t done = 0; done < bytes; done += kStepBytes) {
    step(std::min(done, bytes - kStepBytes));
  }
}

}  // namespace

void PackKey(std::string_view key, ByteSink& heads, ByteSink& digits) {
  const std::size_t packed_bytes = DigitsAtEnd(key) / 2;
  const std::size_t head_bytes = key.size() - 2 * packed_bytes;
  heads.AppendVarint(head_bytes);
  heads.Append(key.substr(0, head_bytes));
  heads.AppendVarint(packed_bytes);
  char* const out = digits.Extend(packed_bytes);
  InSteps(packed_bytes, [&](std::size_t i) { PackStep(&key[head_bytes + 2 * i], out + i); });
}

std::string_view PackedKey::AppendTo(ByteSink& out) const {
  char* const key = out.Extend(size());
  char* tail = std::ranges::copy(head, key).out;
  if (digits.size() >= kStepBytes) {
    InSteps(digits.size(), [&](std::size_t i) { UnpackStep(&digits[i], tail + 2 * i); });
  } else {
    for (const std::uint8_t byte : digits) {
      *tail++ = kDigits[byte / 16];
      *tail++ = kDigits[byte % 16];
    }
  }
  return {key, size()};
}

}  // namespace tallyfold::sealed
