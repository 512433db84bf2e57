#pragma once

// The complete search that the smaller models share.

#include <absl/container/flat_hash_set.h>

#include <array>
#include <bit>
#include <cstdint>
#include <optional>
#include <type_traits>
#include <vector>

namespace tallyfold::agreement_model {

// Hands out each world that it is given once, the newest first.
template <typename World>
class Frontier {
 public:
  static_assert(std::has_unique_object_representations_v<World>);

  void Add(const World& world) {
    if (seen_.insert(std::bit_cast<Key>(world)).second) open_.push_back(world);
  }

  std::optional<World> Next() {
    if (open_.empty()) return std::nullopt;
    const World world = open_.back();
    open_.pop_back();
    return world;
  }

  std::size_t states() const { return seen_.size(); }

 private:
  using Key = std::array<std::uint8_t, sizeof(World)>;

  absl::flat_hash_set<Key> seen_;
  std::vector<World> open_;
};

}  // namespace tallyfold::agreement_model
