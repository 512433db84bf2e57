#include "cli/client/read_output.h"

#include "base/check.h"
#include "base/text.h"
#include "cli/console.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

// The form that a block file has.
Json ToJson(const v1::Transaction& transaction) {
  Json json;
  if (transaction.has_open()) {
    const v1::Open& open = transaction.open();
    json["open"] = {{"account", open.account()}, {"balance", open.balance()}};
  } else if (transaction.has_transfer()) {
    const v1::Transfer& transfer = transaction.transfer();
    json["transfer"] = {
        {"from", transfer.from()}, {"to", transfer.to()}, {"amount", transfer.amount()}};
  } else {
    Json& write = json["write"] = {{"puts", Json::array()}, {"deletes", Json::array()}};
    for (const v1::Write::Put& put : transaction.write().puts()) {
      write["puts"].push_back({{"key", put.key()}, {"value", ToBase64(put.value())}});
    }
    for (const std::string& key : transaction.write().deletes()) write["deletes"].push_back(key);
  }
  if (transaction.has_client()) {
    json["client"] = transaction.client();
    json["sequence"] = transaction.sequence();
  }
  return json;
}

Json ToJson(std::uint64_t version, const v1::Entry& entry) {
  Json json = {{"version", version}, {"found", entry.found()}};
  if (entry.has_balance()) json["balance"] = entry.balance();
  if (entry.has_value()) json["value"] = ToBase64(entry.value());
  if (entry.has_sequence()) json["sequence"] = entry.sequence();
  return json;
}

std::string ToText(const v1::Entry& entry) {
  if (entry.has_balance()) return fmt::format("balance {}", entry.balance());
  if (entry.has_sequence()) return fmt::format("last sequence {}", entry.sequence());
  if (entry.has_value()) return fmt::format("value (base64) {}", ToBase64(entry.value()));
  return "absent";
}

Result<Json> ToJson(const v1::GetTransactionReply& reply) {
  const v1::ExecutedTransaction& executed = reply.executed();
  TF_ASSIGN(const Outcome outcome, FromMessage(executed.outcome()));
  Json json = {{"version", reply.version()},
               {"index", reply.index()},
               {"transaction", ToJson(executed.transaction())},
               {"outcome", OutcomeName(outcome)},
               {"events", Json::array()},
               {"write_set", Json::array()}};
  for (const v1::Event& message : executed.events()) {
    if (message.kind() < v1::Event::KIND_OPENED || message.kind() > v1::Event::Kind_MAX) {
      return Error(Code::kCorrupt, "an event of unknown kind");
    }
    const Event event{static_cast<Event::Kind>(message.kind()), message.name(), message.amount()};
    json["events"].push_back({{"kind", EventName(event.kind)}, {"name", event.name}});
    if (event.has_amount()) json["events"].back()["amount"] = event.amount;
  }
  for (const v1::StateWrite& write : executed.write_set()) {
    const Json value = write.has_value() ? Json(ToBase64(write.value())) : Json();
    json["write_set"].push_back({{"key", write.key()}, {"value", value}});
  }
  return json;
}

std::string DescribeProof(const v1::Confirmation& confirmation) {
  const std::string root = ToHex(confirmation.header().state_root());
  if (!confirmation.has_certificate()) {
    return fmt::format("verified: state root {}, from the genesis file", root);
  }
  const v1::Certificate& certificate = confirmation.certificate();
  return fmt::format("verified: state root {}, by {} signatures on version {}", root,
                     certificate.votes_size(), certificate.header().version());
}

// What kind of key it is, and its name.
std::pair<std::string, std::string> Describe(const v1::Key& key) {
  if (key.has_account()) return {"account", key.account()};
  if (key.has_record()) return {"record", key.record()};
  return {"client", key.client()};
}

}  // namespace

void PrintEntry(const v1::Key& key, const v1::GetBatchReply& reply, const OutputOptions& options) {
  const auto [kind, name] = Describe(key);
  const v1::Entry& entry = reply.entries(0);
  if (!options.json) {
    PrintLine(
        fmt::format("{} {} at version {}: {}", kind, Quote(name), reply.version(), ToText(entry)));
    if (options.verified) PrintLine(DescribeProof(reply.confirmation()));
    return;
  }
  Json json = ToJson(reply.version(), entry);
  if (options.names_key) json[kind] = name;
  if (options.verified) {
    json["verified"] = true;
    json["state_root"] = ToHex(reply.confirmation().header().state_root());
    json["proof"] = ToBase64(entry.proof());
  }
  PrintJson(json);
}

void PrintChange(const v1::GetStatementReply::Change& change, const OutputOptions& options) {
  if (options.json) return PrintJson(ToJson(change.version(), change.entry()));
  PrintLine(fmt::format("version {}: {}", change.version(), ToText(change.entry())));
}

Status PrintTransaction(const v1::GetTransactionReply& reply, const OutputOptions& options) {
  TF_ASSIGN(Json json, ToJson(reply));
  if (options.verified) json["verified"] = true;
  PrintLine(FormatJson(std::move(json), options.json ? -1 : 2));
  return {};
}

}  // namespace tallyfold
