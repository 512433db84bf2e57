#include "protocol/certificate.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// About 0.4 ms of work, which is worth waking a thread for.
constexpr std::size_t kVotesPerTask = 8;

Status CheckVotesBy(const Identity& named, std::span<const PublicKey> keys,
                    const Certificate& certificate, std::size_t needed, WorkerPool* workers,
                    const KeyTables* tables) {
  const Header& header = certificate.header;
  if (header.ledger != named.ledger || header.validators != named.validators) {
    return Error(Code::kCorrupt, "the certificate of version {} belongs to another genesis",
                 Number(header.version));
  }
  if (certificate.votes.size() < needed) {
    return Error(Code::kCorrupt, "the certificate of version {} has {} votes, and needs {}",
                 Number(header.version), certificate.votes.size(), needed);
  }
  if (GenuineVotes(keys, VoteMessage(header, certificate.term), certificate.votes, workers, tables)
          .size() != certificate.votes.size()) {
    return Error(Code::kCorrupt, "the certificate of version {} has a forged or repeated vote",
                 Number(header.version));
  }
  return {};
}

}  // namespace

std::string VoteMessage(const Header& header, Term term) {
  std::string message = "tallyfold-vote-1";
  PutHeader(message, header);
  PutFixed64(message, Number(term));
  return message;
}

void PutHeader(std::string& out, const Header& header) { out += EncodeHeader(header); }

Header ReadHeader(Reader& reader) {
  const Result<Header> header = DecodeHeader(reader.ReadRaw(kHeaderBytes));
  if (header.ok()) return *header;
  reader.Fail();
  return {};
}

Signature ReadSignature(Reader& reader) {
  Signature signature;
  std::ranges::copy(reader.ReadRaw(signature.bytes.size()), signature.bytes.begin());
  return signature;
}

void PutVotes(std::string& out, std::span<const Vote> votes) {
  PutVarint(out, votes.size());
  for (const Vote& vote : votes) {
    PutVarint(out, Number(vote.validator));
    out += vote.signature.view();
  }
}

std::vector<Vote> ReadVotes(Reader& reader) {
  std::vector<Vote> votes(reader.ReadCount(1 + sizeof(Signature)));
  std::uint64_t lowest = 0;
  for (Vote& vote : votes) {
    const std::uint64_t number = reader.ReadVarint();
    if (number < lowest || number >= kMaxValidators) reader.Fail();
    lowest = number + 1;
    vote = {Genesis::Validator(number), ReadSignature(reader)};
  }
  return votes;
}

void PutCertificate(std::string& out, const Certificate& certificate) {
  PutHeader(out, certificate.header);
  PutFixed64(out, Number(certificate.term));
  PutVotes(out, certificate.votes);
}

Certificate ReadCertificate(Reader& reader) {
  return {ReadHeader(reader), Term{reader.ReadFixed64()}, ReadVotes(reader)};
}

std::string EncodeCertificate(const Certificate& certificate) {
  std::string bytes;
  PutCertificate(bytes, certificate);
  return bytes;
}

Result<Certificate> DecodeCertificate(std::string_view bytes) {
  Reader reader(bytes);
  Certificate certificate = ReadCertificate(reader);
  TF_TRY(reader.Finish("a certificate"));
  return certificate;
}

std::vector<Vote> GenuineVotes(const Genesis& genesis, const Certificate& certificate,
                               WorkerPool* workers, const KeyTables* tables) {
  return GenuineVotes(genesis.validators, VoteMessage(certificate.header, certificate.term),
                      certificate.votes, workers, tables);
}

std::vector<Vote> GenuineVotes(std::span<const PublicKey> keys, std::string_view message,
                               std::span<const Vote> votes, WorkerPool* workers,
                               const KeyTables* tables) {
  std::vector<char> signed_well(votes.size());
  const auto check = [&](std::size_t begin, std::size_t end) {
    for (std::size_t i = begin; i < end; ++i) {
      if (Number(votes[i].validator) >= keys.size()) continue;
      const PublicKey& key = keys[Number(votes[i].validator)];
      signed_well[i] = (tables != nullptr && tables->Confirms(key, message, votes[i].signature)) ||
                       IsSignedBy(key, message, votes[i].signature);
    }
  };
  if (workers != nullptr) {
    workers->ForRanges(votes.size(), kVotesPerTask, check);
  } else {
    check(0, votes.size());
  }

  std::vector<Vote> genuine;
  for (std::size_t i = 0; i < votes.size(); ++i) {
    const bool repeated = !genuine.empty() && votes[i].validator <= genuine.back().validator;
    if (signed_well[i] != 0 && !repeated) genuine.push_back(votes[i]);
  }
  return genuine;
}

Status CheckVotes(const Genesis& genesis, const Certificate& certificate, std::size_t needed,
                  WorkerPool* workers, const KeyTables* tables) {
  return CheckVotesBy({genesis.LedgerHash(), genesis.ValidatorsHash()}, genesis.validators,
                      certificate, needed, workers, tables);
}

Status CheckCertificate(const ValidatorSet& set, const Certificate& certificate,
                        WorkerPool* workers, const KeyTables* tables) {
  return CheckVotesBy({set.ledger, set.hash}, set.validators, certificate, set.quorum(), workers,
                      tables);
}

Status CheckCertificate(const Genesis& genesis, const Certificate& certificate, WorkerPool* workers,
                        const KeyTables* tables) {
  return CheckVotes(genesis, certificate, genesis.quorum(), workers, tables);
}

std::string EncodeConfirmation(const Certificate& certificate, std::span<const Hash> path) {
  std::string bytes = EncodeCertificate(certificate);
  PutVarint(bytes, path.size());
  for (const Hash& hash : path) PutHash(bytes, hash);
  return bytes;
}

Result<Confirmation> DecodeConfirmation(std::string_view bytes) {
  Reader reader(bytes);
  Confirmation confirmation{ReadCertificate(reader)};
  confirmation.path.resize(reader.ReadCount(sizeof(Hash)));
  for (Hash& hash : confirmation.path) hash = reader.ReadHash();
  TF_TRY(reader.Finish("a commit's certificate"));
  return confirmation;
}

Result<std::vector<Hash>> ExtendPath(const Header& earlier, std::span<const Hash> path,
                                     const Header& anchor, std::span<const Hash> anchor_path,
                                     const Header& certified) {
  if (anchor_path.empty()) return std::vector(path.begin(), path.end());
  return ExtendInclusion(earlier.accumulator_size, path,
                         {anchor.accumulator_size, HeaderLeafHash(anchor), anchor_path},
                         certified.accumulator_size);
}

Term TermOf(const Committed& committed) {
  Reader reader(committed.certificate);
  reader.ReadRaw(kHeaderBytes);
  const Term term{reader.ReadFixed64()};
  return reader.ok() ? term : Term{0};
}

Committed CommittedOf(const Certificate& certificate) {
  return {certificate.header, EncodeConfirmation(certificate)};
}

Result<Certificate> CertificateOver(const Committed& committed) {
  TF_ASSIGN(Confirmation confirmation, DecodeConfirmation(committed.certificate));
  const Header& certified = confirmation.certificate.header;
  if (certified != committed.header || !confirmation.path.empty()) {
    TF_TRY(VerifyInclusion({certified.accumulator_size, certified.accumulator_root},
                           committed.header.accumulator_size, HeaderLeafHash(committed.header),
                           confirmation.path));
  }
  return std::move(confirmation.certificate);
}

Status CheckCommitted(const Genesis& genesis, const Committed& committed, WorkerPool* workers) {
  TF_ASSIGN(const Certificate certificate, CertificateOver(committed));
  return CheckCertificate(genesis, certificate, workers);
}

}  // namespace tallyfold
