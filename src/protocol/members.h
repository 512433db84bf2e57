#pragma once

// How one epoch hands over to the next (M3), and the chain of handovers from the genesis (M8).
// settlement/change.h has the record and the change, and docs/reference/member-formats.md the
// bytes.

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/certificate.h"
#include "settlement/change.h"

namespace tallyfold {

// Adds the key's signature, or replaces the one that it gave before. It also sets `previous`.
void SignChange(const ValidatorSet& present, const SigningKey& key, SignedChange& change);

// What a validator signs to close its epoch: "tallyfold-close-1", the change's header, the record.
std::string ClosingMessage(const Header& header, const MemberRecord& record);

// Closings of one change. With one it is a validator's closing, and with a quorum a handover.
struct Handover {
  MemberRecord record;      // Of the epoch that it opens.
  Certificate certificate;  // Of the change's version, which is the last of the epoch that it ends.
  std::vector<Vote> closings;  // By place in the list of the epoch that it ends, ascending.

  const Header& header() const { return certificate.header; }
  Version version() const { return certificate.header.version; }

  friend bool operator==(const Handover&, const Handover&) = default;
};

// No encoding is longer.
inline constexpr std::size_t kMaxHandoverBytes = 168 << 10;

// The record, the certificate, and the closings as a certificate has its votes.
void PutHandover(std::string& out, const Handover& handover);
Handover ReadHandover(Reader& reader);
std::string EncodeHandover(const Handover& handover);
Result<Handover> DecodeHandover(std::string_view bytes);

// kCorrupt unless `ending` certified the header, the record is of the next epoch, and there are
// `needed` closings or more that are all good.
Status CheckClosings(const ValidatorSet& ending, const Handover& handover, std::size_t needed,
                     WorkerPool* workers = nullptr);

// Every epoch that is known, each proved by the one before. It is a value, and copies share their
// epochs, so references into one last while any copy does. Any thread may call its const methods.
class MemberChain {
 public:
  explicit MemberChain(ValidatorSet founders);

  // The newest, which is also the number of handovers.
  Epoch epoch() const { return Epoch{links_.size() - 1}; }
  const ValidatorSet& founders() const { return links_.front()->set; }
  const ValidatorSet& newest() const { return links_.back()->set; }
  // These two need a known epoch, and the second one after 0.
  const ValidatorSet& Of(Epoch epoch) const;
  const Handover& HandoverInto(Epoch epoch) const;
  // The version of the newest change, or 0.
  Version floor() const { return links_.back()->handover.version(); }

  // Whether every epoch from `first` on lists the key.
  bool ListsThroughout(const PublicKey& key, Epoch first) const;
  // Who certifies that version, as far as this chain knows.
  const ValidatorSet& At(Version version) const;
  // Whom the header names. It is null for another ledger's header, or a later epoch's.
  const ValidatorSet* NamedBy(const Header& header) const;
  // Whether a handover rules the header out, though it names a known epoch (M4).
  bool Voids(const Header& header) const;

  // Verifies the next handover and adds it. One that is already known changes nothing. One that
  // skips an epoch is kNotReady, a forged one kCorrupt, and a genuine rival of a known one
  // kMismatch.
  Status Add(const Handover& handover, WorkerPool* workers = nullptr);
  // The same for each encoding in turn. Those before a failure stay.
  Status AddEncoded(std::span<const std::string> handovers, WorkerPool* workers = nullptr);
  // What a chain that has reached `known` lacks, in order.
  std::vector<std::string> EncodedAfter(Epoch known = {}) const;

  // A retired quorum's keys may have been stolen since, so kNewest is for whatever another party
  // supplies. It accepts the newest epoch's certificates, and the headers of handovers.
  enum class Trust : std::uint8_t { kNewest, kRetiredToo };
  // kCorrupt unless the certificate is good, and is of a version that its epoch had (M4).
  Status Check(const Certificate& certificate, Trust trust, WorkerPool* workers = nullptr) const;
  // The same for a marker's contents, as CheckCommitted.
  Status Check(const Committed& committed, Trust trust, WorkerPool* workers = nullptr) const;

 private:
  struct Link {
    ValidatorSet set;
    Handover handover;  // Into it. Epoch 0 has an empty one.
  };

  std::vector<std::shared_ptr<const Link>> links_;  // By epoch.
};

}  // namespace tallyfold
