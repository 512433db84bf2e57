#pragma once

// What a tree gives to those who read its buckets. None of it points into the tree.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "stores/paged/cache/evictor.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/tree/bodies.h"
#include "stores/paged/tree/bucket.h"

namespace tallyfold::paged {

class Tree;

// A copy of a bucket, or what is needed to read it.
struct BucketHandle {
  Tree* tree = nullptr;
  Place place;
  BucketRef bucket;
  // Its address is zero while the bucket is dirty. The rest is set only if the bucket is null.
  PageHandle page;
  std::string delta;
  Subtree root;       // What the page and the delta must give.
  Version version{};  // The tip when it was made.

  // It is loaded whole if it has at least this many entries, and otherwise holds the wanted spots.
  std::size_t whole_from_entries = 0;
  Spots wanted;
  // What the cache had of it, if that was thin. Only the cells with wanted spots are hashed again.
  BucketRef known;
  // Set if it is read for a change. It must last until the bucket is loaded.
  const CachePin* pin = nullptr;
};

// Where the entries of some keys are to be found, if they have any.
struct KeySources {
  static constexpr std::uint32_t kCopied = UINT32_MAX;
  // Among the entries from `begin` to `end` of the copies, or else in the bucket of a handle.
  struct Source {
    std::size_t begin = 0;
    std::size_t end = 0;
    std::uint32_t handle = kCopied;
  };

  void Reserve(std::size_t key_count) {
    constexpr std::size_t kUsualCopyBytes = 128;
    sources.reserve(key_count);
    copies.reserve(key_count * kUsualCopyBytes);
  }

  std::vector<Source> sources;
  std::vector<char> copies;
  std::vector<BucketHandle> handles;
};

// A bucket at a recent version: a later one, and the entries that have changed in between.
struct RecentBucket {
  BucketHandle later;
  std::string old_entries;  // As WithOldEntries takes them.
};

// Part of the tree as it was at an old version. Exactly one of the last three applies.
struct OldPiece {
  Place place;
  struct Tier {
    Subtree subtree;  // At the tip, until the reader has followed the chain.
    std::string chain;
  };
  std::optional<Tier> tier;
  std::optional<BucketHandle> bucket;  // It is still a bucket, whose entries may have changed.
  std::uint64_t split_position = 0;    // It has split, and this record holds its last body.
};

}  // namespace tallyfold::paged
