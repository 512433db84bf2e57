#pragma once

// A file that lists the numbers of a genesis's generated keys in the order of their hashes, which
// is the order that the state's files have them in. So a place in the list and a count can stand
// for a run of entries. It takes 4.4 bytes a key, and all nodes on a machine share it.
//
// The first page says what the genesis generates. Each later page is a slot, which holds the keys
// of an equal share of the hashes. Every page has a checksum, which each read checks. A slot that
// gets more keys than it can hold leaves the rest out, and their entries are stored as they are.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/worker_pool.h"
#include "settlement/generated_entries.h"
#include "tallyfold/disk.h"

namespace tallyfold::thin {

// Any thread may call it.
class KeyIndex {
 public:
  using Slot = std::vector<std::uint32_t>;
  static constexpr std::uint64_t kMostKeys = UINT32_MAX;
  static constexpr std::size_t kSlotKeys = 1021;

  // The file appears whole or not at all. Writing it takes up to three bytes of memory a key.
  static Status Write(Disk& disk, const std::string& path, const OpeningState& opening,
                      WorkerPool& workers);
  static Result<std::unique_ptr<KeyIndex>> Open(Disk& disk, const std::string& path);

  KeyIndex(std::unique_ptr<File> file, const OpeningState& opening, std::uint64_t slots,
           std::uint64_t id);

  // Two indexes have the same if they list the same entries in the same places.
  std::uint64_t id() const { return id_; }
  const std::string& path() const { return file_->path(); }
  const GeneratedEntries& entries() const { return entries_; }

  std::uint64_t SlotOf(const Hash& key_hash) const;
  Result<Slot> ReadSlot(std::uint64_t slot) const;

 private:
  const std::unique_ptr<File> file_;
  const GeneratedEntries entries_;
  const std::uint64_t slots_;
  const std::uint64_t id_;
};

}  // namespace tallyfold::thin
