#pragma once

// Votes and certificates (A1). docs/reference/member-formats.md has the bytes. Any thread may call
// these.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/worker_pool.h"
#include "protocol/genesis.h"
#include "protocol/key_tables.h"
#include "protocol/signing.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// One stub's turn at ordering. Term 0 is before the first.
enum class Term : std::uint64_t {};
constexpr std::uint64_t Number(Term term) { return static_cast<std::uint64_t>(term); }
constexpr Term Next(Term term) { return Term{Number(term) + 1}; }

// What a validator signs: "tallyfold-vote-1", the header, and the term as 8 bytes big-endian.
std::string VoteMessage(const Header& header, Term term);

struct Vote {
  NodeId validator{};
  Signature signature;

  friend bool operator==(const Vote&, const Vote&) = default;
};

// Votes of one term for one header, in ascending order of validator. It certifies the header when
// they are a quorum.
struct Certificate {
  Header header;
  Term term{};
  std::vector<Vote> votes;

  friend bool operator==(const Certificate&, const Certificate&) = default;
};

void PutHeader(std::string& out, const Header& header);
Header ReadHeader(Reader& reader);
Signature ReadSignature(Reader& reader);

// A varint count, and for each vote the validator's number as a varint and its signature.
void PutVotes(std::string& out, std::span<const Vote> votes);
std::vector<Vote> ReadVotes(Reader& reader);

// The header, the term as 8 bytes, and the votes.
void PutCertificate(std::string& out, const Certificate& certificate);
Certificate ReadCertificate(Reader& reader);
std::string EncodeCertificate(const Certificate& certificate);
Result<Certificate> DecodeCertificate(std::string_view bytes);

// The votes whose signatures are good. With `workers`, they are checked in parallel, and with
// `tables` faster. Neither changes the answer.
std::vector<Vote> GenuineVotes(const Genesis& genesis, const Certificate& certificate,
                               WorkerPool* workers = nullptr, const KeyTables* tables = nullptr);
// The same for any message, which validators sign by their places in `keys`.
std::vector<Vote> GenuineVotes(std::span<const PublicKey> keys, std::string_view message,
                               std::span<const Vote> votes, WorkerPool* workers = nullptr,
                               const KeyTables* tables = nullptr);
// kCorrupt unless the header is of this ledger, and has `needed` votes or more that are all good.
Status CheckVotes(const Genesis& genesis, const Certificate& certificate, std::size_t needed,
                  WorkerPool* workers = nullptr, const KeyTables* tables = nullptr);
// The same, for a quorum.
Status CheckCertificate(const Genesis& genesis, const Certificate& certificate,
                        WorkerPool* workers = nullptr, const KeyTables* tables = nullptr);
// The same, for a header of that set's epoch.
Status CheckCertificate(const ValidatorSet& set, const Certificate& certificate,
                        WorkerPool* workers = nullptr, const KeyTables* tables = nullptr);

// Why a header may be committed: its own certificate, or a later version's with the header's
// inclusion proof in that version's accumulator. Its encoding is what an overall marker holds, as
// Committed::certificate, for every version but 0.
struct Confirmation {
  Certificate certificate;
  std::vector<Hash> path;  // Empty for a header's own certificate.
};

// The certificate, a varint count, and the path's hashes.
std::string EncodeConfirmation(const Certificate& certificate, std::span<const Hash> path = {});
Result<Confirmation> DecodeConfirmation(std::string_view bytes);

// Turns the path of `earlier` in the anchor's accumulator into its path in that of `certified`,
// which the anchor's own path leads to.
Result<std::vector<Hash>> ExtendPath(const Header& earlier, std::span<const Hash> path,
                                     const Header& anchor, std::span<const Hash> anchor_path,
                                     const Header& certified);

// That of its certificate, which is not checked. Version 0 has term 0.
Term TermOf(const Committed& committed);

// A certified header, ready to commit.
Committed CommittedOf(const Certificate& certificate);
// The certificate in a marker, if it leads to the marker's header. Its votes are not checked.
Result<Certificate> CertificateOver(const Committed& committed);
// Checks a marker's contents. Version 0 fails, since only the genesis itself vouches for it.
Status CheckCommitted(const Genesis& genesis, const Committed& committed,
                      WorkerPool* workers = nullptr);

}  // namespace tallyfold
