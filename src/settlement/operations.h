#pragma once

// What a transaction can do. docs/reference/settlement.md has the rules.
//
// Each operation gives its kind in the canonical bytes and its name in a block file. All but a
// write, a change, a group and a payment also list their fields once, in order, for whatever reads
// or writes either form. Names are views of text that is held elsewhere.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <variant>
#include <vector>

#include "settlement/change.h"
#include "settlement/rules.h"

namespace tallyfold {

struct OpenAccount {
  static constexpr std::uint8_t kKind = 1;
  static constexpr std::string_view kName = "open";
  std::string_view account;
  std::uint64_t balance = 0;
};

struct Transfer {
  static constexpr std::uint8_t kKind = 2;
  static constexpr std::string_view kName = "transfer";
  std::string_view from;
  std::string_view to;
  std::uint64_t amount = 0;
};

struct WriteRecords {
  static constexpr std::uint8_t kKind = 3;
  static constexpr std::string_view kName = "write";
  struct Put {
    std::string_view key;
    std::string_view value;
  };
  std::vector<Put> puts;
  std::vector<std::string_view> deletes;
};

struct ChangeMembers {
  static constexpr std::uint8_t kKind = 4;
  static constexpr std::string_view kName = "change";
  std::shared_ptr<const SignedChange> change;  // Held apart, or every transfer would be as large.
};

struct Tick {
  static constexpr std::uint8_t kKind = 5;
  static constexpr std::string_view kName = "tick";
  std::uint64_t time = 0;
};

struct Cover {
  static constexpr std::uint8_t kKind = 6;
  static constexpr std::string_view kName = "cover";
  std::uint64_t count = 0;
  std::uint64_t expires = 0;
  std::vector<OwnerKey> keys;
  std::vector<OwnerSignature> signatures;
};

struct Transaction;
struct StepGroup {
  static constexpr std::uint8_t kKind = 7;
  static constexpr std::string_view kName = "group";
  std::string_view reference;
  std::vector<Transaction> steps;
};

struct OpenAsset {
  static constexpr std::uint8_t kKind = 8;
  static constexpr std::string_view kName = "open_asset";
  std::string_view account;
  std::string_view asset;
  std::uint64_t balance = 0;
};

struct HoldName {
  std::string_view id;
  std::string_view from;
  std::string_view to;
};

struct PlaceHold : HoldName {
  static constexpr std::uint8_t kKind = 9;
  static constexpr std::string_view kName = "hold";
  std::uint64_t amount = 0;
  std::uint64_t expires = 0;
};

struct PostHold : HoldName {
  static constexpr std::uint8_t kKind = 10;
  static constexpr std::string_view kName = "post";
  std::uint64_t amount = 0;
};

struct VoidHold : HoldName {
  static constexpr std::uint8_t kKind = 11;
  static constexpr std::string_view kName = "void";
};

struct SetOwner {
  static constexpr std::uint8_t kKind = 12;
  static constexpr std::string_view kName = "owner";
  std::string_view prefix;
  PrefixOwner owner;
};

// These need rules 2.

struct Payment {
  static constexpr std::uint8_t kKind = 13;
  static constexpr std::string_view kName = "payment";
  std::string_view id;
  std::uint64_t keep_until = 0;
  std::vector<Transaction> steps;
};

struct ForgetPayment {
  static constexpr std::uint8_t kKind = 14;
  static constexpr std::string_view kName = "forget";
  std::string_view id;
};

// What an issuer has blocked in an account. Each direction is one bit.
enum class Blocked : std::uint8_t { kNone, kDebits, kCredits, kBoth };
inline constexpr std::array<std::string_view, 4> kBlockedNames{"none", "debits", "credits", "both"};

// A field that may be left out, and is then empty.
struct OptionalName {
  std::string_view name;
};

struct SetTerms {
  static constexpr std::uint8_t kKind = 15;
  static constexpr std::string_view kName = "terms";
  std::string_view account;
  std::uint64_t credit = 0;
  Blocked block = Blocked::kNone;
  // A block's keys are read before it runs, so either this or the client must name the issuer.
  OptionalName asset;
};

struct CloseAccount {
  static constexpr std::uint8_t kKind = 16;
  static constexpr std::string_view kName = "close";
  std::string_view account;
};

struct DeclareAsset {
  static constexpr std::uint8_t kKind = 17;
  static constexpr std::string_view kName = "declare";
  std::string_view asset;
  std::uint64_t scale = 0;
};

struct Mint {
  static constexpr std::uint8_t kKind = 18;
  static constexpr std::string_view kName = "mint";
  std::string_view asset;
  std::string_view to;
  std::uint64_t amount = 0;
};

struct Burn {
  static constexpr std::uint8_t kKind = 19;
  static constexpr std::string_view kName = "burn";
  std::string_view asset;
  std::string_view from;
  std::uint64_t amount = 0;
};

// What makes a retry safe. A client's first sequence is 1.
struct Sender {
  std::string_view client;
  std::uint64_t sequence = 0;
};

struct Transaction {
  using Operation =
      std::variant<OpenAccount, Transfer, WriteRecords, ChangeMembers, Tick, Cover, StepGroup,
                   OpenAsset, PlaceHold, PostHold, VoidHold, SetOwner, Payment, ForgetPayment,
                   SetTerms, CloseAccount, DeclareAsset, Mint, Burn>;
  Operation operation;
  std::optional<Sender> sender;
};

template <typename T, typename... Kinds>
concept OneOf = (std::is_same_v<std::remove_cvref_t<T>, Kinds> || ...);

template <typename T>
concept StepKind = !OneOf<T, ChangeMembers, Tick, Cover, StepGroup, Payment>;

// Those of a group or a payment. Any other transaction is its own only step.
inline std::span<const Transaction> StepsOf(const Transaction& transaction) {
  if (const auto* group = std::get_if<StepGroup>(&transaction.operation)) return group->steps;
  if (const auto* payment = std::get_if<Payment>(&transaction.operation)) return payment->steps;
  return {&transaction, 1};
}

// Calls `field` with the name and the value of each field.
template <typename T>
void ForEachField(T& operation, const auto& field) {
  static_assert(!OneOf<T, WriteRecords, ChangeMembers, StepGroup, Payment>);
  if constexpr (OneOf<T, OpenAccount, OpenAsset>) {
    field("account", operation.account);
    if constexpr (OneOf<T, OpenAsset>) field("asset", operation.asset);
    field("balance", operation.balance);
  } else if constexpr (OneOf<T, Tick>) {
    field("time", operation.time);
  } else if constexpr (OneOf<T, Cover>) {
    field("count", operation.count);
    field("expires", operation.expires);
    field("keys", operation.keys);
    field("signatures", operation.signatures);
  } else if constexpr (OneOf<T, SetOwner>) {
    field("prefix", operation.prefix);
    field("threshold", operation.owner.threshold);
    field("keys", operation.owner.keys);
  } else if constexpr (OneOf<T, ForgetPayment>) {
    field("id", operation.id);
  } else if constexpr (OneOf<T, SetTerms>) {
    field("account", operation.account);
    field("credit", operation.credit);
    field("block", operation.block);
    field("asset", operation.asset);
  } else if constexpr (OneOf<T, CloseAccount>) {
    field("account", operation.account);
  } else if constexpr (OneOf<T, DeclareAsset>) {
    field("asset", operation.asset);
    field("scale", operation.scale);
  } else if constexpr (OneOf<T, Mint, Burn>) {
    field("asset", operation.asset);
    if constexpr (OneOf<T, Mint>) field("to", operation.to);
    if constexpr (OneOf<T, Burn>) field("from", operation.from);
    field("amount", operation.amount);
  } else {
    if constexpr (!OneOf<T, Transfer>) field("id", operation.id);
    field("from", operation.from);
    field("to", operation.to);
    if constexpr (!OneOf<T, VoidHold>) field("amount", operation.amount);
    if constexpr (OneOf<T, PlaceHold>) field("expires", operation.expires);
  }
}

// Calls `take` with the std::type_identity of each kind of operation, until it returns true.
template <std::size_t kIndex = 0>
bool FindKind(const auto& take) {
  if constexpr (kIndex == std::variant_size_v<Transaction::Operation>) {
    return false;
  } else {
    return take(std::type_identity<std::variant_alternative_t<kIndex, Transaction::Operation>>()) ||
           FindKind<kIndex + 1>(take);
  }
}

}  // namespace tallyfold
