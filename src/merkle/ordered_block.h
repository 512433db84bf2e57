#pragma once

// An ordered block and its hash. Its transactions are opaque here.

#include <memory>
#include <string>

#include "base/coding.h"
#include "tallyfold/types.h"

namespace tallyfold {

// It is immutable, and is shared between the stages that work on it.
struct Block {
  Version version{};
  Hash parent;            // The previous block's hash. Zero for version 1.
  ByteList transactions;  // Canonical bytes.
  Hash hash;              // SHA-256 of the block's encoding.
};
using BlockPointer = std::shared_ptr<const Block>;

BlockPointer MakeBlock(Version version, const Hash& parent, ByteList transactions);

// The version as 8 bytes, the parent, and the transactions as a byte list.
void PutBlock(std::string& out, const Block& block);
// Never null. The block means nothing if the reader has failed.
BlockPointer ReadBlock(Reader& reader);

}  // namespace tallyfold
