#include "cli/client/read_output.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/transaction_json.h"
#include "cli/common/ledger_time.h"
#include "node/host/console.h"
#include "rpc/messages.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

// Characters beyond ASCII that steer a terminal, reorder text or show as nothing.
constexpr auto kHiddenCharacters = std::to_array<std::pair<unsigned, unsigned>>({{0x80, 0x9f},
                                                                                 {0xad, 0xad},
                                                                                 {0x61c, 0x61c},
                                                                                 {0x200b, 0x200f},
                                                                                 {0x2028, 0x202e},
                                                                                 {0x2060, 0x206f},
                                                                                 {0xfeff, 0xfeff}});

// Spells those as JSON does.
std::string Reveal(std::string_view text) {
  std::string shown;
  while (!text.empty()) {
    const auto lead = static_cast<unsigned char>(text.front());
    const bool is_long = (lead & 0xf0) == 0xe0;
    const std::string_view bytes = text.substr(0, is_long ? 3 : ((lead & 0xe0) == 0xc0 ? 2 : 1));
    text.remove_prefix(bytes.size());
    unsigned character = lead & (is_long ? 0x0f : 0x1f);
    for (const char byte : bytes.substr(1)) character = character << 6 | (byte & 0x3f);
    const bool is_hidden = std::ranges::any_of(kHiddenCharacters, [&](const auto& range) {
      return range.first <= character && character <= range.second;
    });
    shown += is_hidden ? fmt::format("\\u{:04x}", character) : std::string(bytes);
  }
  return shown;
}

Json ToJson(const v1::Entry::Owner& owner) {
  Json json = {{"threshold", owner.threshold()}, {"keys", Json::array()}};
  for (const std::string& key : owner.keys()) json["keys"].push_back(ToHex(key));
  return json;
}

// A reply that was not verified may have any number.
std::string_view NameOf(v1::Outcome message) {
  const Result<Outcome> outcome = FromMessage(message);
  return outcome.ok() ? OutcomeName(*outcome) : "unknown";
}

Json ToJson(const v1::Entry::Standing& standing) {
  Json json = Json::object();
  if (standing.declared()) json["declared"] = true;
  if (standing.credit() > 0) json["credit"] = standing.credit();
  if (standing.drawn() > 0) json["drawn"] = standing.drawn();
  if (standing.block() != v1::BLOCK_NONE && v1::Block_IsValid(standing.block())) {
    json["block"] = kBlockedNames[standing.block()];
  }
  if (standing.held() > 0) json["held"] = standing.held();
  if (standing.holds() > 0) json["holds"] = standing.holds();
  if (standing.closed()) json["closed"] = true;
  return json;
}

Json ToJson(const v1::Entry::Paid& payment) {
  Json json = {{"outcome", NameOf(payment.outcome())}};
  if (payment.has_step()) json["step"] = payment.step();
  json.update({{"ran_in", payment.version()},
               {"index", payment.index()},
               {"ran_at", payment.time()},
               {"keep_until", payment.keep_until()},
               {"content", ToHex(payment.content())}});
  return json;
}

Json ContentOf(const v1::Entry& entry) {
  if (entry.has_owner()) return ToJson(entry.owner());
  if (entry.has_payment()) return ToJson(entry.payment());
  if (entry.has_supply())
    return {{"amount", entry.supply().amount()}, {"scale", entry.supply().scale()}};
  Json json = Json::object();
  if (entry.has_hold())
    json = {{"amount", entry.hold().amount()}, {"expires", entry.hold().expires()}};
  if (entry.hold().counted()) json["counted"] = true;
  if (entry.has_balance()) json["balance"] = entry.balance();
  if (!entry.asset().empty()) json["asset"] = entry.asset();
  if (entry.has_standing()) json.update(ToJson(entry.standing()));
  if (entry.has_value()) json["value"] = ToBase64(entry.value());
  if (entry.has_sequence()) json["sequence"] = entry.sequence();
  if (entry.has_time()) json["time"] = entry.time();
  if (entry.has_rules()) json["rules"] = entry.rules().number();
  if (entry.rules().has_registrar()) json["registrar"] = ToJson(entry.rules().registrar());
  return json;
}

Json ToJson(std::uint64_t version, const v1::Entry& entry) {
  Json json = {{"version", version}, {"found", entry.found()}};
  json.update(ContentOf(entry));
  return json;
}

std::string Quoted(const std::string& name) {
  return fmt::format("\"{}\"", Reveal(absl::Utf8SafeCHexEscape(name)));
}

std::string AccountText(const v1::Entry& entry) {
  std::string text = fmt::format("balance {}", entry.balance());
  if (!entry.asset().empty()) text += " of " + Quoted(entry.asset());
  const Json standing = ToJson(entry.standing());
  for (const auto& [name, value] : standing.items()) {
    text += ", " + name;
    if (!value.is_boolean())
      text += " " + (value.is_string() ? value.get<std::string>() : value.dump());
  }
  return text;
}

std::string ToText(const v1::Entry::Paid& payment) {
  const std::string ended =
      payment.outcome() == v1::OUTCOME_OK
          ? "paid"
          : fmt::format("refused as {} at step {}", NameOf(payment.outcome()), payment.step());
  return fmt::format("{} in transaction {} of version {}, at {}, and kept until {}", ended,
                     payment.index(), payment.version(), DescribeTime(payment.time()),
                     DescribeTime(payment.keep_until()));
}

std::string ToText(const v1::Entry& entry) {
  if (entry.has_balance()) return AccountText(entry);
  if (entry.has_payment()) return ToText(entry.payment());
  if (entry.has_supply()) {
    return fmt::format("{}, with a scale of {}", entry.supply().amount(), entry.supply().scale());
  }
  if (entry.has_sequence()) return fmt::format("last sequence {}", entry.sequence());
  if (entry.has_value()) return fmt::format("value (base64) {}", ToBase64(entry.value()));
  if (entry.has_time()) return DescribeTime(entry.time());
  if (entry.has_hold()) {
    return fmt::format("{} held until {}", entry.hold().amount(),
                       DescribeTime(entry.hold().expires()));
  }
  return entry.found() ? FormatJson(ContentOf(entry)) : "absent";
}

std::string SignedAmount(const v1::AccountEntry& entry) {
  return fmt::format("{}{}", entry.kind() == v1::Event::KIND_DEBITED ? "-" : "", entry.amount());
}

Json ToJson(const v1::AccountEntry& entry) {
  Json json;
  json["version"] = entry.version();
  json["index"] = entry.index();
  if (std::in_range<std::int64_t>(entry.amount())) {
    const auto amount = static_cast<std::int64_t>(entry.amount());
    json["amount"] = entry.kind() == v1::Event::KIND_DEBITED ? -amount : amount;
  } else {
    json["amount"] = SignedAmount(entry);
  }
  json["counterparty"] = entry.has_counterparty() ? Json(entry.counterparty()) : Json();
  json["balance"] = entry.balance();
  if (entry.drawn() > 0) json["drawn"] = entry.drawn();
  json["kind"] = entry.operation();
  if (!entry.id().empty()) json["id"] = entry.id();
  if (entry.has_time()) json["time"] = entry.time();
  if (!entry.reference().empty()) json["reference"] = entry.reference();
  return json;
}

std::string ToText(const v1::AccountEntry& entry) {
  std::string party =
      entry.kind() == v1::Event::KIND_OPENED ? "at opening" : "by " + entry.operation();
  if (entry.has_counterparty()) {
    party = fmt::format("{} {}", entry.kind() == v1::Event::KIND_DEBITED ? "to" : "from",
                        Quoted(entry.counterparty()));
    if (entry.operation() != Transfer::kName) {
      party += fmt::format(" by {} {}", entry.operation(), Quoted(entry.id()));
    }
  }
  if (!entry.reference().empty()) party += " for " + Quoted(entry.reference());
  return fmt::format(
      "version {}, transaction {}: {} {}, balance {}{}", entry.version(), entry.index(),
      SignedAmount(entry), party,
      entry.drawn() > 0 ? fmt::format("-{}", entry.drawn()) : std::to_string(entry.balance()),
      entry.has_time() ? ", time " + DescribeTime(entry.time()) : "");
}

Result<Json> ToJson(const v1::GetTransactionReply& reply) {
  const v1::ExecutedTransaction& executed = reply.executed();
  TF_ASSIGN(const Outcome outcome, FromMessage(executed.outcome()));
  const Result<Transaction> transaction = FromMessage(executed.transaction());
  if (!transaction.ok()) return Status(Code::kCorrupt, transaction.status().message());
  Json json = {{"version", reply.version()},
               {"index", reply.index()},
               {"transaction", TransactionJson(*transaction)},
               {"outcome", OutcomeName(outcome)},
               {"events", Json::array()},
               {"write_set", Json::array()}};
  if (outcome == Outcome::kRepeated) json["first"] = NameOf(executed.first());
  if (executed.has_step()) json["step"] = executed.step();
  if (!executed.abridged().empty()) json["abridged"] = true;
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
    // A hold's key has lengths in it, so it need not be UTF-8.
    if (write.key().starts_with(kHoldPrefix))
      json["write_set"].back()["key_base64"] = ToBase64(write.key());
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

// Each part of the key's name, after what that part is. The time and the rules have none.
std::vector<std::pair<std::string, std::string>> Describe(const v1::Key& key) {
  if (key.has_account()) return {{"account", key.account()}};
  if (key.has_record()) return {{"record", key.record()}};
  if (key.has_client()) return {{"client", key.client()}};
  if (key.has_owner()) return {{"owner", key.owner()}};
  if (key.has_payment()) return {{"payment", key.payment()}};
  if (key.has_supply()) return {{"supply", key.supply()}};
  if (!key.has_hold()) return {};
  return {{"hold", key.hold().id()}, {"from", key.hold().from()}, {"to", key.hold().to()}};
}

}  // namespace

Json StateLineOf(const v1::Key& key, const v1::Entry& entry) {
  Json line = Json::object();
  for (const auto& [kind, name] : Describe(key)) line[kind] = name;
  line.update(ContentOf(entry));
  return line;
}

void PrintEntry(const v1::Key& key, const v1::GetBatchReply& reply, const OutputOptions& options) {
  const v1::Entry& entry = reply.entries(0);
  if (!options.json) {
    std::string subject = key.has_time() ? "time " : (key.has_rules() ? "rules " : "");
    for (const auto& [kind, name] : Describe(key))
      subject += fmt::format("{} {} ", kind, Quoted(name));
    PrintLine(fmt::format("{}at version {}: {}", subject, reply.version(), ToText(entry)));
    if (options.verified) PrintLine(DescribeProof(reply.confirmation()));
    return;
  }
  Json json = ToJson(reply.version(), entry);
  if (options.names_key) {
    for (const auto& [kind, name] : Describe(key)) json[kind] = name;
    if (!entry.found() && (key.has_time() || key.has_rules()))
      json[key.has_time() ? "time" : "rules"] = 0;
  }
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

void PrintAccountEntries(std::span<const v1::AccountEntry> entries, const OutputOptions& options) {
  std::string lines;
  for (const v1::AccountEntry& entry : entries) {
    if (!lines.empty()) lines += '\n';
    lines += options.json ? FormatJson(ToJson(entry)) : ToText(entry);
  }
  if (!lines.empty()) PrintLine(lines);
}

Status PrintTransaction(const v1::GetTransactionReply& reply, const OutputOptions& options) {
  TF_ASSIGN(Json json, ToJson(reply));
  if (options.verified) json["verified"] = true;
  PrintLine(options.json ? FormatJson(std::move(json)) : Reveal(FormatJson(std::move(json), 2)));
  return {};
}

}  // namespace tallyfold
