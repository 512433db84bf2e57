#include "sim/ledger_model.h"

#include <set>

namespace tallyfold::sim {
namespace {

std::string Join(std::string_view prefix, std::string_view name) {
  return std::string(prefix).append(name);
}

}  // namespace

const Header& LedgerModel::Apply(const Block& block) {
  TestBlock applied{block.hash};
  applied.records.transactions = block.transactions;
  for (std::size_t i = 0; i < block.transactions.size(); ++i) {
    Effects effects;
    const Outcome outcome = Run(*DecodeTransaction(block.transactions[i]), effects);
    applied.records.outcomes.Add(std::string(1, static_cast<char>(outcome)));
    applied.records.events.Add(effects.events);
    applied.records.write_sets.Add(effects.write_set);
  }
  return history_.Apply(applied);
}

std::string LedgerModel::Number64(std::uint64_t number) {
  std::string bytes;
  for (int shift = 56; shift >= 0; shift -= 8) bytes += static_cast<char>(number >> shift);
  return bytes;
}

Outcome LedgerModel::Run(const Transaction& transaction, Effects& effects) {
  if (const std::optional<Sender>& sender = transaction.sender) {
    const std::string key = Join("c/", sender->client);
    const std::uint64_t last = NumberAt(key).value_or(0);
    if (sender->sequence <= last) return Outcome::kDuplicate;
    if (sender->sequence > last + 1) return Outcome::kOutOfOrder;
    Set(key, Number64(sender->sequence), effects);
  }
  return std::visit([&](const auto& operation) { return Run(operation, effects); },
                    transaction.operation);
}

Outcome LedgerModel::Run(const OpenAccount& open, Effects& effects) {
  const std::string key = Join("a/", open.account);
  if (state_.contains(key)) return Outcome::kExists;
  Set(key, Number64(open.balance), effects);
  AppendEvent(effects.events, {Event::Kind::kOpened, open.account, open.balance});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const Transfer& transfer, Effects& effects) {
  if (transfer.from == transfer.to || transfer.amount == 0) return Outcome::kInvalid;
  const std::optional<std::uint64_t> from = NumberAt(Join("a/", transfer.from));
  const std::optional<std::uint64_t> to = NumberAt(Join("a/", transfer.to));
  if (!from || !to) return Outcome::kMissing;
  if (*from < transfer.amount) return Outcome::kShort;
  if (*to + transfer.amount < *to) return Outcome::kOverflow;
  Set(Join("a/", transfer.from), Number64(*from - transfer.amount), effects);
  Set(Join("a/", transfer.to), Number64(*to + transfer.amount), effects);
  AppendEvent(effects.events, {Event::Kind::kDebited, transfer.from, transfer.amount});
  AppendEvent(effects.events, {Event::Kind::kCredited, transfer.to, transfer.amount});
  return Outcome::kOk;
}

Outcome LedgerModel::Run(const WriteRecords& write, Effects& effects) {
  std::set<std::string_view> keys(write.deletes.begin(), write.deletes.end());
  for (const WriteRecords::Put& put : write.puts) keys.insert(put.key);
  if (keys.size() != write.puts.size() + write.deletes.size()) return Outcome::kInvalid;
  for (const WriteRecords::Put& put : write.puts) {
    Set(Join("r/", put.key), Join("\x01", put.value), effects);
    AppendEvent(effects.events, {Event::Kind::kPut, put.key});
  }
  for (const std::string_view key : write.deletes) {
    Set(Join("r/", key), std::nullopt, effects);
    AppendEvent(effects.events, {Event::Kind::kDeleted, key});
  }
  return Outcome::kOk;
}

std::optional<std::uint64_t> LedgerModel::NumberAt(const std::string& key) const {
  const auto found = state_.find(key);
  if (found == state_.end()) return std::nullopt;
  std::uint64_t number = 0;
  for (const char byte : found->second) number = number << 8 | static_cast<std::uint8_t>(byte);
  return number;
}

void LedgerModel::Set(const std::string& key, const Value& value, Effects& effects) {
  if (value) {
    state_[key] = *value;
  } else {
    state_.erase(key);
  }
  AppendWrite(effects.write_set, key, value);
}

}  // namespace tallyfold::sim
