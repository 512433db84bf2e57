// `tallyfold get`, `statement`, `transaction` and `receipt`.

#include <map>
#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "base/wall_clock.h"
#include "cli/client/proved_entries.h"
#include "cli/client/proved_statement.h"
#include "cli/client/read_output.h"
#include "cli/client/read_source.h"
#include "cli/client/saved_proof.h"
#include "cli/common/ledger_time.h"
#include "cli/program.h"
#include "protocol/era.h"
#include "rpc/client/verifier.h"
#include "rpc/messages.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

using Ledger = v1::Ledger::Stub;

constexpr std::uint64_t kLinesWithoutBounds = 100;

struct ReadArguments {
  ReadSource source;
  std::optional<std::uint64_t> version;
  bool json = false;
  bool prove = false;
  bool entries = false;
  std::string save;
  std::string kind;
  std::string name;
  std::string from;  // These two are a hold's accounts.
  std::string to;
  std::string from_time;  // These two bound a statement.
  std::string to_time;
  std::optional<std::uint64_t> since;  // A statement's oldest version.
  std::optional<std::uint64_t> limit;
  std::uint64_t number = 0;  // A transaction's index or a sequence.

  bool proves() const { return prove || !save.empty() || !source.data.empty(); }
  std::uint64_t most_lines() const {
    const bool has_bound = version || since || !from_time.empty() || !to_time.empty();
    const std::uint64_t lines = limit.value_or(has_bound ? 0 : kLinesWithoutBounds);
    return lines == 0 ? UINT64_MAX : lines;
  }
};

Result<v1::Key> KeyOf(const ReadArguments& arguments) {
  v1::Key key;
  if (arguments.kind == "account") key.set_account(arguments.name);
  if (arguments.kind == "record") key.set_record(arguments.name);
  if (arguments.kind == "client") key.set_client(arguments.name);
  if (arguments.kind == "owner") key.set_owner(arguments.name);
  if (arguments.kind == "payment") key.set_payment(arguments.name);
  if (arguments.kind == "supply") key.set_supply(arguments.name);
  if (arguments.kind == "time") key.set_time(true);
  if (arguments.kind == "rules") key.set_rules(true);
  if (arguments.kind == "hold") {
    key.mutable_hold()->set_id(arguments.name);
    key.mutable_hold()->set_from(arguments.from);
    key.mutable_hold()->set_to(arguments.to);
  } else if (!arguments.from.empty() || !arguments.to.empty()) {
    return Error(Code::kInvalid, "only a hold takes --from and --to");
  }
  if ((key.has_time() || key.has_rules()) && !arguments.name.empty()) {
    return Error(Code::kInvalid, "{} takes no name", arguments.kind);
  }
  TF_TRY(StateKeyOf(key).status());
  return key;
}

// If the request asks for a proof, a node whose reply fails it is passed over.
template <typename Request, typename Reply>
Result<Reply> Ask(const Target& target, Client::Method<Ledger, Request, Reply> method,
                  const Request& request) {
  Client client(target.client);
  if (!request.prove()) return client.Call(method, request);
  TF_ASSIGN(Genesis genesis, target.network.ToGenesis());
  Verifier verifier(std::move(genesis), target.client.book);
  return client.Call(method, request, [&](const Reply& reply) {
    return verifier.Check(request, reply).During("checking the proof");
  });
}

Status Get(const ReadArguments& arguments) {
  v1::GetBatchRequest request;
  TF_ASSIGN(*request.add_keys(), KeyOf(arguments));
  if (arguments.version) request.set_version(*arguments.version);
  request.set_prove(arguments.proves());
  TF_ASSIGN(const Target target, arguments.source.Open());
  TF_ASSIGN(const auto reply, Ask(target, &Ledger::GetBatch, request));
  if (reply.entries_size() != 1) return Error(Code::kCorrupt, "the reply has no single entry");
  if (!arguments.save.empty())
    TF_TRY(SaveProof(arguments.save, target.network.cards->chain(), request.keys(0), reply));
  PrintEntry(request.keys(0), reply, {.json = arguments.json, .verified = arguments.proves()});
  return {};
}

// Each node is asked for the proofs of its own pages.
class Provers {
 public:
  Provers(const Genesis& genesis, const ClientOptions& all) : genesis_(genesis), all_(all) {}

  ProvedLedger& Of(const Endpoint& endpoint) {
    ClientOptions node = all_.Only(endpoint);
    node.patience = Duration::zero();
    return provers_.try_emplace(endpoint.name, genesis_, node, node).first->second;
  }

 private:
  const Genesis& genesis_;
  const ClientOptions& all_;
  std::map<std::string, ProvedLedger> provers_;
};

Status SayHowFarBack(const Status& status, std::optional<std::uint64_t> covered,
                     std::uint32_t index = 0) {
  if (status.code() != Code::kPruned || !covered) return status;
  const std::string more =
      index == 0 ? fmt::format("as --since {} would ask", *covered)
                 : fmt::format("and has version {} from transaction {} on", *covered - 1, index);
  return status.During(
      fmt::format("the statement goes back only to version {}, {}", *covered, more));
}

// It goes to standard error, since programs take every line of JSON for a line of the statement.
Status SayLimitIsReached(const ReadArguments& arguments) {
  PrintNote(fmt::format(
      "The statement is cut at its limit of {} lines. Give --limit 0 to list any older ones.",
      arguments.most_lines()));
  return {};
}

Status ListEntries(const ReadArguments& arguments, const Period& period, EntriesAudit audit,
                   Client& client, Provers& provers) {
  std::vector<v1::AccountEntry> entries;
  const auto check = [&](const v1::GetEntriesReply& page) -> Status {
    TF_ASSIGN(entries, audit.Take(provers.Of(client.current_node()), page));
    return {};
  };
  for (std::uint64_t left = arguments.most_lines(); !audit.ended();) {
    if (left == 0) return SayLimitIsReached(arguments);
    // One more shows whether the limit leaves any out.
    const v1::GetEntriesRequest request = audit.NextRequest(left == UINT64_MAX ? left : left + 1);
    const Status status = client.Call(&Ledger::GetEntries, request, check).status();
    TF_TRY(SayHowFarBack(status, audit.covered(), audit.covered_index()));
    Result<bool> goes_on = true;
    const auto is_listed = [&](const v1::AccountEntry& entry) {
      goes_on = period.Lists(Version{entry.version()}, entry.time());
      return goes_on.ok() && *goes_on;
    };
    entries.erase(std::ranges::find_if_not(entries, is_listed), entries.end());
    const bool is_cut = entries.size() > left || (entries.size() == left && !goes_on.ok());
    if (is_cut) entries.resize(left);
    left -= entries.size();
    PrintAccountEntries(entries, {.json = arguments.json});
    TF_TRY(CheckOutput());
    if (is_cut) return SayLimitIsReached(arguments);
    if (!goes_on.ok() || !*goes_on) return goes_on.status();
  }
  return {};
}

std::uint64_t CertifiedEra(const v1::Confirmation& confirmation) {
  return EraOf(Term{confirmation.certificate().term()});
}

// No consistency proof crosses a gap in a node's history, but both certificates are from above it.
Status CheckOneHistory(ProvedLedger& node, const v1::Confirmation& one,
                       const v1::Confirmation& other) {
  TF_ASSIGN(Header older, FromMessage(one.certificate().header()));
  TF_ASSIGN(Header newer, FromMessage(other.certificate().header()));
  if (older.version > newer.version) std::swap(older, newer);
  return node.CheckLeadsTo(older, newer);
}

// The answer is of the history whose version `newest` has that hash. If none is given, it is set.
Result<v1::FindVersionReply> ProveVersionAt(const Target& target, std::uint64_t time,
                                            Version newest, std::optional<Hash>& newest_hash) {
  v1::FindVersionRequest request;
  request.set_time(time);
  request.set_version(Number(newest));
  request.set_prove(true);
  TF_ASSIGN(const Genesis genesis, target.network.ToGenesis());
  Verifier verifier(genesis, target.client.book);
  Client client(target.client);
  Provers provers(genesis, target.client);
  // History that is served while set aside has no link to the newest version. It is taken on its
  // certificate, as by a read of that version, but only if no node can do better.
  std::optional<std::pair<v1::FindVersionReply, Hash>> unlinked;
  const auto check = [&](const v1::FindVersionReply& reply) -> Status {
    TF_TRY(verifier.Check(request, reply).During("checking the proof"));
    const auto& read = Version{reply.found().version()} < newest ? reply.next() : reply.found();
    TF_ASSIGN(Header header, FromMessage(read.confirmation().header()));
    if (header.version < newest) {
      ProvedLedger& node = provers.Of(client.current_node());
      TF_ASSIGN(const auto head, node.EntryAt(newest, TimeRequest(newest, /*prove=*/true).keys(0)));
      if (Status leads = node.CheckLeadsTo(header, head.header); !leads.ok()) {
        if (leads.code() != Code::kPruned) return leads;
        TF_ASSIGN(const auto again,
                  Ask(target, &Ledger::GetBatch, TimeRequest(newest, /*prove=*/true)));
        TF_ASSIGN(const Header certified, FromMessage(again.confirmation().header()));
        if (certified != head.header) return leads;
        const Status linked = CheckOneHistory(node, read.confirmation(), again.confirmation());
        const Hash hash = HeaderHash(head.header);
        if (linked.code() == Code::kPruned && newest_hash.value_or(hash) == hash &&
            CertifiedEra(read.confirmation()) == CertifiedEra(again.confirmation())) {
          unlinked = {reply, hash};
        }
        TF_TRY(linked);
      }
      header = head.header;
    }
    if (newest_hash && *newest_hash != HeaderHash(header)) {
      return Error(Code::kMismatch, "its version {} is not the one that was seen", Number(newest));
    }
    newest_hash = HeaderHash(header);
    return {};
  };
  Result<v1::FindVersionReply> reply = client.Call(&Ledger::FindVersion, request, check);
  if (reply.status().code() != Code::kPruned || !unlinked) return reply;
  newest_hash = unlinked->second;
  return std::move(unlinked->first);
}

// `newest_hash` stays that of the period's newest version.
Status NarrowToTimes(const Target& target, Period& period, std::optional<Hash>& newest_hash) {
  std::map<Version, std::optional<Hash>> hashes{{period.newest, newest_hash}};
  TF_TRY(period.Narrow([&](std::uint64_t time) -> Result<TimeMark> {
    const auto reply = ProveVersionAt(target, time, period.newest, hashes[period.newest]);
    if (reply.status().code() == Code::kNotFound) {
      TF_ASSIGN(const auto opening,
                Ask(target, &Ledger::GetBatch, TimeRequest(Version{0}, /*prove=*/true)));
      if (opening.entries(0).time() <= time) {
        return Error(Code::kCorrupt, "the ledger did not open after the time {}", time);
      }
    }
    TF_TRY(reply.status());
    TF_ASSIGN(const Header header, FromMessage(reply->found().confirmation().header()));
    hashes[header.version] = HeaderHash(header);
    return TimeMark{header.version, reply->found().entries(0).time(),
                    header.version < period.newest ? reply->next().entries(0).time() : 0};
  }));
  newest_hash = hashes[period.newest];
  return {};
}

Status ListStatement(const ReadArguments& arguments, const Target& target, const Genesis& genesis,
                     const v1::Key& key, const Period& period, std::optional<Hash> newest_hash) {
  if (period.from_time > 0 && period.since > period.newest) return {};
  v1::GetStatementRequest request;
  *request.mutable_key() = key;
  request.set_version(Number(period.newest));

  Client client(target.client);
  Provers provers(genesis, target.client);
  if (arguments.entries) {
    const EntriesAudit audit(arguments.name, period.newest, newest_hash, period.since);
    return ListEntries(arguments, period, audit, client, provers);
  }
  ProvedPage proved;
  const auto check = [&](const v1::GetStatementReply& page) -> Status {
    ProvedLedger& prover = provers.Of(client.current_node());
    TF_ASSIGN(proved, CheckStatementPage(prover, request, page, period, newest_hash));
    return {};
  };
  std::optional<std::uint64_t> covered;  // Every change from this version up has been printed.
  for (std::uint64_t left = arguments.most_lines(); left > 0;) {
    request.set_limit(
        static_cast<std::uint32_t>(std::min<std::uint64_t>(left, kProvedPageChanges)));
    const auto page = client.Call(&Ledger::GetStatement, request, check);
    TF_TRY(SayHowFarBack(page.status(), covered));
    for (const auto& change : page->changes()) {
      const Version version{change.version()};
      if (version < proved.first) break;
      TF_ASSIGN(const bool is_listed, period.Lists(version, proved.times[version]));
      if (!is_listed) return CheckOutput();
      PrintChange(change, {.json = arguments.json});
      --left;
    }
    TF_TRY(CheckOutput());
    covered = Number(proved.first);
    if (proved.first <= period.since) return {};
    // Where one node's history ends, the client goes on to any that keeps more.
    request.set_version(*covered - 1);
    newest_hash = proved.parent;
  }
  return SayLimitIsReached(arguments);
}

Status AwaitLedgerTime(const Target& target, std::uint64_t time) {
  v1::FindVersionRequest request;
  request.set_time(time);
  request.set_wait(true);
  return Client(target.client).Call(&Ledger::FindVersion, request).status();
}

Status Statement(const ReadArguments& arguments) {
  if (arguments.entries && arguments.kind != "account") {
    return Error(Code::kInvalid, "only an account has entries");
  }
  TF_ASSIGN(const v1::Key key, KeyOf(arguments));
  TF_ASSIGN(const TimeRange times, ParseTimeRange(arguments.from_time, arguments.to_time));
  TF_ASSIGN(const Target target, arguments.source.Open());
  TF_ASSIGN(const Genesis genesis, target.network.ToGenesis());
  Period period;
  std::optional<Hash> newest_hash;  // Of the header at the period's newest version.
  const auto find_period = [&]() -> Status {
    period = {Version{arguments.since.value_or(0)}, Version{arguments.version.value_or(0)},
              times.from, times.to};
    if (!arguments.version) {
      TF_ASSIGN(const ProvedLedger::Sequences newest,
                ProvedLedger(genesis, target.client, target.TrustedNodes()).LastSequences({}));
      period.newest = newest.version;
      newest_hash = newest.header_hash();
    }
    return NarrowToTimes(target, period, newest_hash);
  };
  const bool has_ended = !arguments.version && times.to && *times.to <= WallClockMs();
  TF_TRY(find_period());
  Status waited;
  if (has_ended && period.open_at) {
    waited = AwaitLedgerTime(target, *times.to);
    if (waited.ok()) TF_TRY(find_period());
  }
  TF_TRY(ListStatement(arguments, target, genesis, key, period, newest_hash));
  // Only a ledger without rules has no time after the wait.
  if (!has_ended || !period.open_at || (waited.ok() && *period.open_at == 0)) return {};
  return Error(Code::kUnavailable,
               "the statement may lack lines after version {}, since ledger time has yet to pass "
               "its end: ask again once the ledger commits",
               Number(period.newest));
}

Status ShowTransaction(const ReadArguments& arguments) {
  v1::GetTransactionRequest request;
  request.set_version(*arguments.version);
  request.set_index(static_cast<std::uint32_t>(arguments.number));
  request.set_prove(arguments.proves());
  TF_ASSIGN(const Target target, arguments.source.Open());
  TF_ASSIGN(const auto reply, Ask(target, &Ledger::GetTransaction, request));
  if (!arguments.save.empty())
    TF_TRY(SaveProof(arguments.save, target.network.cards->chain(), reply));
  return PrintTransaction(reply, {.json = arguments.json, .verified = arguments.proves()});
}

Status FindVersion(const ReadArguments& arguments) {
  TF_ASSIGN(const std::uint64_t time, ParseLedgerTime(arguments.name));
  TF_ASSIGN(const Target target, arguments.source.Open());
  TF_ASSIGN(Genesis genesis, target.network.ToGenesis());
  ProvedLedger ledger(std::move(genesis), target.client, target.TrustedNodes());
  TF_ASSIGN(ProvedLedger::Sequences newest, ledger.LastSequences({}));
  std::optional<Hash> newest_hash = newest.header_hash();
  TF_ASSIGN(const auto reply, ProveVersionAt(target, time, newest.version, newest_hash));
  const std::uint64_t version = reply.found().version();
  const v1::Entry& entry = reply.found().entries(0);
  const bool is_final = version < reply.version();
  if (!is_final && !entry.found()) {
    return Error(Code::kNotFound, "the ledger has no time as of version {}", version);
  }
  if (arguments.json) {
    PrintJson({{"version", version}, {"time", entry.time()}, {"final", is_final}});
  } else {
    PrintLine(fmt::format("version {}, whose time is {}{}", version, DescribeTime(entry.time()),
                          is_final ? "" : ". It is the newest, so a later one may yet be in time"));
  }
  return {};
}

Status ShowReceipt(const ReadArguments& arguments) {
  TF_TRY(CheckName("client", arguments.name));
  TF_ASSIGN(const Target target, arguments.source.Open());
  TF_ASSIGN(Genesis genesis, target.network.ToGenesis());
  ProvedLedger ledger(std::move(genesis), target.client, target.TrustedNodes());
  const Sender sender{arguments.name, arguments.number};
  TF_TRY(ledger.JudgeNewest({&sender.client, 1}, [&](const ProvedLedger::Sequences& newest) {
    if (sender.sequence > 0 && sender.sequence <= newest.last.front()) return Status();
    return Error(Code::kNotFound, "{} has not used sequence {} as of version {}",
                 Quote(arguments.name), arguments.number, Number(newest.version));
  }));
  TF_ASSIGN(const ProvedLedger::Recorded use, ledger.UseOf(sender));
  const Receipt& receipt = use.receipt;
  if (arguments.json) {
    Json json = {{"version", Number(receipt.version)},
                 {"index", receipt.index},
                 {"outcome", OutcomeName(receipt.outcome)}};
    if (receipt.first) json["first"] = OutcomeName(*receipt.first);
    if (receipt.step) json["step"] = *receipt.step;
    PrintJson(json);
  } else {
    PrintLine(
        fmt::format("transaction {} of version {}: {}{}{}", receipt.index, Number(receipt.version),
                    OutcomeName(receipt.outcome),
                    receipt.first ? fmt::format(", and first {}", OutcomeName(*receipt.first)) : "",
                    receipt.step ? fmt::format(" at step {}", *receipt.step) : ""));
  }
  return {};
}

std::shared_ptr<ReadArguments> Declare(Command& command, Status (*action)(const ReadArguments&)) {
  auto arguments = std::make_shared<ReadArguments>();
  arguments->source.AddOptions(command);
  command.AddFlag("--json", arguments->json, "Print one JSON object a line");
  command.Run([arguments, action] { return action(*arguments); });
  return arguments;
}

void AddKey(Command& command, ReadArguments& arguments) {
  command.Add("kind", arguments.kind, "What to read")
      .OneOf({"account", "record", "client", "hold", "owner", "payment", "supply", "time", "rules"})
      .Required();
  command.Add("key", arguments.name, "Its name, unless it is the time or the rules").Named("");
  command.Add("--from", arguments.from, "The account that a hold debits").Named("ACCOUNT");
  command.Add("--to", arguments.to, "The account that it is for").Named("ACCOUNT");
  command.Add("--version", arguments.version, "Read at this version, not the newest");
}

void AddProofOptions(Command& command, ReadArguments& arguments) {
  command.AddFlag("--prove", arguments.prove,
                  "Verify the answer up to the validators' certificate");
  command.Add("--save", arguments.save, "Prove it, and write the proof to a new file")
      .Named("FILE");
}

}  // namespace

void AddReadCommands(Command program) {
  Command get = program.Subcommand("get", "Read an account, a record, or any other key");
  auto arguments = Declare(get, Get);
  AddKey(get, *arguments);
  AddProofOptions(get, *arguments);

  Command statement = program.Subcommand("statement", "List a key's changes, newest first");
  arguments = Declare(statement, Statement);
  AddKey(statement, *arguments);
  statement.AddFlag("--entries", arguments->entries, "List each debit and credit of an account");
  statement.Add(
      "--limit", arguments->limit,
      "How many to list, or 0 for all (all with a bound by version or time, or else 100)");
  statement.Add("--since", arguments->since, "The oldest version to list");
  statement.Add("--from-time", arguments->from_time, "The earliest ledger time to list")
      .Named("TIME");
  statement.Add("--to-time", arguments->to_time, "The latest, as in 2030-01-31T17:00:00Z")
      .Named("TIME");

  Command transaction = program.Subcommand("transaction", "Show a transaction and what it did");
  arguments = Declare(transaction, ShowTransaction);
  transaction.Add("version", arguments->version, "Its version").Required();
  transaction.Add("index", arguments->number, "Its place in that version, from 0")
      .Between(0, UINT32_MAX)
      .Required();
  AddProofOptions(transaction, *arguments);

  Command version_at =
      program.Subcommand("version-at", "Find the last version by a time, verified");
  arguments = Declare(version_at, FindVersion);
  version_at.Add("time", arguments->name, "Milliseconds since 1970, or as 2030-01-31T17:00:00Z")
      .Named("")
      .Required();

  Command receipt = program.Subcommand("receipt", "Find how a numbered transaction ended");
  arguments = Declare(receipt, ShowReceipt);
  receipt.Add("client", arguments->name, "The client's name").Named("").Required();
  receipt.Add("sequence", arguments->number, "Its number, from 1").Required();
}

}  // namespace tallyfold
