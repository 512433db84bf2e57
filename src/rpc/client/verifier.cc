#include "rpc/client/verifier.h"

#include "base/check.h"
#include "base/text.h"
#include "merkle/accumulator.h"
#include "merkle/ics23.h"
#include "merkle/sparse_tree.h"
#include "rpc/cards/courier.h"
#include "rpc/messages.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

Status CheckVersion(const Header& header, std::uint64_t version) {
  if (Number(header.version) == version) return {};
  return Error(Code::kCorrupt, "the proof is for version {}, not {}", Number(header.version),
               version);
}

Status CheckEntry(const Hash& state_root, const v1::Key& key, const v1::Entry& entry) {
  TF_ASSIGN(const std::string state_key, StateKeyOf(key));
  TF_ASSIGN(const Value stored, VerifyIcs23(state_root, state_key, entry.proof()));
  v1::Entry proved;
  TF_TRY(ToEntry(key, stored, proved));
  if (SameContent(entry, proved)) return {};
  return Error(Code::kCorrupt, "the answer for {} is not what its proof shows", Quote(state_key));
}

TransactionRecords SplitLeaf(Reader& reader) {
  reader.ReadByte();
  return {reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()};
}

// An abridged leaf proves nothing, so the state must show that this payment was made at this place.
Status CheckPaid(const TransactionRecords& records, const Header& header, std::uint64_t index,
                 std::string_view proof) {
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(records.transaction));
  TF_ASSIGN(const Verdict verdict, DecodeVerdict(records.outcome));
  if (const auto* payment = std::get_if<Payment>(&transaction.operation)) {
    TF_ASSIGN(const Value stored, VerifyIcs23(header.state_root, PaymentKey(payment->id), proof));
    TF_ASSIGN(const PaymentValue kept, DecodePayment(stored.value_or("")));
    if (kept.content == ContentOf(*payment) && kept.version == header.version &&
        kept.index == index && kept.verdict == verdict && kept.keep_until >= payment->keep_until) {
      return {};
    }
  }
  return Error(Code::kCorrupt, "the state does not show the payment of an abridged leaf");
}

}  // namespace

Result<TransactionRecords> ReadLeaf(std::string_view leaf) {
  if (leaf.starts_with(kAbridgedLeafKind)) {
    return Error(Code::kDenied,
                 "the node shows this caller only part of a transaction, which no proof covers");
  }
  Reader reader(leaf);
  const TransactionRecords records = SplitLeaf(reader);
  if (TransactionLeaf(records) != leaf) return Error(Code::kCorrupt, "a malformed leaf");
  return records;
}

TreeHead HeadOf(const Header& header) { return {header.accumulator_size, header.accumulator_root}; }

bool SameContent(const v1::Entry& a, const v1::Entry& b) {
  const auto same = [](const auto& x, const auto& y) {
    return x.SerializeAsString() == y.SerializeAsString();
  };
  return a.found() == b.found() && a.content_case() == b.content_case() &&
         a.balance() == b.balance() && a.value() == b.value() && a.sequence() == b.sequence() &&
         a.asset() == b.asset() && a.time() == b.time() && same(a.hold(), b.hold()) &&
         same(a.owner(), b.owner()) && same(a.rules(), b.rules()) &&
         same(a.standing(), b.standing()) && same(a.payment(), b.payment()) &&
         same(a.supply(), b.supply());
}

Verifier::Verifier(Genesis genesis, const std::shared_ptr<CardBook>& book)
    : genesis_(std::move(genesis)),
      book_(book->is_offline() ? nullptr : book),
      chain_(book->chain()) {}

Verifier::Verifier(Genesis genesis, MemberChain chain)
    : genesis_(std::move(genesis)), chain_(std::move(chain)) {}

Status Verifier::SeekEpochOf(const Header& header) {
  const auto is_known = [&] { return book_->chain().NamedBy(header) != nullptr; };
  if (header.ledger != book_->ledger() || header.validators == unknown_ || is_known()) return {};
  if (!SeekNews(*book_, is_known)) {
    return Error(Code::kUnavailable, "version {} has other validators, and no member says which",
                 Number(header.version));
  }
  if (!is_known()) unknown_ = header.validators;
  return {};
}

Status Verifier::CheckSignatures(const Certificate& certificate) {
  const Header& header = certificate.header;
  if (book_) {
    if (chain_.NamedBy(header) == nullptr) TF_TRY(SeekEpochOf(header));
    if (book_->epoch() != chain_.epoch()) {
      chain_ = book_->chain();
      certified_.reset();
    }
    if (header.version < chain_.floor() && chain_.NamedBy(header) != nullptr) {
      return Error(Code::kUnavailable,
                   "its certificate is from before the validators changed at version {}",
                   Number(chain_.floor()));
    }
  }
  const std::pair claim(header, certificate.term);
  if (claim == certified_) return {};
  using Trust = MemberChain::Trust;
  TF_TRY(chain_.Check(certificate, book_ ? Trust::kNewest : Trust::kRetiredToo));
  certified_ = claim;
  return {};
}

Result<Header> Verifier::Check(const v1::Confirmation& confirmation) {
  TF_ASSIGN(const Header header, FromMessage(confirmation.header()));
  if (!confirmation.has_certificate()) {
    TF_TRY(CheckVersion(header, 0));
    TF_ASSIGN(const Header expected, GenesisHeader());
    if (header != expected) return Error(Code::kCorrupt, "version 0 is not the genesis file's");
    return header;
  }
  TF_ASSIGN(const Certificate certificate, FromMessage(confirmation.certificate()));
  TF_TRY(CheckSignatures(certificate));
  if (header == certificate.header) return header;
  // Otherwise retired keys could speak for any version, by putting it in an accumulator of theirs.
  if (header.version >= certificate.header.version || chain_.NamedBy(header) == nullptr ||
      chain_.Voids(header)) {
    return Error(Code::kCorrupt, "version {} cannot be in the history of the certified version {}",
                 Number(header.version), Number(certificate.header.version));
  }
  TF_ASSIGN(const std::vector<Hash> path, FromMessage(confirmation.path()));
  TF_TRY(VerifyInclusion(HeadOf(certificate.header), header.accumulator_size,
                         HeaderLeafHash(header), path));
  return header;
}

Status Verifier::Check(const v1::GetBatchRequest& request, const v1::GetBatchReply& reply) {
  TF_ASSIGN(const Header header, Check(reply.confirmation()));
  TF_TRY(CheckVersion(header, reply.version()));
  if (request.has_version()) TF_TRY(CheckVersion(header, request.version()));
  // The reply that brought word of a handover may itself be a retired validator's.
  if (book_ && !request.has_version() && header.version < chain_.floor()) {
    return Error(Code::kUnavailable,
                 "a fresh read got version {}, from before the validators changed",
                 reply.version());
  }
  if (reply.entries_size() != request.keys_size()) {
    return Error(Code::kCorrupt, "{} keys got {} answers", request.keys_size(),
                 reply.entries_size());
  }
  for (int index = 0; index < request.keys_size(); ++index) {
    TF_TRY(CheckEntry(header.state_root, request.keys(index), reply.entries(index)));
  }
  return {};
}

Status Verifier::Check(const v1::GetTransactionRequest& request,
                       const v1::GetTransactionReply& reply) {
  TF_ASSIGN(const Header header, Check(reply.confirmation()));
  TF_TRY(CheckVersion(header, request.version()));
  TF_TRY(CheckVersion(header, reply.version()));
  TF_ASSIGN(const Header parent, FromMessage(reply.parent()));
  const std::uint64_t first_leaf = parent.accumulator_size + 1;
  if (HeaderHash(parent) != header.parent || reply.index() != request.index() ||
      reply.leaf_index() != first_leaf + request.index() ||
      reply.transaction_count() != header.accumulator_size - first_leaf) {
    return Error(Code::kCorrupt, "the proof is for another transaction");
  }
  TF_ASSIGN(const std::vector<Hash> path, FromMessage(reply.path()));
  TF_ASSIGN(const TransactionRecords records, ReadLeaf(reply.leaf()));
  TF_TRY(
      VerifyInclusion(HeadOf(header), reply.leaf_index(), AccumulatorLeafHash(reply.leaf()), path));
  v1::ExecutedTransaction proved;
  TF_TRY(ToMessage(records, proved));
  if (proved.SerializeAsString() != reply.executed().SerializeAsString()) {
    return Error(Code::kCorrupt, "the transaction is not what its proof shows");
  }
  return {};
}

Status Verifier::Check(const v1::FindVersionRequest& request, const v1::FindVersionReply& reply) {
  const Version found{reply.found().version()};
  TF_TRY(Check(TimeRequest(found, /*prove=*/true), reply.found()));
  bool is_last = Number(found) == reply.version();
  if (Number(found) < reply.version()) {
    TF_TRY(Check(TimeRequest(Next(found), /*prove=*/true), reply.next()));
    TF_ASSIGN(const Header header, FromMessage(reply.found().confirmation().header()));
    is_last = reply.next().entries(0).time() > request.time() &&
              reply.next().confirmation().header().parent() == HeaderHash(header).view();
  }
  if (is_last && reply.found().entries(0).time() <= request.time() &&
      (!request.has_version() || request.version() == reply.version())) {
    return {};
  }
  return Error(Code::kCorrupt, "version {} is not shown to be the last by that time",
               Number(found));
}

Result<Verifier::Leaves> Verifier::Check(const v1::GetLeavesRequest& request,
                                         const v1::GetLeavesReply& reply) {
  TF_ASSIGN(const Header header, Check(reply.confirmation()));
  TF_TRY(CheckVersion(header, request.version()));
  TF_ASSIGN(const Header parent, FromMessage(reply.parent()));
  if (HeaderHash(parent) != header.parent || reply.leaves().empty() != (request.count() == 0)) {
    return Error(Code::kCorrupt, "the proof is for other transactions");
  }
  const std::uint64_t first_leaf = parent.accumulator_size + 1;
  Leaves leaves{header.accumulator_size - first_leaf};
  if (request.count() == 0) return leaves;

  std::vector<Hash> hashes;
  auto payment_proof = reply.payment_proofs().begin();
  for (const std::string& leaf : reply.leaves()) {
    if (!leaf.starts_with(kAbridgedLeafKind) || payment_proof == reply.payment_proofs().end()) {
      TF_ASSIGN(leaves.records.emplace_back(), ReadLeaf(leaf));
      hashes.push_back(AccumulatorLeafHash(leaf));
      continue;
    }
    Reader reader(leaf);
    const TransactionRecords records = SplitLeaf(reader);
    TF_TRY(CheckPaid(records, header, request.first_index() + hashes.size(), *payment_proof++));
    leaves.records.push_back({records.transaction, records.outcome});
    leaves.has_abridged = true;
    hashes.push_back(reader.ReadHash());
  }
  TF_ASSIGN(std::vector<Hash> peaks, FromMessage(reply.frontier()));
  TF_ASSIGN(Frontier tree,
            Frontier::FromPeaks(first_leaf + request.first_index(), std::move(peaks)));
  tree.Append(hashes);
  TF_ASSIGN(const std::vector<Hash> path, FromMessage(reply.path()));
  TF_TRY(VerifyConsistency({tree.size(), tree.Root()}, HeadOf(header), path));
  return leaves;
}

Result<Header> Verifier::GenesisHeader() {
  if (genesis_header_) return *genesis_header_;
  const std::size_t length = genesis_.state.prefix_length;
  std::vector<Subtree> level;
  for (std::uint64_t index = 0; index < std::uint64_t{1} << length; ++index) {
    TF_ASSIGN(const EntryList entries, genesis_.state.read(Prefix::Nth(index, length)));
    level.push_back(RootOf(entries, length));
  }
  genesis_header_ = Header{.ledger = genesis_.LedgerHash(),
                           .validators = genesis_.ValidatorsHash(),
                           .state_root = JoinLevel(level).hash,
                           .accumulator_root = Frontier().Root()};
  return *genesis_header_;
}

}  // namespace tallyfold
