#pragma once

#include <memory>
#include <string>
#include <utility>

#include "rpc/cards/card_book.h"
#include "sync/backup/succession.h"

namespace tallyfold {

// The handovers that a backup command has found in backups, data directories and the network (M8).
class BackupMembers {
 public:
  // With no genesis there is no book, and then only checksums protect certificates and handovers.
  explicit BackupMembers(std::shared_ptr<CardBook> book = nullptr) : book_(std::move(book)) {}

  // These three need the book, and any thread may call them. The first two ask the members, unless
  // the epoch is known.
  Status SeekEpoch(Epoch epoch) const;
  void SeekEpochOf(const Header& header) const;
  Status Check(const Committed& committed, std::string_view ledger_id) const;

  Status Learn(const Succession& succession);
  // It passes over what is missing, damaged or another ledger's.
  void LearnFrom(Disk& disk, const std::string& directory);

  Succession known() const;
  // The same, but it fails unless that leads to the header.
  Result<Succession> SuccessionTo(const Header& header) const;
  // The version of the newest change, or 0.
  Version floor() const;

 private:
  std::shared_ptr<CardBook> book_;
  Succession unverified_;
};

}  // namespace tallyfold
