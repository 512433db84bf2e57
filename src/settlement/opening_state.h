#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "settlement/generated_names.h"
#include "settlement/rules.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// What a genesis puts in the state beside the ledger id.
struct OpeningState {
  std::map<std::string, std::uint64_t> accounts;
  std::map<std::string, std::string> records;
  std::map<std::string, std::uint64_t> clients;  // Each one's last sequence.
  Rules rules;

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

// Listed accounts, records and clients, in little more memory than their names and values.
class PackedList {
 public:
  struct Entry {
    Hash key_hash;
    std::string_view key;
    std::string_view value;
  };

  explicit PackedList(const OpeningState& lists);

  // Appends those under the prefix, in order of hash. Their views last as long as the list.
  void Find(const Prefix& prefix, std::vector<Entry>& found) const;

 private:
  std::string bytes_;                      // Keys and values, in order of hash.
  std::array<std::size_t, 257> starts_{};  // For each first byte of a hash, and the end.
};
using PackedLists = std::shared_ptr<const std::vector<PackedList>>;

// Bytes that depend only on the seed, and do not compress.
std::string GeneratedValue(std::uint64_t seed, std::size_t size_bytes);

// The length of the prefixes that the state is read by, if it lists this many more accounts.
std::size_t PrefixLengthOf(const OpeningState& opening, std::uint64_t more_accounts = 0);

// Checks the limits of what `lists` lists, and that `opening` generates none of those names.
Status CheckLists(const OpeningState& lists, const OpeningState& opening);

// Checks the whole of `opening`. It does little work until the state is read, and until all of it
// has been, takes up to three bytes of memory for each generated key. `more` must have been
// checked, and repeat no key.
Result<GenesisState> MakeGenesisState(std::string_view ledger_id, const OpeningState& opening,
                                      PackedLists more = nullptr);

}  // namespace tallyfold
