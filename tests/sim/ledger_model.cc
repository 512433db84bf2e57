#include "sim/ledger_model.h"

#include <map>
#include <set>

#include "protocol/signing.h"

namespace tallyfold::sim {
namespace {

std::string Join(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

bool Meets(const std::optional<PrefixOwner>& owner, const std::vector<OwnerKey>& keys) {
  if (!owner) return false;
  std::uint64_t count = 0;
  for (const OwnerKey& key : keys) count += std::ranges::count(owner->keys, key);
  return count >= owner->threshold;
}

}  // namespace

const Header& LedgerModel::Apply(const Block& block) {
  TestBlock applied{block.hash};
  applied.records.transactions = block.transactions;
  if (state_.contains("m/members")) applied.validators = ModelSha256(state_.at("m/members"));
  block_ = &block.transactions;
  version_ = block.version;
  signers_.assign(block_->size(), {});
  for (index_ = 0; index_ < block_->size(); ++index_) {
    effects_ = {};
    const Outcome outcome = Run(*DecodeTransaction((*block_)[index_]));
    AppendVerdict(applied.records.outcomes.buffer(), {outcome, effects_.step, effects_.first});
    applied.records.outcomes.EndItem();
    applied.records.events.Add(effects_.events);
    if (NeedsRules((*block_)[index_])) {
      std::map<std::string, Value> last;
      for (const auto& [key, value] : effects_.writes) last[key] = value;
      effects_.writes.assign(last.begin(), last.end());
      std::ranges::stable_partition(
          effects_.writes, [](const auto& write) { return write.first.starts_with("c/"); });
    }
    for (const auto& [key, value] : effects_.writes) {
      AppendWrite(applied.records.write_sets.buffer(), key, value);
    }
    applied.records.write_sets.EndItem();
  }
  return history_.Apply(applied);
}

std::string LedgerModel::Number64(std::uint64_t number) {
  std::string bytes;
  for (int shift = 56; shift >= 0; shift -= 8) bytes += static_cast<char>(number >> shift);
  return bytes;
}

Outcome LedgerModel::Run(const Transaction& transaction) {
  if (const std::optional<Sender>& sender = transaction.sender) {
    const std::string key = Join("c/", sender->client);
    const std::uint64_t last = NumberAt(key);
    if (sender->sequence <= last) return Outcome::kDuplicate;
    if (signers_[index_].empty() && LacksConsent(sender->client)) return Outcome::kUnsigned;
    if (sender->sequence > last + 1) return Outcome::kOutOfOrder;
    Set(key, Number64(sender->sequence));
  }
  if (NeedsRules(transaction) && !state_.contains("m/rules")) return Outcome::kInvalid;
  const auto is_of_rules_2 = [](const Transaction& one) {
    return EncodeTransaction({one.operation})[0] >= 13;
  };
  if (RulesNumber() < 2 &&
      (is_of_rules_2(transaction) || std::ranges::any_of(StepsOf(transaction), is_of_rules_2))) {
    return Outcome::kInvalid;
  }
  return std::visit([&](const auto& operation) { return Run(operation); }, transaction.operation);
}

Outcome LedgerModel::Run(const OpenAccount& open) {
  return Run(OpenAsset{open.account, "", open.balance});
}

Outcome LedgerModel::Run(const OpenAsset& open) {
  const bool is_declared = state_.contains(Join("s/", open.asset));
  if (LacksOwner(open.account) || ((open.balance > 0 || is_declared) && LacksIssuer(open.asset)))
    return Outcome::kUnauthorized;
  const std::string key = Join("a/", open.account);
  if (state_.contains(key)) return Outcome::kExists;
  if (NumberAt(Join("s/", open.asset)) + open.balance < open.balance) return Outcome::kOverflow;
  if (is_declared && open.balance > 0) AddToSupply(open.asset, open.balance);
  std::string standing("\xff\4\0\0\0\0", is_declared ? 6 : 0);
  if (is_declared && !signers_[index_].empty()) {
    standing[1] = 4 + 16;
    standing += ModelSha256(Join(signatures_, open.account)).view().substr(0, 16);
  }
  Set(key, Number64(open.balance) + standing + std::string(open.asset));
  AppendEvent(effects_.events, {Event::Kind::kOpened, open.account, open.balance});
  return Outcome::kOk;
}

Outcome LedgerModel::CheckPayment(std::string_view from, std::string_view to,
                                  std::uint64_t amount) const {
  if (LacksOwner(from)) return Outcome::kUnauthorized;
  if (from == to || amount == 0) return Outcome::kInvalid;
  if (!IsOpen(from) || !IsOpen(to)) return Outcome::kMissing;
  if (Account(from).asset != Account(to).asset ||
      Account(from).standing.is_declared != Account(to).standing.is_declared) {
    return Outcome::kWrongAsset;
  }
  return IsBlocked(from, Blocked::kDebits) || IsBlocked(to, Blocked::kCredits) ? Outcome::kBlocked
                                                                               : Outcome::kOk;
}

Outcome LedgerModel::Run(const Transfer& transfer) {
  const Outcome outcome = CheckPayment(transfer.from, transfer.to, transfer.amount);
  if (outcome != Outcome::kOk) return outcome;
  if (IsShort(transfer.from, transfer.amount)) return Outcome::kShort;
  if (Overflows(transfer.to, transfer.amount)) return Outcome::kOverflow;
  Move(Event::Kind::kDebited, transfer.from, transfer.amount);
  Move(Event::Kind::kCredited, transfer.to, transfer.amount);
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const WriteRecords& write) {
  std::set<std::string_view> keys(write.deletes.begin(), write.deletes.end());
  for (const WriteRecords::Put& put : write.puts) keys.insert(put.key);
  for (const std::string_view key : keys) {
    if (LacksConsent(key)) return Outcome::kUnauthorized;
  }
  if (keys.size() != write.puts.size() + write.deletes.size()) return Outcome::kInvalid;
  for (const WriteRecords::Put& put : write.puts) {
    Set(Join("r/", put.key), Join("\x01", put.value));
    AppendEvent(effects_.events, {Event::Kind::kPut, put.key});
  }
  for (const std::string_view key : write.deletes) {
    Set(Join("r/", key), std::nullopt);
    AppendEvent(effects_.events, {Event::Kind::kDeleted, key});
  }
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const Tick& tick) {
  Set("m/time", Number64(std::max(tick.time, NumberAt("m/time"))));
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const Cover& cover) {
  if (cover.count == 0 || cover.count >= block_->size() - index_) return Outcome::kInvalid;
  const std::optional<Sender> first = SenderOf((*block_)[index_ + 1]);
  std::string hashed;
  PutVarint(hashed, cover.count);
  PutVarint(hashed, cover.expires);
  PutRawList(hashed, cover.keys);
  for (std::size_t i = 0; i < cover.count; ++i) {
    const std::string_view bytes = (*block_)[index_ + 1 + i];
    const std::optional<Sender> sender = SenderOf(bytes);
    if (!sender || sender->client != first->client || sender->sequence != first->sequence + i) {
      return Outcome::kInvalid;
    }
    PutBytes(hashed, bytes);
  }
  const std::string message = Join("tallyfold-cover-1", history_.header(Version{0}).ledger.view())
                                  .append(ModelSha256(hashed).view());
  for (std::size_t i = 0; i < cover.keys.size(); ++i) {
    PublicKey key;
    Signature signature;
    std::ranges::copy(cover.keys[i], key.bytes.begin());
    std::ranges::copy(cover.signatures[i], signature.bytes.begin());
    if (!IsSignedBy(key, message, signature)) return Outcome::kUnauthorized;
  }
  if (!Meets(OwnerOf(first->client), cover.keys)) return Outcome::kUnauthorized;
  const std::uint64_t next = NumberAt(Join("c/", first->client)) + 1;
  if (first->sequence < next) return Outcome::kDuplicate;
  if (first->sequence > next) return Outcome::kOutOfOrder;
  if (NumberAt("m/time") >= cover.expires) return Outcome::kExpired;
  for (std::size_t i = 1; i <= cover.count; ++i) signers_[index_ + i] = cover.keys;
  signatures_.clear();
  for (const OwnerSignature& signature : cover.signatures) signatures_ += ViewOf(signature);
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const StepGroup& group) {
  const std::pair before{state_, effects_};
  for (std::size_t step = 0; step < group.steps.size(); ++step) {
    const Outcome outcome = Run(group.steps[step]);
    if (outcome == Outcome::kOk) continue;
    std::tie(state_, effects_) = before;
    effects_.step = step;
    return outcome;
  }
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const PlaceHold& hold) {
  const Outcome outcome = CheckPayment(hold.from, hold.to, hold.amount);
  if (outcome != Outcome::kOk) return outcome;
  if (state_.contains(HoldKey(hold))) return Outcome::kExists;
  if (CheckExpiry(hold.expires) != Outcome::kOk) return CheckExpiry(hold.expires);
  if (IsShort(hold.from, hold.amount)) return Outcome::kShort;
  if (Account(hold.from).standing.held + hold.amount < hold.amount) return Outcome::kOverflow;
  Move(Event::Kind::kDebited, hold.from, hold.amount);
  Set(HoldKey(hold),
      Number64(hold.amount) + Number64(hold.expires) + (RulesNumber() < 2 ? "" : "\1"));
  AppendEvent(effects_.events, {Event::Kind::kHeld, hold.id, hold.amount});
  if (RulesNumber() < 2) return Outcome::kOk;
  Edit(hold.from, [&](Standing& payer) { payer.held += hold.amount; });
  for (const std::string_view party : {hold.from, hold.to})
    Edit(party, [](Standing& one) { ++one.holds; });
  Move(Event::Kind::kCredited, hold.to, 0);
  return Outcome::kOk;
}

Outcome LedgerModel::End(const HoldName& hold, std::optional<std::uint64_t> posted) {
  const std::string key = HoldKey(hold);
  if (!state_.contains(key)) return Outcome::kMissing;
  const bool expired = NumberAt("m/time") >= NumberAt(key, 8);
  const bool counted = state_.at(key).size() > 16;
  const std::uint64_t held = NumberAt(key);
  const std::uint64_t paid = posted.value_or(0);
  if ((posted || !expired) && LacksOwner(hold.to)) return Outcome::kUnauthorized;
  if (posted && expired) return Outcome::kExpired;
  if (posted && (paid == 0 || paid > held)) return Outcome::kInvalid;
  if (posted && !IsOpen(hold.to)) return Outcome::kMissing;
  if (posted && (IsBlocked(hold.from, Blocked::kDebits) || IsBlocked(hold.to, Blocked::kCredits)))
    return Outcome::kBlocked;
  const std::uint64_t rest = held - paid;
  if (Overflows(hold.to, paid) || (!counted && Overflows(hold.from, rest)))
    return Outcome::kOverflow;
  Set(key, std::nullopt);
  AppendEvent(effects_.events, {Event::Kind::kReleased, hold.id, held});
  if (counted) {
    Edit(hold.from, [&](Standing& payer) { payer.held -= held; });
    for (const std::string_view party : {hold.from, hold.to})
      Edit(party, [](Standing& one) { --one.holds; });
  }
  if (rest > 0) Edit(hold.from, [](Standing& payer) { payer.is_closed = false; });
  if (paid > 0 || counted) Move(Event::Kind::kCredited, hold.to, paid);
  if (rest > 0 || counted) Move(Event::Kind::kCredited, hold.from, rest);
  return Outcome::kOk;
}

Outcome LedgerModel::CheckExpiry(std::uint64_t expires) const {
  constexpr std::uint64_t kTwentyYearsMs = 631'152'000'000;
  if (NumberAt("m/time") >= expires) return Outcome::kExpired;
  return RulesNumber() > 1 && expires > NumberAt("m/time") + kTwentyYearsMs ? Outcome::kInvalid
                                                                            : Outcome::kOk;
}

Outcome LedgerModel::Run(const Payment& payment) {
  if (LacksOwner(payment.id)) return Outcome::kUnauthorized;
  if (CheckExpiry(payment.keep_until) != Outcome::kOk) return CheckExpiry(payment.keep_until);
  const StepGroup group{"", payment.steps};
  const Hash content = ModelSha256(EncodeTransaction({group}).substr(2));
  const std::string key = Join("p/", payment.id);
  if (!state_.contains(key)) {
    const Outcome outcome = Run(group);
    Set(key, EncodePayment({payment.keep_until,
                            content,
                            version_,
                            index_,
                            NumberAt("m/time"),
                            {outcome, effects_.step}}));
    return outcome;
  }
  const PaymentValue kept = *DecodePayment(state_.at(key));
  if (kept.content != content) return Outcome::kIdConflict;
  if (payment.keep_until > kept.keep_until)
    Set(key, Number64(payment.keep_until) + state_.at(key).substr(8));
  effects_.first = kept.verdict.outcome;
  effects_.step = kept.verdict.step;
  return Outcome::kRepeated;
}

Outcome LedgerModel::Run(const ForgetPayment& forget) {
  const std::string key = Join("p/", forget.id);
  if (!state_.contains(key)) return Outcome::kMissing;
  if (NumberAt("m/time") < NumberAt(key)) return Outcome::kUnauthorized;
  Set(key, std::nullopt);
  AppendEvent(effects_.events, {Event::Kind::kForgotten, forget.id});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const SetTerms& terms) {
  if (!IsOpen(terms.account)) return Outcome::kMissing;
  const std::string asset(Account(terms.account).asset);
  if (!terms.asset.name.empty() && terms.asset.name != asset) return Outcome::kWrongAsset;
  const std::size_t slash = asset.find('/');
  const std::string_view client = SenderOf((*block_)[index_]).value_or(Sender{}).client;
  const bool is_named = !terms.asset.name.empty() || slash == 0 || slash == std::string::npos ||
                        client.starts_with(asset.substr(0, slash + 1));
  if (LacksIssuer(asset) || (OwnerOf("/") && !is_named)) return Outcome::kUnauthorized;
  Edit(terms.account, [&](Standing& standing) {
    standing.credit = terms.credit;
    standing.block = terms.block;
  });
  AppendEvent(effects_.events, {Event::Kind::kTermsSet, terms.account});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const CloseAccount& close) {
  if (LacksOwner(close.account)) return Outcome::kUnauthorized;
  if (!IsOpen(close.account)) return Outcome::kMissing;
  const AccountValue account = Account(close.account);
  if (account.balance > 0 || account.standing.drawn > 0 || account.standing.holds > 0)
    return Outcome::kNotEmpty;
  Edit(close.account, [](Standing& standing) {
    standing.is_closed = true;
    standing.credit = 0;
  });
  AppendEvent(effects_.events, {Event::Kind::kClosed, close.account});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const DeclareAsset& declare) {
  if (LacksOwner(declare.asset)) return Outcome::kUnauthorized;
  if (state_.contains(Join("s/", declare.asset))) return Outcome::kExists;
  Set(Join("s/", declare.asset), Number64(0) + static_cast<char>(declare.scale));
  AppendEvent(effects_.events, {Event::Kind::kDeclared, declare.asset});
  return Outcome::kOk;
}

Outcome LedgerModel::CheckIssue(std::string_view asset, std::string_view account,
                                std::uint64_t amount) const {
  if (LacksOwner(asset)) return Outcome::kUnauthorized;
  if (amount == 0) return Outcome::kInvalid;
  if (!state_.contains(Join("s/", asset)) || !IsOpen(account)) return Outcome::kMissing;
  return Account(account).asset == asset ? Outcome::kOk : Outcome::kWrongAsset;
}

Outcome LedgerModel::Run(const Mint& mint) {
  const Outcome outcome = CheckIssue(mint.asset, mint.to, mint.amount);
  if (outcome != Outcome::kOk) return outcome;
  if (!Account(mint.to).standing.is_declared) return Outcome::kWrongAsset;
  if (IsBlocked(mint.to, Blocked::kCredits)) return Outcome::kBlocked;
  if (Overflows(mint.to, mint.amount) ||
      NumberAt(Join("s/", mint.asset)) + mint.amount < mint.amount)
    return Outcome::kOverflow;
  AddToSupply(mint.asset, mint.amount);
  AppendEvent(effects_.events, {Event::Kind::kMinted, mint.asset, mint.amount});
  Move(Event::Kind::kCredited, mint.to, mint.amount);
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const Burn& burn) {
  if (LacksOwner(burn.from)) return Outcome::kUnauthorized;
  const Outcome outcome = CheckIssue(burn.asset, burn.from, burn.amount);
  if (outcome != Outcome::kOk) return outcome;
  if (IsBlocked(burn.from, Blocked::kDebits)) return Outcome::kBlocked;
  if (Account(burn.from).balance < burn.amount) return Outcome::kShort;
  if (Account(burn.from).standing.is_declared) {
    if (NumberAt(Join("s/", burn.asset)) < burn.amount) return Outcome::kShort;
    AddToSupply(burn.asset, -NetAmount{burn.amount});
  }
  Move(Event::Kind::kDebited, burn.from, burn.amount);
  AppendEvent(effects_.events, {Event::Kind::kBurned, burn.asset, burn.amount});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const ChangeMembers& members) {
  const auto& [record, previous, signatures] = *members.change;
  const Header& parent = history_.header(history_.tip());
  MemberRecord present{.validators = previous};
  std::string named;
  if (state_.contains("m/members")) {
    named = state_.at("m/members");
    present = *DecodeMemberRecord(named);
  } else {
    for (const PublicKey& key : previous) named += key.view();
    if (ModelSha256(named) != parent.validators) return Outcome::kInvalid;
    if (state_.contains("m/rules")) present.rules = *DecodeRules(state_.at("m/rules"));
  }
  const std::string bytes = EncodeMemberRecord(record);
  const std::string message =
      Join(Join("tallyfold-change-1", parent.ledger.view()), ModelSha256(named).view()) + bytes;
  const std::set before(previous.begin(), previous.end());
  const std::set after(record.validators.begin(), record.validators.end());
  std::set<PublicKey> signers;
  for (const auto& [key, signature] : signatures) {
    if ((before.contains(key) || after.contains(key)) && IsSignedBy(key, message, signature))
      signers.insert(key);
  }
  const auto has_quorum = [&](const std::set<PublicKey>& list) {
    return 3 * std::ranges::count_if(list, [&](auto& key) { return signers.contains(key); }) >
           2 * std::ssize(list);
  };
  const auto is_vouched_for = [&](auto& key) {
    return before.contains(key) || signers.contains(key);
  };
  if (block_->size() != 1 || Number(record.epoch) != Number(present.epoch) + 1 ||
      previous != present.validators || after.size() != record.validators.size() ||
      signers.size() != signatures.size() || !has_quorum(before) || !has_quorum(after) ||
      !std::ranges::all_of(after, is_vouched_for) || record.rules.number < present.rules.number ||
      (record.rules.registrar ? record.rules.number == 0 : present.rules.registrar.has_value())) {
    return Outcome::kInvalid;
  }
  Set("m/members", bytes);
  if (record.rules != present.rules) Set("m/rules", EncodeRules(record.rules));
  AppendEvent(effects_.events, {Event::Kind::kChanged, "members", Number(record.epoch)});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const SetOwner& set) {
  if (!Meets(OwnerOf(Join(set.prefix, "/")), signers_[index_]) &&
      !Meets(OwnerOf("/"), signers_[index_])) {
    return Outcome::kUnauthorized;
  }
  Set(Join("o/", set.prefix), EncodeOwner(set.owner));
  AppendEvent(effects_.events, {Event::Kind::kOwned, set.prefix});
  return Outcome::kOk;
}

std::optional<PrefixOwner> LedgerModel::OwnerOf(std::string_view name) const {
  const std::size_t slash = name.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  const auto found = state_.find(slash == 0 ? "m/rules" : Join("o/", name.substr(0, slash)));
  if (found == state_.end()) return std::nullopt;
  return slash == 0 ? DecodeRules(found->second)->registrar : *DecodeOwner(found->second);
}

bool LedgerModel::LacksConsent(std::string_view name) const {
  const bool needs_owner =
      RulesNumber() > 1 && OwnerOf("/") && name.find('/') != std::string_view::npos;
  return (needs_owner || OwnerOf(name)) && !Meets(OwnerOf(name), signers_[index_]);
}

bool LedgerModel::LacksOwner(std::string_view name) const {
  return LacksConsent(RulesNumber() > 1 && name.find('/') == std::string_view::npos ? "/" : name);
}

bool LedgerModel::LacksIssuer(std::string_view asset) const {
  return LacksConsent(OwnerOf(asset) ? asset : "/");
}

std::uint64_t LedgerModel::RulesNumber() const {
  return state_.contains("m/rules") ? state_.at("m/rules")[0] : 0;
}

std::uint64_t LedgerModel::NumberAt(const std::string& key, std::size_t offset) const {
  const auto found = state_.find(key);
  if (found == state_.end()) return 0;
  std::uint64_t number = 0;
  for (const char byte : found->second.substr(offset, 8))
    number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

bool LedgerModel::IsOpen(std::string_view account) const {
  return state_.contains(Join("a/", account)) && !Account(account).standing.is_closed;
}

AccountValue LedgerModel::Account(std::string_view account) const {
  return *DecodeAccount(state_.at(Join("a/", account)));
}

bool LedgerModel::IsBlocked(std::string_view account, Blocked direction) const {
  return (static_cast<int>(Account(account).standing.block) & static_cast<int>(direction)) != 0;
}

bool LedgerModel::IsShort(std::string_view account, std::uint64_t amount) const {
  const auto [balance, asset, standing] = Account(account);
  return amount > balance && NetAmount{amount - balance} + standing.drawn > standing.credit;
}

bool LedgerModel::Overflows(std::string_view account, NetAmount amount) const {
  const auto [balance, asset, standing] = Account(account);
  return amount + balance + standing.held - standing.drawn > UINT64_MAX;
}

void LedgerModel::Edit(std::string_view account, const std::function<void(Standing&)>& edit) {
  AccountValue value = Account(account);
  edit(value.standing);
  Set(Join("a/", account), EncodeAccount(value));
}

void LedgerModel::AddToSupply(std::string_view asset, NetAmount amount) {
  const std::string key = Join("s/", asset);
  Set(key, Number64(NumberAt(key) + amount) + state_.at(key).substr(8));
}

void LedgerModel::Move(Event::Kind kind, std::string_view account, std::uint64_t amount) {
  AccountValue value = Account(account);
  const bool is_credit = kind == Event::Kind::kCredited;
  std::uint64_t& falling = is_credit ? value.standing.drawn : value.balance;
  const std::uint64_t taken = std::min(falling, amount);
  falling -= taken;
  (is_credit ? value.balance : value.standing.drawn) += amount - taken;
  Set(Join("a/", account), EncodeAccount(value));
  AppendEvent(effects_.events, {kind, account, amount});
}

void LedgerModel::Set(const std::string& key, const Value& value) {
  if (value) {
    state_[key] = *value;
  } else {
    state_.erase(key);
  }
  effects_.writes.emplace_back(key, value);
}

}  // namespace tallyfold::sim
