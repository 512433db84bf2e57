#pragma once

// SHA-256 of many independent messages, side by side in the fastest way that the
// processor has. Batches of 64 or more run at full speed, and a small one costs no more than
// hashing its messages one by one. Any thread may call these.

#include <cstdint>
#include <span>
#include <string_view>

#include "tallyfold/types.h"

namespace tallyfold {

// out[i] = SHA-256(messages[i]). The messages may differ in length.
void Sha256Many(std::span<const std::string_view> messages, std::span<Hash> out);

// The same for every item of a list.
void Sha256Many(const ByteList& messages, std::span<Hash> out);

// out[i] = SHA-256(tag || children[2 * i] || children[2 * i + 1]). `out` may start where
// `children` does, which hashes a level of a tree in place.
void Sha256Nodes(std::uint8_t tag, std::span<const Hash> children, std::span<Hash> out);

// out[i] = SHA-256(tag || left[i] || right[i]). `out` may be `left` or `right`.
void Sha256Nodes(std::uint8_t tag, std::span<const Hash> left, std::span<const Hash> right,
                 std::span<Hash> out);

// A node whose children and result lie anywhere.
struct NodeJob {
  const Hash* left = nullptr;
  const Hash* right = nullptr;
  Hash* out = nullptr;
};
// No job may read another's result. A job may overwrite its own children or an earlier job's.
void Sha256Nodes(std::uint8_t tag, std::span<const NodeJob> jobs);

}  // namespace tallyfold
