#pragma once

// The accounts, records and clients that a genesis file lists. There may be millions, and few
// commands need them, so all but the first few thousand are taken out of the file's text and parsed
// only when the state is first read.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "node/config/toml_file.h"
#include "settlement/opening_state.h"

namespace tallyfold {

// Adds what the tables `accounts`, `records` and `clients` under `table` list.
void ReadOpeningLists(TomlTable& table, OpeningState& opening);

// A reader that needs no opening state may skip the long lists, and then never holds one.
enum class ListReading : std::uint8_t { kWhole, kSkippingLong };

// Any thread may call it.
class LongLists {
 public:
  // Takes the lists of a genesis file, and gives the rest of its text. It must be the first call.
  Result<std::string> Read(const Path& path, ListReading reading);

  // As MakeGenesisState, with these lists added. A mistake in them is an error of the first read.
  Result<GenesisState> MakeState(std::string_view ledger_id, const OpeningState& opening) const;

  // Finds such a mistake now.
  Status Check(const OpeningState& opening) const;

  // The memory that the lists keep, and the least bound within which they can be read and built.
  std::uint64_t held_bytes() const;
  std::uint64_t least_memory_bytes() const;

 private:
  struct Contents;

  Result<PackedLists> Pack(const OpeningState& opening) const;

  Path path_;
  std::size_t entry_count_ = 0;
  std::size_t text_bytes_ = 0;
  std::shared_ptr<Contents> contents_;  // Null if no list is long.
};

}  // namespace tallyfold
