#include "sealed/records/key_numbers.h"

#include "disk/files.h"

namespace tallyfold::sealed {
namespace {

// A piece of transfers has up to 900 keys with long names, and 4,000 with short ones.
constexpr std::size_t kPlaces = 8192;
constexpr std::size_t kMostProbes = 8;

}  // namespace

std::string_view KeyNumbers::KeyOf(const Place& place) const {
  const std::size_t begin = ends_[place.count - 1];
  return keys_.view().substr(begin, ends_[place.count] - begin);
}

std::size_t KeyNumbers::NumberOf(std::string_view key) {
  places_.resize(kPlaces);
  const std::uint64_t hash = Checksum(key);
  const auto tag = static_cast<std::uint16_t>(hash >> 48);
  for (std::size_t probe = 0; probe < kMostProbes; ++probe) {
    Place& place = places_[(hash + probe) % kPlaces];
    if (place.count == 0) {
      // From then on every new key goes to the map.
      if (count_ >= kPlaces) break;
      ends_.resize(++count_, keys_.size());
      keys_.Append(key);
      ends_.push_back(keys_.size());
      place = {tag, static_cast<std::uint16_t>(count_)};
      return count_ - 1;
    }
    if (place.tag == tag && KeyOf(place) == key) return place.count - 1;
  }
  const auto known = crowded_.find(key);
  return known != crowded_.end() ? known->second : crowded_.emplace(key, count_++).first->second;
}

}  // namespace tallyfold::sealed
