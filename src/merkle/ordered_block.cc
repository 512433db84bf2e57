#include "merkle/ordered_block.h"

#include <utility>

#include "merkle/sha256.h"

namespace tallyfold {
namespace {

// Everything that comes before the transactions' own bytes.
void PutBlockHead(std::string& out, const Block& block) {
  PutFixed64(out, Number(block.version));
  PutHash(out, block.parent);
  PutLengths(out, block.transactions);
}

}  // namespace

BlockPointer MakeBlock(Version version, const Hash& parent, ByteList transactions) {
  Block block{.version = version, .parent = parent, .transactions = std::move(transactions)};
  std::string head;
  PutBlockHead(head, block);
  Sha256Stream stream;
  stream.Add(head);
  stream.Add(block.transactions.bytes());
  block.hash = stream.Finish();
  return std::make_shared<const Block>(std::move(block));
}

void PutBlock(std::string& out, const Block& block) {
  PutBlockHead(out, block);
  out.append(block.transactions.bytes());
}

BlockPointer ReadBlock(Reader& reader) {
  const Version version{reader.ReadFixed64()};
  const Hash parent = reader.ReadHash();
  return MakeBlock(version, parent, reader.ReadByteList());
}

}  // namespace tallyfold
