#pragma once

// A change of the validators or of the rules (M1). docs/reference/member-formats.md has the bytes.
// These depend only on their arguments, so any thread may call them.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "settlement/public_key.h"
#include "settlement/rules.h"

namespace tallyfold {

inline constexpr std::size_t kMaxValidators = 1024;
inline constexpr std::size_t kMaxChangeSignatures = 2 * kMaxValidators;
inline constexpr std::uint64_t kRulesNumbers = 1 << 16;

// Counts changes. The genesis begins epoch 0.
enum class Epoch : std::uint64_t {};
constexpr std::uint64_t Number(Epoch epoch) { return static_cast<std::uint64_t>(epoch); }
constexpr Epoch Next(Epoch epoch) { return Epoch{Number(epoch) + 1}; }

// More than two thirds.
constexpr std::size_t QuorumOf(std::size_t validators) { return validators * 2 / 3 + 1; }

// An epoch's validators and rules: what a change proposes, and what `m/members` then holds.
struct MemberRecord {
  Epoch epoch{};
  std::vector<PublicKey> validators;  // Votes and closings name them by their places here.
  Rules rules;                        // They may be later ones than this release has.
  // What the members speak to each other. It is 0 until a change names one.
  std::uint64_t protocol = 0;

  // The rules' number and the protocol as one number, which is how a record holds them. So clients
  // that know of no protocol still follow every handover.
  std::uint64_t packed_numbers() const { return rules.number + protocol * kRulesNumbers; }
  void SetPackedNumbers(std::uint64_t packed) {
    rules.number = packed % kRulesNumbers;
    protocol = packed / kRulesNumbers;
  }
  std::size_t quorum() const { return QuorumOf(validators.size()); }
  std::optional<std::size_t> PlaceOf(const PublicKey& key) const;

  friend bool operator==(const MemberRecord&, const MemberRecord&) = default;
};

void PutMemberRecord(std::string& out, const MemberRecord& record);
MemberRecord ReadMemberRecord(Reader& reader);
std::string EncodeMemberRecord(const MemberRecord& record);
Result<MemberRecord> DecodeMemberRecord(std::string_view bytes);

// A record, with the two fields by which the headers of its epoch name it.
struct ValidatorSet : MemberRecord {
  Hash ledger;
  Hash hash;  // A header's `validators`.

  friend bool operator==(const ValidatorSet&, const ValidatorSet&) = default;
};

// SHA-256 of the keys, end to end.
Hash HashOfFounders(std::span<const PublicKey> validators);
ValidatorSet FoundingSet(const Hash& ledger, std::vector<PublicKey> validators, Rules rules = {});
// That of any later epoch, whose hash is the record's.
ValidatorSet SetOf(const Hash& ledger, MemberRecord record);

struct SignedChange {
  struct Consent {
    PublicKey key;
    Signature signature;

    friend bool operator==(const Consent&, const Consent&) = default;
  };

  MemberRecord record;
  // The present list. Execution knows the founders only by their hash.
  std::vector<PublicKey> previous;
  std::vector<Consent> signatures;  // In any order.

  friend bool operator==(const SignedChange&, const SignedChange&) = default;
};

// What follows the kind in a transaction.
void PutChange(std::string& out, const SignedChange& change);
SignedChange ReadChange(Reader& reader);
// kInvalid if a list is longer than an encoding may have.
Status CheckChangeSize(const SignedChange& change);
// The canonical bytes of the whole transaction, ready to submit.
std::string EncodeChange(const SignedChange& change);
Result<SignedChange> DecodeChange(std::string_view transaction);
// These read only the first byte.
bool IsChange(std::string_view transaction);
bool IsLoneChange(const ByteList& transactions);

// What an operator signs, with its validator's key.
std::string ChangeMessage(const ValidatorSet& present, const MemberRecord& next);

// Each of these is kInvalid, with a reason for the operator, unless the change may follow
// `present`. The first leaves out the signatures.
Status CheckProposal(const ValidatorSet& present, const MemberRecord& next);
Status CheckChange(const ValidatorSet& present, const SignedChange& change);

// The next record, if this block is a valid change and nothing else. Execution goes by this.
std::optional<MemberRecord> ValidChangeIn(const ValidatorSet& present,
                                          const ByteList& transactions);

}  // namespace tallyfold
