#pragma once

// What the accumulator's leaves are. Version 0 has none. Every later version appends one leaf for
// its parent's header and then one for each of its transactions:
//
//   0x00 || EncodeHeader(parent)
//   0x01 || PutBytes(transaction) || PutBytes(outcome) || PutBytes(events) || PutBytes(write set)
//
// So the header of version V is the leaf whose index is that header's own accumulator_size.

#include <string>
#include <string_view>
#include <vector>

#include "base/worker_pool.h"
#include "tallyfold/block.h"
#include "tallyfold/types.h"

namespace tallyfold {

// SHA-256(EncodeHeader(header)).
Hash HeaderHash(const Header& header);

// What one transaction left in the four ledger lists.
struct TransactionRecords {
  std::string_view transaction;
  std::string_view outcome;
  std::string_view events;
  std::string_view write_set;
};

// The leaves' bytes, and their RFC 6962 leaf hashes.
std::string HeaderLeaf(const Header& header);
std::string TransactionLeaf(const TransactionRecords& records);
Hash HeaderLeafHash(const Header& header);
Hash TransactionLeafHash(const TransactionRecords& records);

// The hashes of all the leaves that the version after `parent` appends, across lanes and, with
// `workers`, across threads. The four lists have one size.
std::vector<Hash> VersionLeafHashes(const Header& parent, const ExecutedBlock& block,
                                    WorkerPool* workers = nullptr);
std::vector<Hash> VersionLeafHashes(const Header& parent, const BlockRecords& records,
                                    WorkerPool* workers = nullptr);

}  // namespace tallyfold
