#pragma once

#include <memory>
#include <string>

#include "base/coding.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// An ordered block. It is immutable, and is shared between the stages that work on it.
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

// Checks every transaction and the limits of a block, naming the first transaction that fails.
Status CheckBlock(const ByteList& transactions);

}  // namespace tallyfold
