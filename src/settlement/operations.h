#pragma once

// What a transaction can do. docs/reference/settlement.md has the rules.
//
// Each operation gives its kind in the canonical bytes and its name in a block file. All but a
// write, a change and a group also list their fields once, in order, for whatever reads or writes
// either form. Names are views of text that is held elsewhere.

#include <cstdint>
#include <memory>
#include <optional>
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

// What makes a retry safe. A client's first sequence is 1.
struct Sender {
  std::string_view client;
  std::uint64_t sequence = 0;
};

struct Transaction {
  using Operation = std::variant<OpenAccount, Transfer, WriteRecords, ChangeMembers, Tick, Cover,
                                 StepGroup, OpenAsset, PlaceHold, PostHold, VoidHold, SetOwner>;
  Operation operation;
  std::optional<Sender> sender;
};

template <typename T, typename... Kinds>
concept OneOf = (std::is_same_v<std::remove_cvref_t<T>, Kinds> || ...);

template <typename T>
concept StepKind = !OneOf<T, ChangeMembers, Tick, Cover, StepGroup>;

// Calls `field` with the name and the value of each field.
template <typename T>
void ForEachField(T& operation, const auto& field) {
  static_assert(!OneOf<T, WriteRecords, ChangeMembers, StepGroup>);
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
