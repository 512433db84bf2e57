#include "settlement/generated_names.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/mix.h"

namespace tallyfold {
namespace {

constexpr std::size_t kNumberedPlaces = 10;
constexpr std::size_t kIbanPlaces = 22;
constexpr std::size_t kDigitsPerWord = 16;

// Writes `value` in the last places of the text.
void FillFromEnd(char* text, std::size_t places, std::uint64_t value, std::uint64_t base) {
  for (; places > 0; --places, value /= base) text[places - 1] = "0123456789abcdef"[value % base];
}

// Each has a bank code of its own, so they pack worse than real ones.
void AppendIban(std::string& out, std::uint64_t index) {
  constexpr std::uint64_t kBankCodes = 100'000'000;
  constexpr std::uint64_t kCountryAsDigits = 131'400;  // "DE00", by ISO 13616.
  const std::uint64_t account = Mix(index + kGoldenGamma) % kBankCodes * kMaxGenerated + index;
  std::array<char, kIbanPlaces> name{'D', 'E'};
  FillFromEnd(&name[2], 2, 98 - (account % 97 * 1'000'000 + kCountryAsDigits) % 97, 10);
  FillFromEnd(&name[4], kIbanPlaces - 4, account, 10);
  out.append(name.data(), name.size());
}

}  // namespace

void GeneratedNames::Append(std::string& out, std::uint64_t index) const {
  if (!prefix.empty()) out += prefix;
  std::array<char, kMostNameDigits> name;
  if (digits == 0) {
    if (ibans) return AppendIban(out, index);
    name[0] = 'n';
    FillFromEnd(&name[1], kNumberedPlaces, index, 10);
    out.append(name.data(), 1 + kNumberedPlaces);
    return;
  }
  // The first word alone tells the names apart, and gives the index back.
  std::uint64_t word = index;
  for (std::size_t at = 0; at < digits; at += kDigitsPerWord) {
    word = Mix(word + kGoldenGamma);
    FillFromEnd(&name[at], kDigitsPerWord, word, 16);
  }
  out.append(name.data(), digits);
}

std::string GeneratedNames::operator()(std::uint64_t index) const {
  std::string name;
  Append(name, index);
  return name;
}

std::optional<std::uint64_t> GeneratedNames::IndexOf(std::string_view name) const {
  const std::size_t lead = ibans ? kIbanPlaces - kNumberedPlaces : 1;
  const std::string_view number =
      name.substr(std::min(prefix.size() + (digits == 0 ? lead : 0), name.size()), kDigitsPerWord);
  std::uint64_t index = 0;
  std::from_chars(number.data(), number.data() + number.size(), index, digits == 0 ? 10 : 16);
  if (digits != 0) index = Unmix(index) - kGoldenGamma;
  if (index >= kMaxGenerated || (*this)(index) != name) return std::nullopt;
  return index;
}

}  // namespace tallyfold
