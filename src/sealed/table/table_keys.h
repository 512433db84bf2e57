#pragma once

// Finds keys by their hashes, for an export: pages omit long keys. A key never changes, so any
// table that has it will do, whatever its versions.

#include <cstddef>
#include <functional>
#include <span>
#include <string_view>

#include "sealed/table/table.h"

namespace tallyfold::sealed {

// Gives each key that it finds, with the index of its hash. The hashes ascend. It passes over large
// pieces, and those that could hold only a few of the keys, which are cheaper to look up singly.
Status FindKeys(const Table& table, std::span<const Hash> key_hashes,
                const std::function<void(std::size_t, std::string_view)>& take);

}  // namespace tallyfold::sealed
