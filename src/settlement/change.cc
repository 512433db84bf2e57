#include "settlement/change.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "settlement/operations.h"

namespace tallyfold {
namespace {

template <typename Raw>
Raw ReadWhole(Reader& reader) {
  Raw raw;
  std::ranges::copy(reader.ReadRaw(raw.bytes.size()), raw.bytes.begin());
  return raw;
}

std::size_t ReadCountUpTo(Reader& reader, std::size_t item_bytes, std::size_t most) {
  const std::size_t count = reader.ReadCount(item_bytes);
  if (count <= most) return count;
  reader.Fail();
  return 0;
}

void PutKeys(std::string& out, std::span<const PublicKey> keys) {
  PutVarint(out, keys.size());
  for (const PublicKey& key : keys) out += key.view();
}

std::vector<PublicKey> ReadKeys(Reader& reader) {
  std::vector<PublicKey> keys(ReadCountUpTo(reader, sizeof(PublicKey), kMaxValidators));
  for (PublicKey& key : keys) key = ReadWhole<PublicKey>(reader);
  return keys;
}

Status CheckValidators(std::span<const PublicKey> validators) {
  if (validators.empty() || validators.size() > kMaxValidators) {
    return Error(Code::kInvalid, "the change lists {} validators, and needs 1 to {}",
                 validators.size(), kMaxValidators);
  }
  std::set<PublicKey> seen;
  for (const PublicKey& key : validators) {
    if (!seen.insert(key).second) {
      return Error(Code::kInvalid, "the change lists the validator {} twice", ToHex(key.view()));
    }
    if (!PublicKey::FromBytes(key.view()).ok()) {
      return Error(Code::kInvalid, "the validator {} is not an Ed25519 public key",
                   ToHex(key.view()));
    }
  }
  return {};
}

Status CheckNextRules(const Rules& present, const Rules& next) {
  if (next.number < present.number) {
    return Error(Code::kInvalid, "the change lowers the settlement rules from {} to {}",
                 present.number, next.number);
  }
  if (present.registrar && !next.registrar) {
    return Error(Code::kInvalid, "the change drops the registrar, which can only be replaced");
  }
  // Every release must give one answer, whichever rules it has.
  return CheckRules({std::min<std::uint64_t>(next.number, 1), next.registrar});
}

Status CheckQuorum(std::string_view which, const MemberRecord& list,
                   const std::set<PublicKey>& signers) {
  const auto count = static_cast<std::size_t>(std::ranges::count_if(
      list.validators, [&](const PublicKey& key) { return signers.contains(key); }));
  if (count >= list.quorum()) return {};
  return Error(Code::kInvalid, "{} of the {} {} validators have signed the change, and it needs {}",
               count, list.validators.size(), which, list.quorum());
}

}  // namespace

std::optional<std::size_t> MemberRecord::PlaceOf(const PublicKey& key) const {
  const auto found = std::ranges::find(validators, key);
  if (found == validators.end()) return std::nullopt;
  return found - validators.begin();
}

void PutMemberRecord(std::string& out, const MemberRecord& record) {
  PutVarint(out, Number(record.epoch));
  PutKeys(out, record.validators);
  out += EncodeRules({record.packed_numbers(), record.rules.registrar});
}

MemberRecord ReadMemberRecord(Reader& reader) {
  MemberRecord record{Epoch{reader.ReadVarint()}, ReadKeys(reader)};
  record.SetPackedNumbers(reader.ReadVarint());
  PrefixOwner registrar{.threshold = reader.ReadVarint()};
  ReadRawList(reader, registrar.keys);
  if (registrar.keys.size() > kMaxOwnerKeys) reader.Fail();
  if (registrar != PrefixOwner{}) record.rules.registrar = std::move(registrar);
  return record;
}

std::string EncodeMemberRecord(const MemberRecord& record) {
  std::string bytes;
  PutMemberRecord(bytes, record);
  return bytes;
}

Result<MemberRecord> DecodeMemberRecord(std::string_view bytes) {
  Reader reader(bytes);
  MemberRecord record = ReadMemberRecord(reader);
  TF_TRY(reader.Finish("a record of members"));
  return record;
}

Hash HashOfFounders(std::span<const PublicKey> validators) {
  Sha256Stream stream;
  for (const PublicKey& key : validators) stream.Add(key.view());
  return stream.Finish();
}

ValidatorSet FoundingSet(const Hash& ledger, std::vector<PublicKey> validators, Rules rules) {
  const Hash hash = HashOfFounders(validators);
  return {{Epoch{0}, std::move(validators), std::move(rules)}, ledger, hash};
}

ValidatorSet SetOf(const Hash& ledger, MemberRecord record) {
  const Hash hash = Sha256(EncodeMemberRecord(record));
  return {std::move(record), ledger, hash};
}

void PutChange(std::string& out, const SignedChange& change) {
  PutMemberRecord(out, change.record);
  PutKeys(out, change.previous);
  PutVarint(out, change.signatures.size());
  for (const auto& [key, signature] : change.signatures) {
    out.append(key.view()).append(signature.view());
  }
}

SignedChange ReadChange(Reader& reader) {
  SignedChange change{ReadMemberRecord(reader), ReadKeys(reader)};
  change.signatures.resize(
      ReadCountUpTo(reader, sizeof(SignedChange::Consent), kMaxChangeSignatures));
  for (auto& consent : change.signatures) {
    consent = {ReadWhole<PublicKey>(reader), ReadWhole<Signature>(reader)};
  }
  return change;
}

Status CheckChangeSize(const SignedChange& change) {
  if (std::max(change.record.validators.size(), change.previous.size()) > kMaxValidators ||
      change.signatures.size() > kMaxChangeSignatures) {
    return Error(Code::kInvalid, "a change has at most {} validators in a list, and {} signatures",
                 kMaxValidators, kMaxChangeSignatures);
  }
  const std::optional<PrefixOwner>& registrar = change.record.rules.registrar;
  return registrar ? CheckPrefixOwner(*registrar).During("the registrar") : Status();
}

std::string EncodeChange(const SignedChange& change) {
  std::string bytes;
  PutByte(bytes, ChangeMembers::kKind);
  PutChange(bytes, change);
  return bytes;
}

Result<SignedChange> DecodeChange(std::string_view transaction) {
  Reader reader(transaction);
  if (reader.ReadByte() != ChangeMembers::kKind) reader.Fail();
  SignedChange change = ReadChange(reader);
  TF_TRY(reader.Finish("a change of members"));
  return change;
}

bool IsChange(std::string_view transaction) {
  return Reader(transaction).ReadByte() == ChangeMembers::kKind;
}

bool IsLoneChange(const ByteList& transactions) {
  return transactions.size() == 1 && IsChange(transactions[0]);
}

std::string ChangeMessage(const ValidatorSet& present, const MemberRecord& next) {
  std::string message = "tallyfold-change-1";
  PutHash(message, present.ledger);
  PutHash(message, present.hash);
  PutMemberRecord(message, next);
  return message;
}

Status CheckProposal(const ValidatorSet& present, const MemberRecord& next) {
  if (next.epoch != Next(present.epoch)) {
    return Error(Code::kInvalid, "the change is for epoch {}, and the next epoch is {}",
                 Number(next.epoch), Number(Next(present.epoch)));
  }
  TF_TRY(CheckValidators(next.validators));
  if (next.protocol < present.protocol) {
    return Error(Code::kInvalid, "the change lowers the protocol from {} to {}", present.protocol,
                 next.protocol);
  }
  return CheckNextRules(present.rules, next.rules);
}

Status CheckChange(const ValidatorSet& present, const SignedChange& change) {
  const MemberRecord& next = change.record;
  TF_TRY(CheckProposal(present, next));
  if (change.previous != present.validators) {
    return Error(Code::kInvalid, "the change's \"previous\" is not the present list of validators");
  }
  const std::string message = ChangeMessage(present, next);
  std::set<PublicKey> signers;
  for (const auto& [key, signature] : change.signatures) {
    const auto refuse = [&](std::string_view why) {
      return Error(Code::kInvalid, "the change's signature by {} {}", ToHex(key.view()), why);
    };
    if (!present.PlaceOf(key) && !next.PlaceOf(key)) return refuse("is not a validator's");
    if (!signers.insert(key).second) return refuse("is there twice");
    if (!IsSignedBy(key, message, signature)) return refuse("is forged, or is for another change");
  }
  TF_TRY(CheckQuorum("present", present, signers));
  for (const PublicKey& key : next.validators) {
    if (present.PlaceOf(key) || signers.contains(key)) continue;
    return Error(Code::kInvalid, "the added validator {} has not signed the change",
                 ToHex(key.view()));
  }
  return CheckQuorum("new", next, signers);
}

std::optional<MemberRecord> ValidChangeIn(const ValidatorSet& present,
                                          const ByteList& transactions) {
  if (!IsLoneChange(transactions)) return std::nullopt;
  Result<SignedChange> change = DecodeChange(transactions[0]);
  if (!change.ok() || !CheckChange(present, *change).ok()) return std::nullopt;
  return std::move(change->record);
}

}  // namespace tallyfold
