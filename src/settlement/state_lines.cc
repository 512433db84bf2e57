#include "settlement/state_lines.h"

#include "merkle/sha256_lanes.h"
#include "settlement/json_fields.h"
#include "settlement/long_assets.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using namespace json_fields;  // NOLINT(google-build-using-namespace)

Result<std::string_view> AsName(const Field& field, std::string_view what) {
  TF_ASSIGN(const std::string_view name, AsText(field, what));
  TF_TRY(CheckName(what, name));
  return name;
}

Status Add(EntryList& entries, std::string_view key, std::string_view value) {
  entries.keys.Add(key);
  entries.values.Add(value);
  return {};
}

Status LacksRules(std::uint64_t number = 1) {
  return Error(Code::kInvalid, "it needs `rules = {}` in the genesis", number);
}

// The fields are "block", "declared", "closed", "credit", "drawn", "held", "holds" and "salt".
Result<Standing> AsStanding(std::span<const Field> fields) {
  const auto number_or_zero = [](const Field& field, std::string_view name) {
    return field ? AsInteger(field, name) : Result<std::uint64_t>(0);
  };
  Standing standing;
  if (fields[0]) {
    TF_ASSIGN(standing.block, AsBlocked(fields[0], "block"));
  }
  TF_ASSIGN(standing.is_declared, AsFlag(fields[1], "declared"));
  TF_ASSIGN(standing.is_closed, AsFlag(fields[2], "closed"));
  TF_ASSIGN(standing.credit, number_or_zero(fields[3], "credit"));
  TF_ASSIGN(standing.drawn, number_or_zero(fields[4], "drawn"));
  TF_ASSIGN(standing.held, number_or_zero(fields[5], "held"));
  TF_ASSIGN(standing.holds, number_or_zero(fields[6], "holds"));
  if (fields[7]) TF_TRY(ReadHex(fields[7], "salt", standing.salt));
  return standing;
}

Status CheckStanding(const AccountValue& account) {
  const Standing& standing = account.standing;
  if (account.balance > 0 && standing.drawn > 0) {
    return Error(Code::kInvalid, "an account that has drawn on its credit has no balance");
  }
  if (standing.is_closed && (account.net() != 0 || standing.holds > 0)) {
    return Error(Code::kInvalid, "a closed account has no balance, debt or hold");
  }
  if (account.net() + standing.held <= UINT64_MAX) return {};
  return Error(Code::kInvalid, "its balance and what it holds come to over 2^64-1");
}

Status AddAccount(Element line, const Rules& rules, EntryList& entries) {
  TF_ASSIGN(const auto fields,
            Fields(line, "an account", "account", "balance", "asset", "block", "declared", "closed",
                   "credit", "drawn", "held", "holds", "salt"));
  TF_ASSIGN(const std::string_view name, AsName(fields[0], "account"));
  AccountValue account;
  TF_ASSIGN(account.balance, AsInteger(fields[1], "balance"));
  if (fields[2]) {
    if (rules.number == 0) return LacksRules();
    TF_ASSIGN(account.asset, AsName(fields[2], "asset"));
    TF_TRY(CheckNetworkAsset(account.asset));
  }
  TF_ASSIGN(account.standing, AsStanding(std::span(fields).subspan(3)));
  if (rules.number < 2 && account.standing != Standing{}) return LacksRules(2);
  TF_TRY(CheckStanding(account));
  return Add(entries, AccountKey(name), EncodeAccount(account));
}

// Only a step's failure, or success, is kept.
Result<Verdict> AsKeptVerdict(const Field& outcome, const Field& step) {
  TF_ASSIGN(const std::string_view name, AsText(outcome, "outcome"));
  if (name == OutcomeName(Outcome::kOk) && !step) return Verdict{};
  TF_ASSIGN(const std::uint64_t index, AsInteger(step, "step"));
  using enum Outcome;
  for (const Outcome failure : {kExists, kInvalid, kMissing, kShort, kOverflow, kUnauthorized,
                                kWrongAsset, kExpired, kBlocked, kNotEmpty}) {
    if (name == OutcomeName(failure) && index < kMaxGroupSteps) {
      return Verdict{failure, static_cast<std::uint8_t>(index)};
    }
  }
  return Error(Code::kInvalid, "no payment ends as {} at step {}", Quote(name), index);
}

Status AddPayment(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "a payment", "payment", "keep_until", "content",
                                      "ran_in", "index", "ran_at", "outcome", "step"));
  TF_ASSIGN(const std::string_view id, AsName(fields[0], "payment"));
  PaymentValue payment;
  TF_ASSIGN(payment.keep_until, AsInteger(fields[1], "keep_until"));
  TF_TRY(ReadHex(fields[2], "content", payment.content));
  TF_ASSIGN(const std::uint64_t version, AsInteger(fields[3], "ran_in"));
  payment.version = Version{version};
  TF_ASSIGN(payment.index, AsInteger(fields[4], "index"));
  TF_ASSIGN(payment.time, AsInteger(fields[5], "ran_at"));
  TF_ASSIGN(payment.verdict, AsKeptVerdict(fields[6], fields[7]));
  return Add(entries, PaymentKey(id), EncodePayment(payment));
}

Status AddSupply(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "a supply", "supply", "amount", "scale"));
  TF_ASSIGN(const std::string_view asset, AsName(fields[0], "supply"));
  TF_TRY(CheckNetworkAsset(asset));
  TF_ASSIGN(const std::uint64_t amount, AsInteger(fields[1], "amount"));
  TF_ASSIGN(const std::uint64_t scale, AsInteger(fields[2], "scale"));
  TF_TRY(CheckScale(scale));
  return Add(entries, SupplyKey(asset), EncodeSupply({amount, static_cast<std::uint8_t>(scale)}));
}

Status AddClient(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "a client", "client", "sequence"));
  TF_ASSIGN(const std::string_view name, AsName(fields[0], "client"));
  TF_ASSIGN(const std::uint64_t sequence, AsInteger(fields[1], "sequence"));
  return Add(entries, ClientKey(name), EncodeNumber(sequence));
}

Status AddRecord(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "a record", "record", "value"));
  TF_ASSIGN(const std::string_view key, AsName(fields[0], "record"));
  TF_ASSIGN(const std::string_view base64, AsText(fields[1], "value"));
  TF_ASSIGN(const std::string value, FromBase64(base64));
  if (value.size() > kMaxValueBytes) {
    return Error(Code::kInvalid, "a record has {} bytes, over the limit of 4 MiB", value.size());
  }
  return Add(entries, RecordKey(key), EncodeRecord(value));
}

Status AddHold(Element line, const Rules& rules, EntryList& entries) {
  if (line["orphan"].error() == simdjson::SUCCESS) {
    return Error(Code::kInvalid,
                 "the node that exported this hold could not show that anybody paid for it. Export "
                 "from one that has read the opening file. If the mark stays, delete the line, or "
                 "only the mark if your own records show the payment");
  }
  TF_ASSIGN(const auto fields,
            Fields(line, "a hold", "hold", "from", "to", "amount", "expires", "counted"));
  HoldName name;
  HoldValue hold;
  TF_ASSIGN(name.id, AsName(fields[0], "hold"));
  TF_ASSIGN(name.from, AsName(fields[1], "from"));
  TF_ASSIGN(name.to, AsName(fields[2], "to"));
  TF_ASSIGN(hold.amount, AsInteger(fields[3], "amount"));
  TF_ASSIGN(hold.expires, AsInteger(fields[4], "expires"));
  TF_ASSIGN(hold.is_counted, AsFlag(fields[5], "counted"));
  if (hold.is_counted && rules.number < 2) return LacksRules(2);
  if (name.from == name.to || hold.amount == 0) {
    return Error(Code::kInvalid, "a hold needs two accounts and an amount above zero");
  }
  return Add(entries, HoldKey(name), EncodeHold(hold));
}

Status AddOwner(Element line, const Rules& rules, EntryList& entries) {
  if (!rules.registrar) return Error(Code::kInvalid, "an owner needs a [registrar] in the genesis");
  TF_ASSIGN(const auto fields, Fields(line, "an owner", "owner", "threshold", "keys"));
  TF_ASSIGN(const std::string_view prefix, AsText(fields[0], "owner"));
  TF_TRY(CheckPrefix(prefix));
  TF_ASSIGN(const PrefixOwner owner, AsOwner(fields[1], fields[2]));
  return Add(entries, PrefixKey(prefix), EncodeOwner(owner));
}

Status AddTime(Element line, EntryList& entries) {
  TF_ASSIGN(const auto fields, Fields(line, "the time", "time"));
  TF_ASSIGN(const std::uint64_t time, AsInteger(fields[0], "time"));
  return Add(entries, kTimeKey, EncodeNumber(time));
}

// The genesis itself says whom to trust, so this line adds nothing.
Status MatchRules(Element line, const Rules& rules) {
  TF_ASSIGN(const auto fields, Fields(line, "the rules", "rules", "registrar"));
  TF_ASSIGN(const Rules listed, AsRules(fields[0], fields[1]));
  if (listed == rules) return {};
  return Error(Code::kInvalid,
               "the genesis has other `rules`, or another [registrar]: give it these, or delete "
               "the line to change them");
}

// Nor does this one. A handover of the exported ledger would halt one that it also names.
Status CheckHandovers(Element line, const Hash& identity) {
  TF_ASSIGN(const auto fields, Fields(line, "the handovers", "handovers", "signed_for"));
  TF_TRY(AsInteger(fields[0], "handovers").status());
  TF_ASSIGN(const std::string_view signed_for, AsText(fields[1], "signed_for"));
  if (signed_for != ToHex(identity)) return {};
  return Error(Code::kInvalid,
               "the exported ledger had this id and these first validators, so its handovers "
               "would halt the new one: give `ledger` an id that no other has had");
}

Status AddLine(simdjson::dom::parser& json, std::string_view text, const OpenedLedger& ledger,
               EntryList& entries) {
  const Rules& rules = ledger.rules;
  TF_TRY(CheckStateLine(text));
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.find_first_not_of(" \t\r") == std::string_view::npos) return {};
  Element line;
  if (const auto error = json.parse(text.data(), text.size()).get(line)) {
    return SyntaxError(error, text);
  }
  const auto has = [&](std::string_view name) { return line[name].error() == simdjson::SUCCESS; };
  if (has("account")) return AddAccount(line, rules, entries);
  if (has("record")) return AddRecord(line, entries);
  if (has("client")) return AddClient(line, entries);
  if (has("hold")) return rules.number > 0 ? AddHold(line, rules, entries) : LacksRules();
  if (has("time")) return rules.number > 0 ? AddTime(line, entries) : LacksRules();
  if (has("payment")) return rules.number > 1 ? AddPayment(line, entries) : LacksRules(2);
  if (has("supply")) return rules.number > 1 ? AddSupply(line, entries) : LacksRules(2);
  if (has("owner")) return AddOwner(line, rules, entries);
  if (has("rules")) return MatchRules(line, rules);
  if (has("handovers")) return CheckHandovers(line, ledger.identity);
  return Error(Code::kInvalid, "{} is no kind of line that `export` prints", Quote(text));
}

}  // namespace

Status CheckStateLine(std::string_view line) {
  // JSON in UTF-8 never holds a zero byte. In wider encodings half of it is, or more.
  if (line.find('\0') != std::string_view::npos) return NotUtf8();
  // Parsing takes memory for each comma, and a name holds no more of them than it has bytes.
  const bool has_too_many = line.size() > 4 * kMaxNameBytes &&
                            std::cmp_greater(std::ranges::count(line, ','), 4 * kMaxNameBytes);
  if (line.size() <= kMaxStateLineBytes && !has_too_many) return {};
  return Error(Code::kInvalid,
               "it is too long: each line is one JSON object, and ends with a line feed");
}

Result<EntryList> ParseStateLines(std::string_view text, std::uint64_t first_line,
                                  const OpenedLedger& ledger) {
  simdjson::dom::parser json;
  EntryList entries;
  for (std::uint64_t number = first_line; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    if (const Status added = AddLine(json, line, ledger, entries); !added.ok()) {
      return added.During(fmt::format("line {}", number));
    }
  }
  entries.key_hashes.resize(entries.keys.size());
  Sha256Many(entries.keys, entries.key_hashes);
  return entries;
}

}  // namespace tallyfold
