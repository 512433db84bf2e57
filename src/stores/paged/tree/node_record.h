#pragma once

// What a checkpoint says of one node.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "merkle/sparse_tree.h"
#include "stores/paged/checkpoint/page_files.h"

namespace tallyfold::paged {

struct NodeRecord {
  std::uint64_t id = 0;
  std::uint64_t left_child = 0;  // Zero for a bucket.
  // A bucket's or a region's. That of any other inner node is worked out from its children.
  std::optional<Subtree> root;
  PageAddress page;                  // A bucket's.
  std::string_view delta;            // A bucket's.
  std::uint64_t split_position = 0;  // An inner node's.
  std::string_view chain;            // An inner node's.
};
void PutNodeRecord(std::string& out, const NodeRecord& record);
// Fails the reader unless the node and its children are among `node_count`.
NodeRecord ReadNodeRecord(Reader& reader, std::uint64_t node_count);

// A change to a bucket that keeps its page.
struct Amendment {
  std::uint64_t id = 0;
  Subtree root;
  std::string_view records;  // They replace those of the same marks in its delta.
};
void PutAmendment(std::string& out, const Amendment& amendment);
Amendment ReadAmendment(Reader& reader, std::uint64_t node_count);

}  // namespace tallyfold::paged
