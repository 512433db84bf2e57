#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tallyfold/types.h"

namespace tallyfold {

// A key and value with their path to the state root.
struct LeafProof {
  std::string key;
  std::string value;
  // One for each level, from the root's children down. An empty subtree is the zero hash.
  std::vector<Hash> siblings;

  friend bool operator==(const LeafProof&, const LeafProof&) = default;
};

// A key that is present has `leaf`. An absent one has its neighbours in hash order, and lacks
// one of them only at an edge of the tree.
struct StateProof {
  std::optional<LeafProof> leaf;
  std::optional<LeafProof> left;
  std::optional<LeafProof> right;

  friend bool operator==(const StateProof&, const StateProof&) = default;
};

// Every entry under one key-hash prefix at one version, with what proves that none is missing.
struct Chunk {
  Prefix prefix;
  EntryList entries;
  // The hashes beside the path from the root down towards the prefix. The path stops short
  // where the subtree that it is in holds one leaf or none.
  std::vector<Hash> siblings;
  // When the path stops at a single leaf that lies outside the prefix: its key and value hashes.
  struct OutsideLeaf {
    Hash key_hash;
    Hash value_hash;
    friend bool operator==(const OutsideLeaf&, const OutsideLeaf&) = default;
  };
  std::optional<OutsideLeaf> outside_leaf;

  friend bool operator==(const Chunk&, const Chunk&) = default;
};

}  // namespace tallyfold
