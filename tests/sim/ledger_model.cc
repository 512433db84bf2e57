#include "sim/ledger_model.h"

#include <map>
#include <set>

#include "protocol/signing.h"
#include "settlement/state_keys.h"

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
  signers_.assign(block_->size(), {});
  for (index_ = 0; index_ < block_->size(); ++index_) {
    effects_ = {};
    const Outcome outcome = Run(*DecodeTransaction((*block_)[index_]));
    AppendOutcome(applied.records.outcomes.buffer(), outcome, effects_.step);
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
    if (OwnerOf(sender->client) && signers_[index_].empty()) return Outcome::kUnsigned;
    if (sender->sequence > last + 1) return Outcome::kOutOfOrder;
    Set(key, Number64(sender->sequence));
  }
  if (NeedsRules(transaction) && !state_.contains("m/rules")) return Outcome::kInvalid;
  return std::visit([&](const auto& operation) { return Run(operation); }, transaction.operation);
}

Outcome LedgerModel::Run(const OpenAccount& open) {
  return Run(OpenAsset{open.account, "", open.balance});
}

Outcome LedgerModel::Run(const OpenAsset& open) {
  const std::string_view issuer = OwnerOf(open.asset) ? open.asset : "/";
  if (LacksConsent(open.account) || (open.balance > 0 && LacksConsent(issuer)))
    return Outcome::kUnauthorized;
  const std::string key = Join("a/", open.account);
  if (state_.contains(key)) return Outcome::kExists;
  Set(key, Join(Number64(open.balance), open.asset));
  AppendEvent(effects_.events, {Event::Kind::kOpened, open.account, open.balance});
  return Outcome::kOk;
}

Outcome LedgerModel::CheckPayment(std::string_view from, std::string_view to,
                                  std::uint64_t amount) const {
  if (LacksConsent(from)) return Outcome::kUnauthorized;
  if (from == to || amount == 0) return Outcome::kInvalid;
  const auto payer = state_.find(Join("a/", from));
  const auto payee = state_.find(Join("a/", to));
  if (payer == state_.end() || payee == state_.end()) return Outcome::kMissing;
  return payer->second.substr(8) == payee->second.substr(8) ? Outcome::kOk : Outcome::kWrongAsset;
}

Outcome LedgerModel::Run(const Transfer& transfer) {
  const Outcome outcome = CheckPayment(transfer.from, transfer.to, transfer.amount);
  if (outcome != Outcome::kOk) return outcome;
  if (Balance(transfer.from) < transfer.amount) return Outcome::kShort;
  if (Balance(transfer.to) + transfer.amount < transfer.amount) return Outcome::kOverflow;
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
  if (NumberAt("m/time") >= hold.expires) return Outcome::kExpired;
  if (Balance(hold.from) < hold.amount) return Outcome::kShort;
  Move(Event::Kind::kDebited, hold.from, hold.amount);
  Set(HoldKey(hold), Number64(hold.amount) + Number64(hold.expires));
  AppendEvent(effects_.events, {Event::Kind::kHeld, hold.id, hold.amount});
  return Outcome::kOk;
}

Outcome LedgerModel::End(const HoldName& hold, std::optional<std::uint64_t> posted) {
  const std::string key = HoldKey(hold);
  if (!state_.contains(key)) return Outcome::kMissing;
  const bool expired = NumberAt("m/time") >= NumberAt(key, 8);
  const std::uint64_t held = NumberAt(key);
  const std::uint64_t paid = posted.value_or(0);
  if ((posted || !expired) && LacksConsent(hold.to)) return Outcome::kUnauthorized;
  if (posted && expired) return Outcome::kExpired;
  if (posted && (paid == 0 || paid > held)) return Outcome::kInvalid;
  const std::uint64_t rest = held - paid;
  if (Balance(hold.to) + paid < paid || Balance(hold.from) + rest < rest) return Outcome::kOverflow;
  Set(key, std::nullopt);
  AppendEvent(effects_.events, {Event::Kind::kReleased, hold.id, held});
  if (paid > 0) Move(Event::Kind::kCredited, hold.to, paid);
  if (rest > 0) Move(Event::Kind::kCredited, hold.from, rest);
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
  return OwnerOf(name) && !Meets(OwnerOf(name), signers_[index_]);
}

std::uint64_t LedgerModel::NumberAt(const std::string& key, std::size_t offset) const {
  const auto found = state_.find(key);
  if (found == state_.end()) return 0;
  std::uint64_t number = 0;
  for (const char byte : found->second.substr(offset, 8))
    number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

std::uint64_t LedgerModel::Balance(std::string_view account) const {
  return NumberAt(Join("a/", account));
}

void LedgerModel::Move(Event::Kind kind, std::string_view account, std::uint64_t amount) {
  const std::string key = Join("a/", account);
  const std::uint64_t change = kind == Event::Kind::kCredited ? amount : -amount;
  Set(key, Number64(NumberAt(key) + change) + state_.at(key).substr(8));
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
