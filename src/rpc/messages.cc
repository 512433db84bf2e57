#include "rpc/messages.h"

#include <algorithm>
#include <variant>

#include "base/check.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

template <typename Fixed>
Status ReadFixed(std::string_view what, std::string_view bytes, Fixed& out) {
  if (bytes.size() != out.bytes.size()) {
    return Error(Code::kCorrupt, "{} has {} bytes, not {}", what, bytes.size(), out.bytes.size());
  }
  std::ranges::copy(bytes, out.bytes.begin());
  return {};
}

void SetOperation(const OpenAccount& open, v1::Transaction& out) {
  v1::Open& message = *out.mutable_open();
  message.mutable_account()->assign(open.account);
  message.set_balance(open.balance);
}

void SetOperation(const Transfer& transfer, v1::Transaction& out) {
  v1::Transfer& message = *out.mutable_transfer();
  message.mutable_from()->assign(transfer.from);
  message.mutable_to()->assign(transfer.to);
  message.set_amount(transfer.amount);
}

void SetOperation(const WriteRecords& write, v1::Transaction& out) {
  v1::Write& message = *out.mutable_write();
  for (const WriteRecords::Put& put : write.puts) {
    v1::Write::Put& added = *message.add_puts();
    added.mutable_key()->assign(put.key);
    added.mutable_value()->assign(put.value);
  }
  for (const std::string_view key : write.deletes) message.add_deletes()->assign(key);
}

WriteRecords FromMessage(const v1::Write& message) {
  WriteRecords write;
  for (const v1::Write::Put& put : message.puts()) write.puts.push_back({put.key(), put.value()});
  write.deletes.assign(message.deletes().begin(), message.deletes().end());
  return write;
}

}  // namespace

void ToMessage(std::span<const Hash> hashes, HashList& out) {
  for (const Hash& hash : hashes) out.Add()->assign(hash.view());
}

Result<std::vector<Hash>> FromMessage(const HashList& hashes) {
  std::vector<Hash> path;
  for (const std::string& bytes : hashes) TF_TRY(ReadFixed("a hash", bytes, path.emplace_back()));
  return path;
}

void ToMessage(const Header& header, v1::Header& out) {
  out.mutable_ledger()->assign(header.ledger.view());
  out.mutable_validators()->assign(header.validators.view());
  out.set_version(Number(header.version));
  out.mutable_parent()->assign(header.parent.view());
  out.mutable_block()->assign(header.block.view());
  out.mutable_state_root()->assign(header.state_root.view());
  out.mutable_accumulator_root()->assign(header.accumulator_root.view());
  out.set_accumulator_size(header.accumulator_size);
}

Result<Header> FromMessage(const v1::Header& header) {
  Header out{.version = Version{header.version()}, .accumulator_size = header.accumulator_size()};
  TF_TRY(ReadFixed("the ledger's hash", header.ledger(), out.ledger));
  TF_TRY(ReadFixed("the validators' hash", header.validators(), out.validators));
  TF_TRY(ReadFixed("the parent's hash", header.parent(), out.parent));
  TF_TRY(ReadFixed("the block's hash", header.block(), out.block));
  TF_TRY(ReadFixed("the state root", header.state_root(), out.state_root));
  TF_TRY(ReadFixed("the accumulator root", header.accumulator_root(), out.accumulator_root));
  return out;
}

void ToMessage(const Certificate& certificate, v1::Certificate& out) {
  ToMessage(certificate.header, *out.mutable_header());
  out.set_term(Number(certificate.term));
  for (const Vote& vote : certificate.votes) {
    v1::Certificate::Vote& added = *out.add_votes();
    added.set_validator(Number(vote.validator));
    added.mutable_signature()->assign(vote.signature.view());
  }
}

Result<Certificate> FromMessage(const v1::Certificate& certificate) {
  Certificate out{.term = Term{certificate.term()}};
  TF_ASSIGN(out.header, FromMessage(certificate.header()));
  for (const v1::Certificate::Vote& vote : certificate.votes()) {
    const NodeId validator{vote.validator()};
    if (!out.votes.empty() && validator <= out.votes.back().validator) {
      return Error(Code::kCorrupt, "a certificate's votes repeat or are out of order");
    }
    out.votes.push_back({.validator = validator});
    TF_TRY(ReadFixed("a signature", vote.signature(), out.votes.back().signature));
  }
  return out;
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
  if (transaction.has_transfer()) {
    const v1::Transfer& transfer = transaction.transfer();
    out.operation = Transfer{transfer.from(), transfer.to(), transfer.amount()};
  } else if (transaction.has_open()) {
    out.operation = OpenAccount{transaction.open().account(), transaction.open().balance()};
  } else if (transaction.has_write()) {
    out.operation = FromMessage(transaction.write());
  } else {
    return Error(Code::kInvalid, "it needs one of open, transfer and write");
  }
  if (transaction.has_client() != transaction.has_sequence()) {
    return Error(Code::kInvalid, "client and sequence go together: give both or neither");
  }
  if (transaction.has_client()) out.sender = Sender{transaction.client(), transaction.sequence()};
  TF_TRY(CheckTransaction(out).status());
  return out;
}

v1::Outcome ToMessage(Outcome outcome) {
  return static_cast<v1::Outcome>(static_cast<int>(outcome) + v1::OUTCOME_OK);
}

Result<Outcome> FromMessage(v1::Outcome outcome) {
  if (outcome < v1::OUTCOME_OK || outcome > v1::OUTCOME_OUT_OF_ORDER) {
    return Error(Code::kCorrupt, "{} is not an outcome", static_cast<int>(outcome));
  }
  return static_cast<Outcome>(outcome - v1::OUTCOME_OK);
}

void ToMessage(const Receipt& receipt, v1::Receipt& out) {
  out.set_version(Number(receipt.version));
  out.set_index(receipt.index);
  out.set_outcome(ToMessage(receipt.outcome));
}

Status ToMessage(const TransactionRecords& records, v1::ExecutedTransaction& out) {
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(records.transaction));
  ToMessage(transaction, *out.mutable_transaction());
  TF_ASSIGN(const Outcome outcome, DecodeOutcome(records.outcome));
  out.set_outcome(ToMessage(outcome));
  TF_ASSIGN(const std::vector<Event> events, DecodeEvents(records.events));
  for (const Event& event : events) {
    v1::Event& added = *out.add_events();
    added.set_kind(static_cast<v1::Event::Kind>(event.kind));
    added.mutable_name()->assign(event.name);
    added.set_amount(event.amount);
  }
  TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(records.write_set));
  for (const Write& write : writes) {
    v1::StateWrite& added = *out.add_write_set();
    added.mutable_key()->assign(write.key);
    if (write.value) added.mutable_value()->assign(*write.value);
  }
  return {};
}

void ToMessage(const AccountEntry& entry, Version version, std::uint32_t index,
               v1::AccountEntry& out) {
  out.set_version(Number(version));
  out.set_index(index);
  out.set_kind(static_cast<v1::Event::Kind>(entry.kind));
  out.set_amount(entry.amount);
  if (entry.counterparty) out.mutable_counterparty()->assign(*entry.counterparty);
  out.set_balance(entry.balance);
}

Result<std::string> StateKeyOf(const v1::Key& key) {
  switch (key.name_case()) {
    case v1::Key::kAccount:
      TF_TRY(CheckName("account", key.account()));
      return AccountKey(key.account());
    case v1::Key::kRecord:
      TF_TRY(CheckName("key", key.record()));
      return RecordKey(key.record());
    case v1::Key::kClient:
      TF_TRY(CheckName("client", key.client()));
      return ClientKey(key.client());
    case v1::Key::NAME_NOT_SET:
      break;
  }
  return Error(Code::kInvalid, "a key needs one of account, record and client");
}

Status ToEntry(const v1::Key& key, const Value& stored, v1::Entry& out) {
  out.set_found(stored.has_value());
  if (!stored) return {};
  if (key.has_record()) {
    TF_ASSIGN(Value value, DecodeRecord(stored));
    out.set_value(*std::move(value));
    return {};
  }
  TF_ASSIGN(const std::optional<std::uint64_t> number, DecodeNumber(stored));
  key.has_account() ? out.set_balance(*number) : out.set_sequence(*number);
  return {};
}

}  // namespace tallyfold
