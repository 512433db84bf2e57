#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "settlement/generated_names.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// What a genesis puts in the state beside the ledger id.
struct OpeningState {
  std::map<std::string, std::uint64_t> accounts;
  std::map<std::string, std::string> records;

  // Accounts and records for load tests, named by generated_names(0) and up.
  std::uint64_t generated_accounts = 0;
  std::uint64_t generated_balance = 1'000'000'000'000;
  std::uint64_t generated_records = 0;
  std::size_t generated_record_bytes = 512;
  GeneratedNames generated_names;

  // With numbered names this is `generated_balance`. With others the balances are scattered, from
  // over half of that up to it.
  std::uint64_t GeneratedBalance(std::uint64_t index) const;

  friend bool operator==(const OpeningState&, const OpeningState&) = default;
};

// Bytes that depend only on the seed, and do not compress.
std::string GeneratedValue(std::uint64_t seed, std::size_t size_bytes);

// The length of the prefixes that the state is read by, if it lists this many more accounts.
std::size_t PrefixLengthOf(const OpeningState& opening, std::uint64_t more_accounts = 0);

// Checks the limits, and that no listed name is also a generated one. It does little work until
// the state is first read, and then takes one byte of memory for each generated key.
Result<GenesisState> MakeGenesisState(std::string_view ledger_id, const OpeningState& opening);

}  // namespace tallyfold
