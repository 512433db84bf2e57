#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sealed/file/byte_sink.h"

namespace tallyfold::sealed {

// Numbers keys from zero, in the order that they first come. Clients choose the keys, and could
// make them collide in a hash table, so one that finds no place near its own goes to an ordered
// map. One thread at a time may call it.
class KeyNumbers {
 public:
  std::size_t NumberOf(std::string_view key);

 private:
  struct Place {
    std::uint16_t tag = 0;
    std::uint16_t count = 0;  // Of the keys up to and with this one. Zero if the place is free.
  };

  std::string_view KeyOf(const Place& place) const;

  std::size_t count_ = 0;
  std::vector<Place> places_;
  ByteSink keys_;
  std::vector<std::size_t> ends_{0};  // In keys_, after each count of keys.
  std::map<std::string, std::size_t, std::less<>> crowded_;
};

}  // namespace tallyfold::sealed
