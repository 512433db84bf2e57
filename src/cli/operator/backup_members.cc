#include "cli/operator/backup_members.h"

#include "base/check.h"
#include "base/text.h"
#include "protocol/handover_store.h"
#include "rpc/cards/courier.h"

namespace tallyfold {

Status BackupMembers::SeekEpoch(Epoch epoch) const {
  const auto is_known = [&] { return book_->epoch() >= epoch; };
  if (!is_known()) SeekNews(*book_, is_known);
  if (is_known()) return {};
  return Error(Code::kUnavailable,
               "nothing was backed up, since no member gave the handover to epoch {}",
               Number(epoch));
}

void BackupMembers::SeekEpochOf(const Header& header) const {
  const auto is_known = [&] { return book_->chain().NamedBy(header) != nullptr; };
  if (header.ledger == book_->ledger() && !is_known()) SeekNews(*book_, is_known);
}

Status BackupMembers::Check(const Committed& committed, std::string_view ledger_id) const {
  const MemberChain chain = book_->chain();
  const ValidatorSet* set = chain.NamedBy(committed.header);
  if (set == nullptr) {
    return Error(Code::kMismatch, "it belongs to another ledger than the genesis of {}",
                 Quote(ledger_id));
  }
  if (committed.header.version == Version{0} && set->epoch == Epoch{0}) return {};
  return chain.Check(committed, MemberChain::Trust::kRetiredToo);
}

Status BackupMembers::Learn(const Succession& succession) {
  if (!book_) {
    if (succession.founders != unverified_.founders ||
        succession.handovers.size() > unverified_.handovers.size()) {
      unverified_ = succession;
    }
    return {};
  }
  MemberChain chain = book_->chain();
  if (succession.founders != chain.founders().hash) {
    return Error(Code::kMismatch, "it belongs to another ledger than the genesis file's");
  }
  TF_TRY(chain.AddEncoded(succession.handovers));
  book_->Adopt(std::move(chain));
  return {};
}

void BackupMembers::LearnFrom(Disk& disk, const std::string& directory) {
  const Result<std::optional<Identity>> identity =
      book_ ? std::optional(Identity{book_->ledger(), known().founders})
            : ReadIdentity(directory, disk);
  if (!identity.ok() || !*identity) return;
  const Result<StoredHandovers> stored = ReadStoredHandovers(disk, directory, **identity);
  if (stored.ok()) std::ignore = Learn({(*identity)->validators, stored->encoded});
}

Succession BackupMembers::known() const {
  if (!book_) return unverified_;
  const MemberChain chain = book_->chain();
  return {chain.founders().hash, chain.EncodedAfter()};
}

Result<Succession> BackupMembers::SuccessionTo(const Header& header) const {
  Succession succession = known();
  if (LeadTo(succession.founders, succession.handovers, header)) return succession;
  return Error(Code::kNotReady,
               "the source has lost its handovers: start its node, which fetches them again");
}

Version BackupMembers::floor() const {
  const Succession succession = known();
  if (succession.handovers.empty()) return Version{0};
  const Result<Handover> newest = DecodeHandover(succession.handovers.back());
  return newest.ok() ? newest->version() : Version{0};
}

}  // namespace tallyfold
