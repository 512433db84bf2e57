#pragma once

// Transactions and their canonical bytes, which are what is ordered, stored and hashed:
//
//   kind (1 open, 2 transfer, 3 write), plus 0x80 if a client and a sequence follow
//   open:      account, balance
//   transfer:  from, to, amount
//   write:     count, then each key and value; count, then each key to delete
//
// Numbers are varints and names are byte strings, as in base/coding.h.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "tallyfold/status.h"

namespace tallyfold {

// The limits count the bytes of names, keys and values.
inline constexpr std::size_t kMaxNameBytes = 4 << 10;
inline constexpr std::size_t kMaxValueBytes = 4 << 20;
inline constexpr std::size_t kMaxTransactionBytes = 16 << 20;
inline constexpr std::size_t kMaxBlockBytes = 64 << 20;
inline constexpr std::size_t kMaxBlockTransactions = 100'000;

struct OpenAccount {
  std::string_view account;
  std::uint64_t balance = 0;
};

struct Transfer {
  std::string_view from;
  std::string_view to;
  std::uint64_t amount = 0;
};

struct WriteRecords {
  struct Put {
    std::string_view key;
    std::string_view value;
  };
  std::vector<Put> puts;
  std::vector<std::string_view> deletes;
};

// What makes a retry safe. A client's first sequence is 1.
struct Sender {
  std::string_view client;
  std::uint64_t sequence = 0;
};

// A view of text that is held elsewhere.
struct Transaction {
  std::variant<OpenAccount, Transfer, WriteRecords> operation;
  std::optional<Sender> sender;
};

void AppendTransaction(std::string& out, const Transaction& transaction);
std::string EncodeTransaction(const Transaction& transaction);
// The result points into `bytes`. Checks the encoding, not the limits.
Result<Transaction> DecodeTransaction(std::string_view bytes);
// The same, reading only as far as the sender.
std::optional<Sender> SenderOf(std::string_view bytes);

// Checks the limits, and that names and keys are UTF-8. Returns the bytes that count towards a
// block's limit. Every transaction passes this before it is ordered.
Result<std::size_t> CheckTransaction(const Transaction& transaction);
Result<std::size_t> CheckTransaction(std::string_view bytes);
// `what` names the field in the error, such as "account".
Status CheckName(std::string_view what, std::string_view name);

// Stored as one byte.
enum class Outcome : std::uint8_t {
  kOk = 0,
  kExists = 1,
  kInvalid = 2,
  kMissing = 3,
  kShort = 4,
  kOverflow = 5,
  kDuplicate = 6,
  kOutOfOrder = 7,
};
// Whether a numbered transaction with this outcome used up its sequence number.
constexpr bool UsesSequence(Outcome outcome) {
  return outcome != Outcome::kDuplicate && outcome != Outcome::kOutOfOrder;
}
std::string_view OutcomeName(Outcome outcome);
Result<Outcome> DecodeOutcome(std::string_view bytes);

// A transaction's events are stored end to end: the kind, the name, and for the first three kinds
// the amount.
struct Event {
  enum class Kind : std::uint8_t { kOpened = 1, kDebited, kCredited, kPut, kDeleted };
  Kind kind = Kind::kOpened;
  std::string_view name;  // An account, or a record's key.
  std::uint64_t amount = 0;

  bool has_amount() const { return kind <= Kind::kCredited; }
};
std::string_view EventName(Event::Kind kind);
void AppendEvent(std::string& out, const Event& event);
// The result points into `bytes`.
Result<std::vector<Event>> DecodeEvents(std::string_view bytes);

}  // namespace tallyfold
