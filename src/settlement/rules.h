#pragma once

// Which settlement rules a ledger follows, and who owns its names.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold {

inline constexpr std::uint64_t kNewestRules = 2;
inline constexpr std::size_t kMaxOwnerKeys = 16;

// Of Ed25519.
using OwnerKey = std::array<char, 32>;
using OwnerSignature = std::array<char, 64>;

template <std::size_t kBytes>
std::string_view ViewOf(const std::array<char, kBytes>& raw) {
  return {raw.data(), kBytes};
}

// Adds a key or a signature to its list, which `what` names in the error.
template <std::size_t kBytes>
Status AddRaw(std::string_view what, std::string_view bytes,
              std::vector<std::array<char, kBytes>>& list) {
  if (bytes.size() != kBytes) {
    return Error(Code::kInvalid, "each of \"{}\" must have {} bytes, and one has {}", what, kBytes,
                 bytes.size());
  }
  if (list.size() == kMaxOwnerKeys) {
    return Error(Code::kInvalid, "\"{}\" is over the limit of {}", what, kMaxOwnerKeys);
  }
  std::ranges::copy(bytes, list.emplace_back().begin());
  return {};
}

template <std::size_t kBytes>
void PutRawList(std::string& out, const std::vector<std::array<char, kBytes>>& list) {
  PutVarint(out, list.size());
  for (const auto& raw : list) out += ViewOf(raw);
}

template <std::size_t kBytes>
void ReadRawList(Reader& reader, std::vector<std::array<char, kBytes>>& list) {
  list.resize(reader.ReadCount(kBytes));
  for (auto& raw : list) std::ranges::copy(reader.ReadRaw(kBytes), raw.begin());
}

// What precedes a name's first slash. A name without one has no owner.
inline std::optional<std::string_view> PrefixOfName(std::string_view name) {
  const std::size_t slash = name.find('/');
  return slash == std::string_view::npos ? std::nullopt : std::optional(name.substr(0, slash));
}

struct PrefixOwner {
  std::uint64_t threshold = 0;
  std::vector<OwnerKey> keys;

  bool IsMetBy(std::span<const OwnerKey> signers) const;

  friend bool operator==(const PrefixOwner&, const PrefixOwner&) = default;
};
// One to kMaxOwnerKeys, and none twice.
Status CheckOwnerKeys(std::span<const OwnerKey> keys);
Status CheckPrefixOwner(const PrefixOwner& owner);
std::string EncodeOwner(const PrefixOwner& owner);
Result<PrefixOwner> DecodeOwner(std::string_view stored);

struct Rules {
  std::uint64_t number = 0;  // With 0 there are only opens, transfers and writes.
  std::optional<PrefixOwner> registrar;

  friend bool operator==(const Rules&, const Rules&) = default;
};
// For rules that a new ledger is to have.
Status CheckRules(const Rules& rules);
// The same, from a registrar's keys in hex, or none.
Result<Rules> MakeRules(std::uint64_t number, std::span<const std::string> registrar_keys,
                        std::uint64_t threshold = 1);
std::string EncodeRules(const Rules& rules);
// An absent value is rules 0. Rules that this release lacks are kNewerFormat.
Result<Rules> DecodeRules(const Value& stored);

}  // namespace tallyfold
