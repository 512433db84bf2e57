#pragma once

// The settlement rules, written plainly on top of the naive Model. It shares the byte encodings
// with the node, and none of its execution, hashing or storage.

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "settlement/block.h"
#include "settlement/state_keys.h"
#include "support/model.h"

namespace tallyfold::sim {

class LedgerModel {
 public:
  LedgerModel(const KeyValues& genesis, const Hash& ledger, const Hash& validators)
      : state_(genesis), history_(genesis, ledger, validators) {}

  const Header& Apply(const Block& block);
  const Model& history() const { return history_; }

  static std::string Number64(std::uint64_t number);

 private:
  // Of the transaction in hand.
  struct Effects {
    std::string events;
    std::vector<std::pair<std::string, Value>> writes;
    FailedStep step;
    std::optional<Outcome> first;
  };

  Outcome Run(const Transaction& transaction);
  Outcome Run(const OpenAccount& open);
  Outcome Run(const OpenAsset& open);
  Outcome Run(const Transfer& transfer);
  Outcome Run(const WriteRecords& write);
  Outcome Run(const ChangeMembers& members);
  Outcome Run(const Tick& tick);
  Outcome Run(const Cover& cover);
  Outcome Run(const StepGroup& group);
  Outcome Run(const PlaceHold& hold);
  Outcome Run(const PostHold& post) { return End(post, post.amount); }
  Outcome Run(const VoidHold& hold) { return End(hold, std::nullopt); }
  Outcome Run(const SetOwner& set);
  Outcome Run(const Payment& payment);
  Outcome Run(const ForgetPayment& forget);
  Outcome Run(const SetTerms& terms);
  Outcome Run(const CloseAccount& close);
  Outcome Run(const DeclareAsset& declare);
  Outcome Run(const Mint& mint);
  Outcome Run(const Burn& burn);
  Outcome CheckIssue(std::string_view asset, std::string_view account, std::uint64_t amount) const;
  Outcome CheckExpiry(std::uint64_t expires) const;
  Outcome CheckPayment(std::string_view from, std::string_view to, std::uint64_t amount) const;
  Outcome End(const HoldName& hold, std::optional<std::uint64_t> posted);

  std::optional<PrefixOwner> OwnerOf(std::string_view name) const;
  bool LacksConsent(std::string_view name) const;
  std::uint64_t NumberAt(const std::string& key, std::size_t offset = 0) const;
  std::uint64_t RulesNumber() const;
  bool LacksIssuer(std::string_view asset) const;
  // For an account, an asset or a payment's id.
  bool LacksOwner(std::string_view name) const;
  bool IsOpen(std::string_view account) const;
  // Its asset lasts until the account is written.
  AccountValue Account(std::string_view account) const;
  bool IsBlocked(std::string_view account, Blocked direction) const;
  bool IsShort(std::string_view account, std::uint64_t amount) const;
  bool Overflows(std::string_view account, NetAmount amount) const;
  void Edit(std::string_view account, const std::function<void(Standing&)>& edit);
  void AddToSupply(std::string_view asset, NetAmount amount);
  void Move(Event::Kind kind, std::string_view account, std::uint64_t amount);
  void Set(const std::string& key, const Value& value);

  KeyValues state_;
  Model history_;
  const ByteList* block_ = nullptr;
  std::size_t index_ = 0;
  Version version_{};
  std::vector<std::vector<OwnerKey>> signers_;  // For each transaction of the block.
  std::string signatures_;                      // Of the last good cover, end to end.
  Effects effects_;
};

}  // namespace tallyfold::sim
