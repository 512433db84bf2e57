#include "sealed/file/index_list.h"

#include "base/check.h"

namespace tallyfold::sealed {

Result<IndexList> IndexList::Decode(std::string_view bytes, std::size_t label_bytes) {
  IndexList list;
  const std::size_t most_items = bytes.size() / (label_bytes + 2);
  list.labels.Reserve(most_items, most_items * label_bytes);
  list.extents.reserve(most_items);
  Reader reader(bytes);
  while (!reader.done()) {
    const std::string_view label = reader.ReadRaw(label_bytes);
    if (!list.labels.empty() && label <= list.labels[list.labels.size() - 1]) reader.Fail();
    list.labels.Add(label);
    list.extents.push_back({.offset = reader.ReadVarint(), .length = reader.ReadVarint()});
  }
  TF_TRY(reader.Finish("an index list"));
  return list;
}

}  // namespace tallyfold::sealed
