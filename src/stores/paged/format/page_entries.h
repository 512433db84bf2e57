#pragma once

#include <optional>
#include <string>
#include <vector>

#include "stores/paged/format/entry_batch.h"

namespace tallyfold::paged {

struct BucketBody {
  Place place;
  std::string_view bytes;
  std::string_view delta;  // What has changed since the bytes.
};

// The entries that a group of bodies and their deltas give. Each is decoded once, and no body is
// copied, so they must stay in place. For one thread.
class PageEntries {
 public:
  void Clear() { bodies_.clear(); }
  void Add(const BucketBody& body) { bodies_.push_back(body); }

  // Hashes the keys too. Returns the index of a body that does not decode, does not fit its delta,
  // or has keys out of order or out of place, if there is one.
  [[nodiscard]] std::optional<std::size_t> Decode();

  std::size_t entry_count() const { return paged_.entry_count(); }
  std::span<const EntryView> of(std::size_t index) { return paged_.run(index); }

 private:
  std::optional<std::size_t> MergeDeltas();

  std::vector<BucketBody> bodies_;
  EntryBatch paged_;
  std::string changed_bytes_;
  std::vector<std::size_t> changed_ends_;
  EntryBatch changed_;
};

}  // namespace tallyfold::paged
