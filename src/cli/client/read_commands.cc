// `tallyfold get`, `statement`, `transaction` and `receipt`.

#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/target.h"
#include "cli/program.h"
#include "rpc/answers.h"
#include "rpc/messages.h"
#include "rpc/verifier.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

using Ledger = v1::Ledger::Stub;

struct ReadArguments {
  TargetArguments target;
  std::optional<std::uint64_t> version;
  bool json = false;
  bool prove = false;
  std::string kind;
  std::string name;
  std::uint64_t number = 0;  // A statement's limit, a transaction's index or a sequence.
  std::uint64_t since = 0;   // A statement's oldest version.
};

Result<v1::Key> KeyOf(const ReadArguments& arguments) {
  v1::Key key;
  if (arguments.kind == "account") key.set_account(arguments.name);
  if (arguments.kind == "record") key.set_record(arguments.name);
  if (arguments.kind == "client") key.set_client(arguments.name);
  TF_TRY(StateKeyOf(key).status());
  return key;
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

template <typename Request, typename Reply>
Status Verify(const Network& network, const Request& request, const Reply& reply) {
  TF_ASSIGN(Genesis genesis, network.ToGenesis());
  return Verifier(std::move(genesis)).Check(request, reply).During("checking the proof");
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

Status Get(const ReadArguments& arguments) {
  v1::GetBatchRequest request;
  TF_ASSIGN(*request.add_keys(), KeyOf(arguments));
  if (arguments.version) request.set_version(*arguments.version);
  request.set_prove(arguments.prove);
  TF_ASSIGN(const Target target, ResolveTarget(arguments.target));
  TF_ASSIGN(const auto reply, Client(target.client).Call(&Ledger::GetBatch, request));
  if (reply.entries_size() != 1) return Error(Code::kCorrupt, "the reply has no single entry");
  if (arguments.prove) TF_TRY(Verify(target.network, request, reply));

  if (!arguments.json) {
    PrintLine(fmt::format("{} {} at version {}: {}", arguments.kind, Quote(arguments.name),
                          reply.version(), ToText(reply.entries(0))));
    if (arguments.prove) PrintLine(DescribeProof(reply.confirmation()));
    return {};
  }
  Json json = ToJson(reply.version(), reply.entries(0));
  if (arguments.prove) {
    json["verified"] = true;
    json["state_root"] = ToHex(reply.confirmation().header().state_root());
    json["proof"] = ToBase64(reply.entries(0).proof());
  }
  PrintJson(json);
  return {};
}

Status Statement(const ReadArguments& arguments) {
  v1::GetStatementRequest request;
  TF_ASSIGN(*request.mutable_key(), KeyOf(arguments));
  if (arguments.version) request.set_version(*arguments.version);
  TF_ASSIGN(const Target target, ResolveTarget(arguments.target));
  Client client(target.client);
  std::optional<std::uint64_t> covered;  // Every change from this version up has been printed.
  for (std::uint64_t left = arguments.number == 0 ? UINT64_MAX : arguments.number; left > 0;) {
    request.set_limit(
        static_cast<std::uint32_t>(std::min<std::uint64_t>(left, kMaxStatementLimit)));
    const auto page = client.Call(&Ledger::GetStatement, request);
    if (page.status().code() == Code::kPruned && covered) {
      return page.status().During(fmt::format(
          "the statement goes back only to version {0}, as --since {0} would ask", *covered));
    }
    TF_TRY(page.status());
    for (const auto& change : page->changes()) {
      if (change.version() < arguments.since) return {};
      if (arguments.json) {
        PrintJson(ToJson(change.version(), change.entry()));
      } else {
        PrintLine(fmt::format("version {}: {}", change.version(), ToText(change.entry())));
      }
    }
    if (page->first_version() > page->version()) {
      return Error(Code::kCorrupt, "a page of the statement covers no version");
    }
    covered = page->first_version();
    if (*covered <= arguments.since) break;
    left -= std::min<std::uint64_t>(left, page->changes_size());
    // Where one node's history ends, the client goes on to any that keeps more.
    request.set_version(*covered - 1);
  }
  return {};
}

Status ShowTransaction(const ReadArguments& arguments) {
  v1::GetTransactionRequest request;
  request.set_version(*arguments.version);
  request.set_index(static_cast<std::uint32_t>(arguments.number));
  request.set_prove(arguments.prove);
  TF_ASSIGN(const Target target, ResolveTarget(arguments.target));
  TF_ASSIGN(const auto reply, Client(target.client).Call(&Ledger::GetTransaction, request));
  TF_ASSIGN(Json json, ToJson(reply));
  if (arguments.prove) {
    TF_TRY(Verify(target.network, request, reply));
    json["verified"] = true;
  }
  PrintLine(json.dump(arguments.json ? -1 : 2, ' ', false, Json::error_handler_t::replace));
  return {};
}

Status ShowReceipt(const ReadArguments& arguments) {
  TF_TRY(CheckName("client", arguments.name));
  v1::GetReceiptRequest request;
  request.set_client(arguments.name);
  request.set_sequence(arguments.number);
  TF_ASSIGN(const Target target, ResolveTarget(arguments.target));
  TF_ASSIGN(const auto reply, Client(target.client).Call(&Ledger::GetReceipt, request));
  if (!reply.has_receipt()) {
    return Error(Code::kNotFound, "{} has not used sequence {} as of version {}",
                 Quote(arguments.name), arguments.number, reply.version());
  }
  const v1::Receipt& receipt = reply.receipt();
  TF_ASSIGN(const Outcome outcome, FromMessage(receipt.outcome()));
  if (arguments.json) {
    PrintJson({{"version", receipt.version()},
               {"index", receipt.index()},
               {"outcome", OutcomeName(outcome)}});
  } else {
    PrintLine(fmt::format("transaction {} of version {}: {}", receipt.index(), receipt.version(),
                          OutcomeName(outcome)));
  }
  return {};
}

std::shared_ptr<ReadArguments> Declare(Command& command, Status (*action)(const ReadArguments&)) {
  auto arguments = std::make_shared<ReadArguments>();
  AddTargetOptions(command, arguments->target);
  command.AddFlag("--json", arguments->json, "Print one JSON object a line");
  command.Run([arguments, action] { return action(*arguments); });
  return arguments;
}

void AddKey(Command& command, ReadArguments& arguments) {
  command.Add("kind", arguments.kind, "What to read")
      .OneOf({"account", "record", "client"})
      .Required();
  command.Add("key", arguments.name, "Its name").Named("").Required();
  command.Add("--version", arguments.version, "Read at this version, not the newest");
}

}  // namespace

void AddReadCommands(Command program) {
  const std::string prove_help = "Verify the answer up to the validators' certificate";

  Command get = program.Subcommand("get", "Read an account, a record or a client's sequence");
  auto arguments = Declare(get, Get);
  AddKey(get, *arguments);
  get.AddFlag("--prove", arguments->prove, prove_help);

  Command statement = program.Subcommand("statement", "List a key's changes, newest first");
  arguments = Declare(statement, Statement);
  AddKey(statement, *arguments);
  arguments->number = 100;
  statement.Add("--limit", arguments->number, "How many to list, or 0 for all");
  statement.Add("--since", arguments->since, "The oldest version to list");

  Command transaction = program.Subcommand("transaction", "Show a transaction and what it did");
  arguments = Declare(transaction, ShowTransaction);
  transaction.Add("version", arguments->version, "Its version").Required();
  transaction.Add("index", arguments->number, "Its place in that version, from 0")
      .Between(0, UINT32_MAX)
      .Required();
  transaction.AddFlag("--prove", arguments->prove, prove_help);

  Command receipt = program.Subcommand("receipt", "Find how a numbered transaction ended");
  arguments = Declare(receipt, ShowReceipt);
  receipt.Add("client", arguments->name, "The client's name").Named("").Required();
  receipt.Add("sequence", arguments->number, "Its number, from 1").Required();
}

}  // namespace tallyfold
