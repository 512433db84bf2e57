#pragma once

#include <cstddef>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>
#include <vector>

#include "sealed/file/sectors.h"

namespace tallyfold::sealed {

inline constexpr std::size_t kPiecesPerList = 256;

// One list of the index of pieces.h.
struct IndexList {
  ByteList labels;
  std::vector<Extent> extents;
  std::vector<Hash> hashes;  // Of what lies there. Empty unless a digest is expected.

  // kCorrupt unless the labels ascend.
  static Result<IndexList> Decode(std::string_view bytes, std::size_t label_bytes);
};

// Keeps the lists that were used last. A seek that finds its list here takes one read, as a log's
// record does. Any thread may call it.
class ListCache {
 public:
  using Key = std::pair<Identity, std::size_t>;  // A file, and the list's number in it.

  explicit ListCache(std::size_t memory_bytes);

  // Null if it is not here.
  std::shared_ptr<const IndexList> Find(const Key& key);
  void Add(const Key& key, std::shared_ptr<const IndexList> list);

 private:
  using Uses = std::list<std::pair<Key, std::shared_ptr<const IndexList>>>;

  const std::size_t most_lists_;
  std::mutex mutex_;  // Guards the rest.
  Uses uses_;         // The last one used comes first.
  std::map<Key, Uses::iterator> places_;
};

}  // namespace tallyfold::sealed
