#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "settlement/opening_state.h"

namespace tallyfold {

// The keys and values that a genesis generates, numbered from zero with the accounts first. Any
// thread may call it.
class GeneratedEntries {
 public:
  explicit GeneratedEntries(const OpeningState& opening);

  // Without its lists and rules.
  const OpeningState& opening() const { return opening_; }
  std::uint64_t count() const { return opening_.generated_accounts + opening_.generated_records; }

  void AppendKey(std::string& out, std::uint64_t number) const;
  void AddKey(ByteList& keys, std::uint64_t number) const;
  std::string ValueOf(std::uint64_t number) const;
  // Nothing unless it is one of these keys.
  std::optional<std::uint64_t> NumberOf(std::string_view key) const;

 private:
  OpeningState opening_;
};

}  // namespace tallyfold
