#pragma once

// Finds out from committed versions what became of a submission. These read the disk, and any
// thread may call them.

#include <cstddef>
#include <cstdint>
#include <optional>

#include "replica/replica.h"
#include "replica/wire.h"

namespace tallyfold::replica {

// For `count` transactions of one version, from `first_index`, each credited to this call.
Result<Acknowledgement> ReceiptsOf(Version version, const ByteList& outcomes,
                                   std::size_t first_index, std::size_t count);

// The same from the stores. Nothing if that version committed another block.
Result<std::optional<Acknowledgement>> ReadReceipts(const Engine& engine,
                                                    const wire::BlockId& block,
                                                    std::size_t first_index, std::size_t count);

bool HasDuplicates(const Acknowledgement& acknowledgement);
// Gives each duplicate the receipt of the transaction that used its number, as kUntraced, or else
// marks it as a conflict. It fails with kPruned if this node no longer holds that transaction.
Status RestoreOriginals(const Engine& engine, const ByteList& transactions,
                        Acknowledgement& acknowledgement);

// The first version above `after`, and up to `last`, that holds exactly these transactions.
Result<std::optional<Acknowledgement>> FindWholeBlock(const Engine& engine,
                                                      const ByteList& transactions, Version after,
                                                      Version last);

}  // namespace tallyfold::replica
