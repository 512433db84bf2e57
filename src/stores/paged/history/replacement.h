#pragma once

// Writing one file in place of some of a base's. It counts only once it has been read back (H6).

#include <atomic>
#include <functional>
#include <memory>
#include <string_view>

#include "merkle/sparse_tree.h"
#include "stores/paged/history/base.h"

namespace tallyfold::paged {

// Gives the entries under a place to a visitor, in order, until that returns false.
using EntrySource = std::function<Status(const Place&, const SealedShard::Visitor&)>;

struct Replacement {
  // The file is of this place, or of its left end if that holds enough, but no deeper than
  // `deepest`.
  Place widest;
  std::size_t deepest = kDeepestBaseFile;
  Version version{};
  BaseFile::Age age;
  EntrySource source;
  // Is given the subtree of what the disk holds. Without it, that must be what the source gave.
  std::function<Result<bool>(const Place&, const Subtree&)> is_right;
};

// Durably writes the file and its index. One that reads back wrong is kIo, and no damage, since
// nothing depends on it yet.
Result<std::shared_ptr<const BaseFile>> WriteReplacement(const BaseFolder& folder,
                                                         const Replacement& wanted,
                                                         const std::atomic<bool>& interrupted);

inline Status PruningInterrupted() { return Error(Code::kCancelled, "pruning was interrupted"); }

// Visits the lists that `next` gives, until one is empty. Returns whether the visitor wants more.
Result<bool> VisitLists(const std::function<Result<EntryList>()>& next,
                        const SealedShard::Visitor& visit);

}  // namespace tallyfold::paged
