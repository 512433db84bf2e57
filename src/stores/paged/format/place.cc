#include "stores/paged/format/place.h"

#include "base/check.h"

namespace tallyfold::paged {

Result<std::vector<Place>> PlacesOf(const Place& whole, std::string_view outline) {
  std::vector<Place> places;
  places.reserve(outline.size());
  std::uint64_t next = whole.bits;
  for (const char byte : outline) {
    const auto depth = static_cast<std::uint8_t>(byte);
    if (depth < whole.depth || depth > kMaxBucketDepth) break;
    const Place place = Place::Of(next, depth);
    if (place.bits != next) break;
    places.push_back(place);
    if (place.last() == whole.last()) {
      if (places.size() == outline.size()) return places;
      break;
    }
    next = place.last() + 1;
  }
  return Error(Code::kCorrupt, "an outline of buckets does not cover its subtree");
}

}  // namespace tallyfold::paged
