#pragma once

// Transactions and their canonical bytes, which are what is ordered, stored and hashed:
//
//   the operation's kind, plus 0x80 if a client and a sequence follow
//   write:      count, then each key and value; count, then each key to delete
//   group:      reference; count, then each step's bytes
//   payment:    id; keep_until; count, then each step's bytes
//   change:     as PutChange writes it
//   any other:  its fields in order, with a list of keys or signatures as a count and raw bytes
//
// Numbers are varints and names are byte strings, as in base/coding.h.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "settlement/operations.h"
#include "tallyfold/status.h"

namespace tallyfold {

// The limits count the bytes of names, keys and values.
inline constexpr std::size_t kMaxNameBytes = 4 << 10;
inline constexpr std::size_t kMaxValueBytes = 4 << 20;
inline constexpr std::size_t kMaxTransactionBytes = 16 << 20;
inline constexpr std::size_t kMaxBlockBytes = 64 << 20;
inline constexpr std::size_t kMaxBlockTransactions = 100'000;
inline constexpr std::size_t kMaxGroupSteps = 256;
inline constexpr std::size_t kMaxReferenceBytes = 128;
inline constexpr std::uint64_t kMaxScale = 18;

void AppendTransaction(std::string& out, const Transaction& transaction);
std::string EncodeTransaction(const Transaction& transaction);
// What tells a repeat of a payment from a conflict: the SHA-256 of its count and steps.
Hash ContentOf(const Payment& payment);
// The result points into `bytes`. Checks the encoding, not the limits.
Result<Transaction> DecodeTransaction(std::string_view bytes);
// The same, reading only as far as the sender.
std::optional<Sender> SenderOf(std::string_view bytes);
// These read only the first byte.
bool IsTick(std::string_view bytes);
bool IsCover(std::string_view bytes);
// Whether a ledger without settlement rules refuses it.
bool NeedsRules(std::string_view bytes);
inline bool NeedsRules(const Transaction& transaction) {
  return transaction.operation.index() >= ChangeMembers::kKind;
}
// The lowest rules that have its operation, and each of its steps.
std::uint64_t RulesNeededBy(const Transaction& transaction);
std::uint64_t RulesNeededBy(std::string_view bytes);
// Itself, or by one of its steps.
bool SetsOwner(std::string_view bytes);

// Checks the limits, and that names and keys are UTF-8. Returns the bytes that count towards a
// block's limit. Every transaction passes this before it is ordered.
Result<std::size_t> CheckTransaction(const Transaction& transaction);
Result<std::size_t> CheckTransaction(std::string_view bytes);
// `what` names the field in the error, such as "account".
Status CheckName(std::string_view what, std::string_view name);
// A name with no slash.
Status CheckPrefix(std::string_view prefix);
Status CheckStepCount(std::size_t count);
Status CheckScale(std::uint64_t scale);

enum class Outcome : std::uint8_t {
  kOk = 0,
  kExists = 1,
  kInvalid = 2,
  kMissing = 3,
  kShort = 4,
  kOverflow = 5,
  kDuplicate = 6,
  kOutOfOrder = 7,
  kUnsigned = 8,
  kUnauthorized = 9,
  kWrongAsset = 10,
  kExpired = 11,
  kRepeated = 12,
  kIdConflict = 13,
  kBlocked = 14,
  kNotEmpty = 15,
};
// Whether a numbered transaction with this outcome used up its sequence number.
constexpr bool UsesSequence(Outcome outcome) {
  return outcome != Outcome::kDuplicate && outcome != Outcome::kOutOfOrder &&
         outcome != Outcome::kUnsigned;
}
std::string_view OutcomeName(Outcome outcome);
using FailedStep = std::optional<std::uint8_t>;

// How a transaction ended. It is stored as the outcome's byte, any `first` as another, and any step
// as a varint.
struct Verdict {
  Outcome outcome = Outcome::kOk;
  FailedStep step;
  // With kRepeated alone: how the payment ended when it ran. The step is then of that run.
  std::optional<Outcome> first;

  friend bool operator==(const Verdict&, const Verdict&) = default;
};
void AppendVerdict(std::string& out, const Verdict& verdict);
Result<Verdict> DecodeVerdict(std::string_view bytes);
Result<Outcome> DecodeOutcome(std::string_view bytes);

// A transaction's events are stored end to end: the kind, the name, and any amount.
struct Event {
  enum class Kind : std::uint8_t {
    kOpened = 1,
    kDebited,
    kCredited,
    kPut,
    kDeleted,
    kHeld,
    kReleased,
    kOwned,
    kChanged,  // Its name is "members", and its amount is the new epoch.
    kMinted,
    kBurned,
    kTermsSet,
    kClosed,
    kDeclared,
    kForgotten
  };
  Kind kind = Kind::kOpened;
  std::string_view name;  // An account, a record's key, an id, a prefix or an asset.
  std::uint64_t amount = 0;

  bool has_amount() const {
    return kind <= Kind::kCredited || kind == Kind::kHeld || kind == Kind::kReleased ||
           (kind >= Kind::kChanged && kind <= Kind::kBurned);
  }
};
std::string_view EventName(Event::Kind kind);
void AppendEvent(std::string& out, const Event& event);
// The result points into `bytes`.
Result<std::vector<Event>> DecodeEvents(std::string_view bytes);

}  // namespace tallyfold
