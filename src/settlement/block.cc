#include "settlement/block.h"

#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "settlement/transaction.h"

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

Status CheckBlock(const ByteList& transactions) {
  if (transactions.size() > kMaxBlockTransactions) {
    return Error(Code::kInvalid, "the block has {} transactions, over the limit of 100,000",
                 transactions.size());
  }
  std::size_t total_bytes = 0;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    const Result<std::size_t> bytes = CheckTransaction(transactions[i]);
    if (!bytes.ok()) return bytes.status().During(fmt::format("transaction {}", i + 1));
    total_bytes += *bytes;
  }
  if (total_bytes > kMaxBlockBytes) {
    return Error(Code::kInvalid, "the block has {} bytes, over the limit of 64 MiB", total_bytes);
  }
  return {};
}

}  // namespace tallyfold
