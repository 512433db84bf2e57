#include "protocol/members.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace tallyfold {

void SignChange(const ValidatorSet& present, const SigningKey& key, SignedChange& change) {
  change.previous = present.validators;
  const PublicKey signer = key.public_key();
  std::erase_if(change.signatures, [&](const auto& consent) { return consent.key == signer; });
  change.signatures.push_back({signer, key.Sign(ChangeMessage(present, change.record))});
}

std::string ClosingMessage(const Header& header, const MemberRecord& record) {
  std::string message = "tallyfold-close-1";
  PutHeader(message, header);
  PutMemberRecord(message, record);
  return message;
}

void PutHandover(std::string& out, const Handover& handover) {
  PutMemberRecord(out, handover.record);
  PutCertificate(out, handover.certificate);
  PutVotes(out, handover.closings);
}

Handover ReadHandover(Reader& reader) {
  return {ReadMemberRecord(reader), ReadCertificate(reader), ReadVotes(reader)};
}

std::string EncodeHandover(const Handover& handover) {
  std::string bytes;
  PutHandover(bytes, handover);
  return bytes;
}

Result<Handover> DecodeHandover(std::string_view bytes) {
  Reader reader(bytes);
  Handover handover = ReadHandover(reader);
  TF_TRY(reader.Finish("a handover"));
  return handover;
}

Status CheckClosings(const ValidatorSet& ending, const Handover& handover, std::size_t needed,
                     WorkerPool* workers) {
  const auto refuse = [&](std::string_view why) {
    return Error(Code::kCorrupt, "the handover to epoch {} {}", Number(handover.record.epoch), why);
  };
  if (handover.record.epoch != Next(ending.epoch)) {
    return refuse(fmt::format("does not follow epoch {}", Number(ending.epoch)));
  }
  if (handover.record.validators.empty()) return refuse("lists no validator");
  const std::vector<Vote>& closings = handover.closings;
  if (closings.size() < needed) {
    return refuse(fmt::format("has {} closings, and needs {}", closings.size(), needed));
  }
  const std::string message = ClosingMessage(handover.header(), handover.record);
  if (GenuineVotes(ending.validators, message, closings, workers).size() != closings.size()) {
    return refuse("has a forged or repeated closing");
  }
  return CheckCertificate(ending, handover.certificate, workers);
}

MemberChain::MemberChain(ValidatorSet founders)
    : links_{std::make_shared<const Link>(Link{.set = std::move(founders)})} {}

const ValidatorSet& MemberChain::Of(Epoch epoch) const {
  TF_CHECK(epoch <= this->epoch());
  return links_[Number(epoch)]->set;
}

const Handover& MemberChain::HandoverInto(Epoch epoch) const {
  TF_CHECK(epoch > Epoch{0} && epoch <= this->epoch());
  return links_[Number(epoch)]->handover;
}

bool MemberChain::ListsThroughout(const PublicKey& key, Epoch first) const {
  return std::ranges::all_of(std::span(links_).subspan(Number(first)),
                             [&](const auto& link) { return link->set.PlaceOf(key).has_value(); });
}

const ValidatorSet& MemberChain::At(Version version) const {
  const auto later = std::partition_point(links_.begin() + 1, links_.end(), [&](const auto& link) {
    return link->handover.version() < version;
  });
  return (*std::prev(later))->set;
}

const ValidatorSet* MemberChain::NamedBy(const Header& header) const {
  for (const auto& link : std::views::reverse(links_)) {
    if (link->set.hash == header.validators && link->set.ledger == header.ledger) return &link->set;
  }
  return nullptr;
}

bool MemberChain::Voids(const Header& header) const {
  const ValidatorSet* set = NamedBy(header);
  if (set == nullptr) return false;
  if (&At(header.version) != set) return true;
  if (set->epoch == epoch()) return false;
  const Header& last = HandoverInto(Next(set->epoch)).header();
  return header.version == last.version && header != last;
}

Status MemberChain::Add(const Handover& handover, WorkerPool* workers) {
  const Epoch opened = handover.record.epoch;
  if (opened == Epoch{0}) return Error(Code::kCorrupt, "only the genesis opens epoch 0");
  if (opened > Next(epoch())) {
    return Error(Code::kNotReady, "the handover to epoch {} came without the one to epoch {}",
                 Number(opened), Number(Next(epoch())));
  }
  const Handover* known = opened <= epoch() ? &HandoverInto(opened) : nullptr;
  if (known != nullptr && known->header() == handover.header() && known->record == handover.record)
    return {};

  const Link& ending = *links_[Number(opened) - 1];
  TF_TRY(CheckClosings(ending.set, handover, ending.set.quorum(), workers));
  if (known != nullptr) {
    return Error(Code::kMismatch, "epoch {} has two handovers, at versions {} and {}",
                 Number(opened), Number(known->version()), Number(handover.version()));
  }
  if (handover.version() <= floor()) {
    return Error(Code::kCorrupt, "the handover to epoch {} is at version {}, which is not after {}",
                 Number(opened), Number(handover.version()), Number(floor()));
  }
  links_.push_back(
      std::make_shared<const Link>(Link{SetOf(ending.set.ledger, handover.record), handover}));
  return {};
}

Status MemberChain::AddEncoded(std::span<const std::string> handovers, WorkerPool* workers) {
  for (const std::string& bytes : handovers) {
    TF_ASSIGN(const Handover handover, DecodeHandover(bytes));
    TF_TRY(Add(handover, workers));
  }
  return {};
}

std::vector<std::string> MemberChain::EncodedAfter(Epoch known) const {
  std::vector<std::string> encoded;
  for (; known < epoch(); known = Next(known))
    encoded.push_back(EncodeHandover(HandoverInto(Next(known))));
  return encoded;
}

Status MemberChain::Check(const Certificate& certificate, Trust trust, WorkerPool* workers) const {
  const Header& header = certificate.header;
  const auto refuse = [&](std::string_view why) {
    return Error(Code::kCorrupt, "the certificate of version {} {}", Number(header.version), why);
  };
  const ValidatorSet* set = NamedBy(header);
  if (set == nullptr)
    return refuse("belongs to another genesis, or to an epoch whose handover is missing");
  if (Voids(header)) return refuse("is of a history that a handover has ruled out");
  if (trust == Trust::kNewest && set->epoch < epoch() &&
      header != HandoverInto(Next(set->epoch)).header()) {
    return refuse(fmt::format("is by epoch {}, which has handed over", Number(set->epoch)));
  }
  return CheckCertificate(*set, certificate, workers);
}

Status MemberChain::Check(const Committed& committed, Trust trust, WorkerPool* workers) const {
  TF_ASSIGN(const Certificate certificate, CertificateOver(committed));
  return Check(certificate, trust, workers);
}

}  // namespace tallyfold
