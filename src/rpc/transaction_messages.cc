// The transactions' part of messages.h.

#include <variant>

#include "base/check.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

void SetRawList(const auto& list, HashList& out) {
  for (const auto& raw : list) out.Add()->assign(ViewOf(raw));
}

Status ReadRawList(std::string_view what, const HashList& items, auto& list) {
  for (const std::string& bytes : items) TF_TRY(AddRaw(what, bytes, list));
  return {};
}

template <typename Message>
Message& SetHoldName(const HoldName& name, Message& out) {
  out.mutable_id()->assign(name.id);
  out.mutable_from()->assign(name.from);
  out.mutable_to()->assign(name.to);
  return out;
}

HoldName HoldNameIn(const auto& message) { return {message.id(), message.from(), message.to()}; }

// Where `out` is generic, it is a transaction or a group's step.

void SetOperation(const OpenAccount& open, auto& out) {
  v1::Open& message = *out.mutable_open();
  message.mutable_account()->assign(open.account);
  message.set_balance(open.balance);
}

void SetOperation(const Transfer& transfer, auto& out) {
  v1::Transfer& message = *out.mutable_transfer();
  message.mutable_from()->assign(transfer.from);
  message.mutable_to()->assign(transfer.to);
  message.set_amount(transfer.amount);
}

void SetOperation(const WriteRecords& write, auto& out) {
  v1::Write& message = *out.mutable_write();
  for (const WriteRecords::Put& put : write.puts) {
    v1::Write::Put& added = *message.add_puts();
    added.mutable_key()->assign(put.key);
    added.mutable_value()->assign(put.value);
  }
  for (const std::string_view key : write.deletes) message.add_deletes()->assign(key);
}

void SetOperation(const OpenAsset& open, auto& out) {
  v1::OpenAsset& message = *out.mutable_open_asset();
  message.mutable_account()->assign(open.account);
  message.mutable_asset()->assign(open.asset);
  message.set_balance(open.balance);
}

void SetOperation(const PlaceHold& hold, auto& out) {
  v1::Hold& message = SetHoldName(hold, *out.mutable_hold());
  message.set_amount(hold.amount);
  message.set_expires(hold.expires);
}

void SetOperation(const PostHold& post, auto& out) {
  SetHoldName(post, *out.mutable_post()).set_amount(post.amount);
}

void SetOperation(const VoidHold& hold, auto& out) { SetHoldName(hold, *out.mutable_void_()); }

void SetOperation(const SetOwner& set, auto& out) {
  v1::SetOwner& message = *out.mutable_owner();
  message.mutable_prefix()->assign(set.prefix);
  message.set_threshold(set.owner.threshold);
  SetRawList(set.owner.keys, *message.mutable_keys());
}

void SetOperation(const ForgetPayment& forget, auto& out) {
  out.mutable_forget()->mutable_id()->assign(forget.id);
}

void SetOperation(const SetTerms& terms, auto& out) {
  v1::Terms& message = *out.mutable_terms();
  message.mutable_account()->assign(terms.account);
  message.set_credit(terms.credit);
  message.set_block(static_cast<v1::Block>(terms.block));
  message.mutable_asset()->assign(terms.asset.name);
}

void SetOperation(const CloseAccount& close, auto& out) {
  out.mutable_close()->mutable_account()->assign(close.account);
}

void SetOperation(const DeclareAsset& declare, auto& out) {
  out.mutable_declare()->mutable_asset()->assign(declare.asset);
  out.mutable_declare()->set_scale(declare.scale);
}

void SetOperation(const Mint& mint, auto& out) {
  v1::Mint& message = *out.mutable_mint();
  message.mutable_asset()->assign(mint.asset);
  message.mutable_to()->assign(mint.to);
  message.set_amount(mint.amount);
}

void SetOperation(const Burn& burn, auto& out) {
  v1::Burn& message = *out.mutable_burn();
  message.mutable_asset()->assign(burn.asset);
  message.mutable_from()->assign(burn.from);
  message.set_amount(burn.amount);
}

void SetOperation(const ChangeMembers& members, v1::Transaction& out) {
  ToMessage(*members.change, *out.mutable_change());
}

void SetOperation(const Tick& tick, v1::Transaction& out) {
  out.mutable_tick()->set_time(tick.time);
}

void SetOperation(const Cover& cover, v1::Transaction& out) {
  v1::Cover& message = *out.mutable_cover();
  message.set_count(cover.count);
  message.set_expires(cover.expires);
  SetRawList(cover.keys, *message.mutable_keys());
  SetRawList(cover.signatures, *message.mutable_signatures());
}

void SetSteps(std::span<const Transaction> steps, auto& message) {
  const auto add = [&]<typename Kind>(const Kind& operation) {
    TF_CHECK(StepKind<Kind>);
    if constexpr (StepKind<Kind>) SetOperation(operation, *message.add_steps());
  };
  for (const Transaction& step : steps) std::visit(add, step.operation);
}

void SetOperation(const StepGroup& group, v1::Transaction& out) {
  out.mutable_group()->mutable_reference()->assign(group.reference);
  SetSteps(group.steps, *out.mutable_group());
}

void SetOperation(const Payment& payment, v1::Transaction& out) {
  out.mutable_payment()->mutable_id()->assign(payment.id);
  out.mutable_payment()->set_keep_until(payment.keep_until);
  SetSteps(payment.steps, *out.mutable_payment());
}

Status ReadStep(const auto& message, Transaction::Operation& out) {
  if (message.has_transfer()) {
    const v1::Transfer& transfer = message.transfer();
    out = Transfer{transfer.from(), transfer.to(), transfer.amount()};
  } else if (message.has_open()) {
    out = OpenAccount{message.open().account(), message.open().balance()};
  } else if (message.has_write()) {
    WriteRecords& write = out.emplace<WriteRecords>();
    for (const auto& put : message.write().puts()) write.puts.push_back({put.key(), put.value()});
    write.deletes.assign(message.write().deletes().begin(), message.write().deletes().end());
  } else if (message.has_open_asset()) {
    const v1::OpenAsset& open = message.open_asset();
    out = OpenAsset{open.account(), open.asset(), open.balance()};
  } else if (message.has_hold()) {
    out = PlaceHold{HoldNameIn(message.hold()), message.hold().amount(), message.hold().expires()};
  } else if (message.has_post()) {
    out = PostHold{HoldNameIn(message.post()), message.post().amount()};
  } else if (message.has_void_()) {
    out = VoidHold{HoldNameIn(message.void_())};
  } else if (message.has_owner()) {
    out = SetOwner{message.owner().prefix(), {.threshold = message.owner().threshold()}};
    return ReadRawList("keys", message.owner().keys(), std::get<SetOwner>(out).owner.keys);
  } else if (message.has_forget()) {
    out = ForgetPayment{message.forget().id()};
  } else if (message.has_terms()) {
    const v1::Terms& terms = message.terms();
    if (!v1::Block_IsValid(terms.block())) {
      return Error(Code::kInvalid, "\"block\" must be none, debits, credits or both");
    }
    out = SetTerms{
        terms.account(), terms.credit(), static_cast<Blocked>(terms.block()), {terms.asset()}};
  } else if (message.has_close()) {
    out = CloseAccount{message.close().account()};
  } else if (message.has_declare()) {
    out = DeclareAsset{message.declare().asset(), message.declare().scale()};
  } else if (message.has_mint()) {
    out = Mint{message.mint().asset(), message.mint().to(), message.mint().amount()};
  } else if (message.has_burn()) {
    out = Burn{message.burn().asset(), message.burn().from(), message.burn().amount()};
  } else {
    return Error(Code::kInvalid, "it needs an operation, such as open, transfer or write");
  }
  return {};
}

Status ReadSteps(const auto& message, std::vector<Transaction>& steps) {
  TF_TRY(CheckStepCount(message.steps_size()));
  steps.resize(message.steps_size());
  for (int index = 0; index < message.steps_size(); ++index) {
    const Status read = ReadStep(message.steps(index), steps[index].operation);
    if (!read.ok()) return read.During(fmt::format("step {}", index));
  }
  return {};
}

// The message's fields are the canonical bytes' own, so the one decoder checks them.
Result<SignedChange> ReadChange(const v1::Change& message) {
  std::string bytes;
  const auto put_list = [&bytes](std::string_view what, const HashList& items, std::size_t size) {
    PutVarint(bytes, items.size());
    for (const std::string& item : items) {
      if (item.size() != size)
        return Error(Code::kInvalid, "each of \"{}\" must have {} bytes", what, size);
      bytes += item;
    }
    return Status();
  };
  PutByte(bytes, ChangeMembers::kKind);
  PutVarint(bytes, message.epoch());
  TF_TRY(put_list("validators", message.validators(), sizeof(PublicKey)));
  PutVarint(bytes, message.rules());
  PutVarint(bytes, message.registrar_threshold());
  TF_TRY(put_list("registrar_keys", message.registrar_keys(), sizeof(OwnerKey)));
  TF_TRY(put_list("previous", message.previous(), sizeof(PublicKey)));
  TF_TRY(put_list("consents", message.consents(), sizeof(SignedChange::Consent)));
  Result<SignedChange> change = DecodeChange(bytes);
  if (change.ok()) return change;
  return Error(Code::kInvalid, "one of the change's lists is too long");
}

Status ReadOperation(const v1::Transaction& message, Transaction::Operation& out) {
  if (message.has_change()) {
    TF_ASSIGN(SignedChange change, ReadChange(message.change()));
    out = ChangeMembers{std::make_shared<const SignedChange>(std::move(change))};
    return {};
  }
  if (message.has_tick()) {
    out = Tick{message.tick().time()};
    return {};
  }
  if (message.has_cover()) {
    Cover& cover = out.emplace<Cover>(Cover{message.cover().count(), message.cover().expires()});
    TF_TRY(ReadRawList("keys", message.cover().keys(), cover.keys));
    return ReadRawList("signatures", message.cover().signatures(), cover.signatures);
  }
  if (message.has_payment()) {
    const v1::Payment& payment = message.payment();
    return ReadSteps(payment,
                     out.emplace<Payment>(Payment{payment.id(), payment.keep_until()}).steps);
  }
  if (!message.has_group()) return ReadStep(message, out);
  return ReadSteps(message.group(),
                   out.emplace<StepGroup>(StepGroup{message.group().reference()}).steps);
}

}  // namespace

void ToMessage(const SignedChange& change, v1::Change& out) {
  const MemberRecord& record = change.record;
  out.set_epoch(Number(record.epoch));
  for (const PublicKey& key : record.validators) out.add_validators()->assign(key.view());
  out.set_rules(record.packed_numbers());
  if (const auto& registrar = record.rules.registrar) {
    out.set_registrar_threshold(registrar->threshold);
    SetRawList(registrar->keys, *out.mutable_registrar_keys());
  }
  for (const PublicKey& key : change.previous) out.add_previous()->assign(key.view());
  for (const auto& [key, signature] : change.signatures) {
    out.add_consents()->assign(key.view()).append(signature.view());
  }
}

void ToMessage(const Transaction& transaction, v1::Transaction& out) {
  std::visit([&](const auto& operation) { SetOperation(operation, out); }, transaction.operation);
  if (transaction.sender) {
    out.mutable_client()->assign(transaction.sender->client);
    out.set_sequence(transaction.sender->sequence);
  }
}

Result<Transaction> FromMessage(const v1::Transaction& transaction) {
  Transaction out;
  TF_TRY(ReadOperation(transaction, out.operation));
  if (transaction.has_client() != transaction.has_sequence()) {
    return Error(Code::kInvalid, "client and sequence go together: give both or neither");
  }
  if (transaction.has_client()) out.sender = Sender{transaction.client(), transaction.sequence()};
  TF_TRY(CheckTransaction(out).status());
  return out;
}

}  // namespace tallyfold
