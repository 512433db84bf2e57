#pragma once

// The names of the accounts and records that a genesis generates for load tests. A genesis root
// depends on their exact bytes.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tallyfold {

inline constexpr std::uint64_t kMaxGenerated = 10'000'000'000;
inline constexpr std::size_t kLeastNameDigits = 16;
inline constexpr std::size_t kMostNameDigits = 256;

// With no digits, a name is "n" and its index in ten decimal places, which packs to almost nothing.
// Otherwise it is that many lower-case hex digits that look random, as a ledger's addresses do.
struct GeneratedNames {
  std::size_t digits = 0;
  std::string_view prefix;  // Goes before each. The text must outlive the names.
  bool ibans = false;       // In place of numbered names, German IBANs that end with the index.

  // The index is below kMaxGenerated. No two indexes give the same name.
  void Append(std::string& out, std::uint64_t index) const;
  std::string operator()(std::uint64_t index) const;
  // Nothing if no index gives this name.
  std::optional<std::uint64_t> IndexOf(std::string_view name) const;

  friend bool operator==(const GeneratedNames&, const GeneratedNames&) = default;
};

// The numbered name.
inline std::string GeneratedName(std::uint64_t index) { return GeneratedNames()(index); }

}  // namespace tallyfold
