#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "node/config/hash_sorter.h"
#include "node/config/opening_holds.h"
#include "node/config/toml_file.h"
#include "settlement/orphan_holds.h"
#include "settlement/state_lines.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// The file of `export`'s lines, in any order, that a genesis names with its hash. It is read only
// by what needs the opening state. One reading both hashes and sorts it, so the state is that of
// the named hash even if the file changes meanwhile. Any thread may call it.
class OpeningFile {
 public:
  // From `file` and `file_sha256`. Nothing if the table has neither.
  static std::optional<OpeningFile> NamedIn(TomlTable& table, const Rules& rules);

  const Hash& hash() const { return hash_; }

  void SetIdentity(const Hash& identity) { ledger_.identity = identity; }
  // By default it is sorted in the temporary directory, and in little memory.
  void SortIn(Path directory, std::uint64_t memory_bytes);

  // The file's keys beside those of `rest`, which has no key that a line can name, and takes
  // prefixes of any length. A mistake in the file is an error of a read.
  GenesisState AddTo(GenesisState rest) const;
  // Finds any such mistake now. A ledger that was founded with an unsound hold keeps it, since it
  // is under the roots, so reads never check those.
  enum class Holds : std::uint8_t { kChecked, kTakenAsListed };
  Status Check(Holds holds) const;
  // The same, and gives the unsound holds.
  Result<HoldKeys> FindUnsoundHolds() const;

 private:
  // Without `on_unsound` it does not look at holds.
  Status CheckWith(const OpeningHolds::OnUnsound& on_unsound) const;
  Path ScratchDirectory() const;
  Result<std::shared_ptr<HashSorter>> Sort() const;
  Status ReadInto(HashSorter& sorter, WorkerPool& workers) const;
  std::size_t prefix_length() const;

  Path path_;
  Hash hash_;
  OpenedLedger ledger_;
  std::uint64_t bytes_ = 0;  // When the genesis was read.
  Path scratch_directory_;
  std::size_t threads_ = 2;
};

}  // namespace tallyfold
