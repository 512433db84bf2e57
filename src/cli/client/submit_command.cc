// `tallyfold submit`. Before it sends anything, it checks the whole file, and that whatever its
// client name was used for is the start of this file.

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <ranges>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/block_spool.h"
#include "cli/client/payment_run.h"
#include "cli/client/signers.h"
#include "cli/common/target_options.h"
#include "cli/program.h"
#include "node/host/console.h"

namespace tallyfold {
namespace {

struct SubmitArguments {
  TargetArguments target{.timeout = std::chrono::seconds(60)};
  std::string client;
  bool as_blocks = false;
  std::uint64_t resume_after = 0;
  std::string file;
  std::vector<std::string> key_files;
};

using TransactionVisitor = std::function<Status(std::string_view transaction)>;

// Gives the client's next number to each transaction that has none of its own.
Status ForEachNumbered(BlockSpool& spool, std::string_view client,
                       const TransactionVisitor& visit) {
  std::uint64_t sequence = 0;
  std::string numbered;
  return spool.ForEach([&](const ByteList& block, std::size_t /*line_number*/) -> Status {
    for (std::size_t index = 0; index < block.size(); ++index) {
      TF_ASSIGN(Transaction transaction, DecodeTransaction(block[index]));
      if (!transaction.sender && !IsCover(block[index]))
        transaction.sender = Sender{client, ++sequence};
      numbered.clear();
      AppendTransaction(numbered, transaction);
      TF_TRY(visit(numbered));
    }
    return {};
  });
}

// Returns how many transactions will be numbered under the client's name.
Result<std::uint64_t> CheckNumbering(BlockSpool& spool, std::string_view client,
                                     const BlockLimit& limit) {
  std::uint64_t count = 0;
  bool numbered_by_hand = false;
  std::uint64_t batch_left = 0;
  ByteList unit;  // What cannot be split: a transaction, or a cover and its batch.
  const auto check = [&](std::string_view bytes) -> Status {
    TF_ASSIGN(Transaction transaction, DecodeTransaction(bytes));
    if (const auto* cover = std::get_if<Cover>(&transaction.operation)) {
      batch_left = 1 + cover->count;
    } else if (!transaction.sender) {
      transaction.sender = Sender{client, ++count};
      TF_TRY(CheckTransaction(transaction).status());
    } else if (transaction.sender->client == client) {
      numbered_by_hand = true;
    }
    unit.Add(EncodeTransaction(transaction));
    if (batch_left > 0) --batch_left;
    if (batch_left == 0) TF_TRY(limit.Check(CostOf(std::exchange(unit, {}))));
    if (!numbered_by_hand || count == 0) return {};
    return Error(Code::kInvalid, "{} numbers some transactions itself: give another --client",
                 Quote(client));
  };
  TF_TRY(spool.ForEach([&](const ByteList& block, std::size_t line_number) -> Status {
    for (std::size_t index = 0; index < block.size(); ++index) {
      if (const Status fit = check(block[index]); !fit.ok()) {
        return fit.During(fmt::format("line {}: transaction {}", line_number, index + 1));
      }
    }
    return {};
  }));
  return count;
}

Status NameRefusal(Code code, const PaymentRun::Start& start, std::string_view reason) {
  return Error(code,
               "nothing was sent: {} transactions have already run under the name {}, and {}. "
               "If neither this file nor an earlier form of it was sent under that name, give a "
               "new --client NAME. Otherwise part of it may have run, and would run again under "
               "another name",
               start.used, Quote(start.client), reason);
}

// An earlier run's request may be on its way, and would run under any number that is still free.
// Using those up would wreck the rerun of the name's own file, so the doubt stays.
Exit WithFreeNumbers(const Status& refusal, std::uint64_t used, std::uint64_t count) {
  if (used >= count) return refusal;
  const std::string message = fmt::format(
      "{}. An earlier run of this file may yet pay its numbers {} to {}, until they are used. The "
      "same command will not settle that",
      refusal.message(), used + 1, count);
  if (refusal.code() == Code::kMismatch) return Exit::Unsettled(message);
  return Status(refusal.code(), message);
}

// Gives the refusal, unless the name was used for the start of this file.
Result<std::optional<Status>> CheckEarlierUse(BlockSpool& spool, ProvedLedger& ledger,
                                              const PaymentRun::Start& start) {
  std::optional<Status> refusal;
  const auto refuse = [&](Code code, std::string_view reason) {
    return refusal.emplace(NameRefusal(code, start, reason));
  };
  const auto compare = [&](std::string_view transaction) -> Status {
    const Sender sender = SenderOf(transaction).value_or(Sender{});
    if (sender.client != start.client || sender.sequence > start.used) return {};
    const Result<ProvedLedger::Recorded> use = ledger.UseOf(sender, transaction);
    if (use.status().code() == Code::kPruned) {
      return refuse(Code::kPruned,
                    "no node still holds them all, to check that they were this file's");
    }
    TF_TRY(use.status());
    if (use->transaction == transaction) return {};
    return refuse(Code::kMismatch,
                  fmt::format("number {} is in conflict with this file's", sender.sequence));
  };
  const Status status = ForEachNumbered(spool, start.client, compare);
  if (!refusal) TF_TRY(status);
  return refusal;
}

// Refuses a --resume-after that the file or the ledger shows to be false.
Status CheckResumption(BlockSpool& spool, const PaymentRun::Start& start) {
  if (start.resume_after == 0) return {};
  std::uint64_t count = 0;
  const auto too_far = [&](std::string_view reason) {
    return Error(Code::kInvalid,
                 "nothing was sent: no run got as far as --resume-after {}, since {}",
                 start.resume_after, reason);
  };
  TF_TRY(ForEachNumbered(spool, start.client, [&](std::string_view transaction) -> Status {
    const Sender sender = SenderOf(transaction).value_or(Sender{});
    const bool is_new = sender.client == start.client && sender.sequence > start.used;
    if (++count > start.resume_after || !is_new) return {};
    return too_far(fmt::format("transaction {} has not run", count));
  }));
  return count < start.resume_after ? too_far(fmt::format("the file has {} transactions", count))
                                    : Status();
}

// A pruned number that follows a line which has not run is no earlier run's doing. It would stop
// the file partway, so it stops it before anything is sent.
Status CheckOwnNumbers(BlockSpool& spool, ProvedLedger& ledger, const PaymentRun::Start& start) {
  constexpr std::size_t kClientsAtOnce = 5'000;
  // A client's pruned numbers are its lowest.
  std::map<std::string, std::uint64_t> lowest;
  const auto look_up = [&]() -> Status {
    if (lowest.empty()) return {};
    std::vector<std::string_view> clients;
    clients.reserve(lowest.size());
    for (const auto& each : lowest) clients.push_back(each.first);
    TF_ASSIGN(const ProvedLedger::Sequences sequences, ledger.LastSequences(clients));
    auto last = sequences.last.begin();
    for (const auto& [client, sequence] : lowest) {
      if (sequence > *last++) continue;
      TF_TRY(ledger.CheckHeld({client, sequence})
                 .During("nothing was sent: a line's own number was already used"));
    }
    lowest.clear();
    return {};
  };
  bool is_new = false;
  TF_TRY(ForEachNumbered(spool, start.client, [&](std::string_view transaction) -> Status {
    const Sender sender = SenderOf(transaction).value_or(Sender{});
    if (sender.client == start.client) {
      is_new = sender.sequence > start.used;
    } else if (is_new && sender.sequence > 0) {
      const auto known = lowest.try_emplace(std::string(sender.client), sender.sequence).first;
      known->second = std::min(known->second, sender.sequence);
    }
    return lowest.size() < kClientsAtOnce ? Status() : look_up();
  }));
  return look_up();
}

// A node that was sent a request can pass it on after refusing it, so no exit code may say that
// nothing can run.
Exit AfterRefusal(const Status& refusal) {
  if (refusal.code() == Code::kInvalid || refusal.code() == Code::kDenied) {
    return Exit::Unsettled(refusal.ToString());
  }
  return Status(Code::kUnavailable, refusal.message());
}

// An unsigned line is not final, since a signed copy can still run. An error of the run's own comes
// first. A line that is out of order has failed like any other, so it only gets a note.
Status RequireFinal(const Status& status, const PaymentRun::Tally& tally) {
  const auto count = [&](Outcome outcome) {
    return std::ranges::count(std::views::values(tally.left_free), outcome);
  };
  if (const auto lines = count(Outcome::kOutOfOrder); lines > 0) {
    PrintNote(fmt::format(
        "{} transactions were out of order, and used no number. If they are sent again after the "
        "missing numbers, they will run.",
        lines));
  }
  const auto lines = count(Outcome::kUnsigned);
  if (lines == 0) return status;
  const std::string message = fmt::format(
      "{} transactions have not run, and can yet run while their numbers are free. A line is "
      "unsigned if its client is owned and it has no good cover. --sign covers none that is out of "
      "order, and replaces no cover",
      lines);
  if (status.ok()) return {Code::kDenied, message};
  PrintNote(message + ".");
  return status;
}

Exit SubmitBlocks(BlockSpool& spool, const ClientOptions& nodes, ProvedLedger& ledger,
                  const BlockLimit& limit) {
  TF_TRY(spool.ForEach([&](const ByteList& block, std::size_t line_number) {
    return limit.Check(CostOf(block)).During(fmt::format("line {}", line_number));
  }));
  TF_ASSIGN(const ProvedLedger::Sequences newest, ledger.LastSequences({}));
  PaymentRun run(nodes, ledger, limit, {.version = newest.version});
  Status status = spool.ForEach([&](const ByteList& block, std::size_t line_number) {
    return run.SendBlock(block).During(fmt::format("line {}", line_number));
  });
  status = RequireFinal(status, run.tally());
  return run.tally().refused ? AfterRefusal(status) : status;
}

Exit SubmitNumbered(const SubmitArguments& arguments, BlockSpool& spool, const ClientOptions& nodes,
                    ProvedLedger& ledger, const BlockLimit& limit, PaymentRun::Start start) {
  const bool is_default_name = arguments.client.empty();
  std::vector<std::string> names{is_default_name ? ToHex(spool.hash()) : arguments.client};
  TF_TRY(CheckName("client", names.front()));
  const Result<std::uint64_t> count = CheckNumbering(spool, names.front(), limit);
  TF_TRY(count.status().During(arguments.file));

  // Releases before 0.3.0 ran a file under the hash of its bytes, and 0.4.0 hashed its covers too.
  // It goes on under whichever name it has got furthest with.
  if (is_default_name && *count > 0) {
    names.push_back(ToHex(spool.file_hash()));
    if (spool.hash_with_covers() != spool.hash()) names.push_back(ToHex(spool.hash_with_covers()));
  }
  const std::vector<std::string_view> views(names.begin(), names.end());
  TF_ASSIGN(const ProvedLedger::Sequences newest, ledger.LastSequences(views));
  const auto used = std::ranges::max_element(newest.last);
  const std::string& name = names[used - newest.last.begin()];
  start.version = newest.version;
  if (*count > 0) {
    start.client = name;
    start.used = *used;
  }
  if (!start.signers.empty() && start.used < *count) {
    TF_TRY(CheckSigners(ledger, name, start.signers).During("nothing was sent"));
  }
  if (start.used > *count) {
    return NameRefusal(Code::kMismatch, start,
                       fmt::format("that is in conflict with this file of {}", *count));
  }
  // The default name fixes the content.
  if (start.used > 0 && !is_default_name) {
    TF_ASSIGN(const std::optional<Status> refusal, CheckEarlierUse(spool, ledger, start));
    if (refusal) return WithFreeNumbers(*refusal, start.used, *count);
  }

  start.resume_after = arguments.resume_after;
  TF_TRY(CheckResumption(spool, start));

  PaymentRun run(nodes, ledger, limit, start);
  Status status = start.used < *count ? CheckOwnNumbers(spool, ledger, start) : Status();
  if (status.ok()) status = ForEachNumbered(spool, name, std::bind_front(&PaymentRun::Add, &run));
  if (status.ok()) status = run.Finish();
  const PaymentRun::Tally& tally = run.tally();
  if (tally.pruned > 0) {
    PrintNote(fmt::format(
        "{} transactions had run before, so long ago that no node can show their outcomes. "
        "Their lines say null.",
        tally.pruned));
  }
  status = RequireFinal(status, tally);
  if (status.ok() && tally.printed == 0) PrintNote("The file holds no transactions.");
  if (tally.refused && status.code() != Code::kUnavailable) return AfterRefusal(status);
  if (status.code() == Code::kUnavailable) {
    return Error(status.code(), "{}. The same command finishes the file, and pays nobody twice{}",
                 status.message(),
                 is_default_name || *count == 0
                     ? ""
                     : ". But under --client it refuses once earlier lines are pruned: then send "
                       "the rest with that \"client\" and their own \"sequence\" in each line");
  }
  if (tally.conflict_under_name && status.code() == Code::kMismatch) {
    return WithFreeNumbers(status, run.used(), *count);
  }
  // Correcting a line changes the default name, and with it every other line's number. Even if none
  // of those has run, an earlier run's request may be on its way.
  const bool may_be_corrected = tally.conflict_of_own_number || status.code() == Code::kPruned;
  if (may_be_corrected && is_default_name && *count > 0) {
    return Error(status.code(),
                 "{}. If you correct the file, send it with --client {}, so that the lines with no "
                 "number of their own keep theirs and are not paid twice. {} of those have run",
                 status.message(), name, run.used());
  }
  if (!status.ok() || !is_default_name || tally.printed == 0 ||
      tally.replayed + tally.unknown < tally.printed)
    return status;
  return Error(Code::kExists,
               "all {} transactions had run before, so nobody was paid now. To pay again, give {}",
               tally.printed, *count > 0 ? "a new --client NAME" : "them new sequence numbers");
}

// Refuses what any node would, while it is still sure that nothing can run.
Status CheckOperations(const SubmitArguments& arguments, BlockSpool& spool, ProvedLedger& ledger) {
  std::array<Status, kNewestRules> refusals;  // By each earlier number of rules.
  TF_TRY(spool.ForEach([&](const ByteList& block, std::size_t line_number) {
    const auto located = [&](const Status& status) {
      return status.ok() ? status
                         : status.During(fmt::format("{}: line {}", arguments.file, line_number));
    };
    for (std::uint64_t rules = 0; rules < refusals.size(); ++rules) {
      if (refusals[rules].ok()) refusals[rules] = located(CheckUnderRules(block, rules));
    }
    return located(CheckSubmitted(block, arguments.as_blocks));
  }));
  if (refusals[0].ok() && !arguments.key_files.empty()) {
    refusals[0] =
        Error(Code::kInvalid, "--sign needs settlement rules 1, which this ledger does not have");
  }
  if (refusals[0].ok()) return {};
  v1::Key key;
  key.set_rules(true);
  return ledger.JudgeNewest({}, [&](const ProvedLedger::Sequences& newest) -> Status {
    TF_ASSIGN(const ProvedLedger::ProvedEntry proved, ledger.EntryAt(newest.version, key));
    const std::uint64_t rules = proved.entry.rules().number();
    return rules < refusals.size() ? refusals[rules] : Status();
  });
}

Exit Submit(const SubmitArguments& arguments) {
  if (arguments.as_blocks && arguments.resume_after > 0) {
    return Error(Code::kInvalid,
                 "--as-blocks sends every line again, so it takes no --resume-after");
  }
  if (arguments.as_blocks && !arguments.key_files.empty()) {
    return Error(Code::kInvalid,
                 "--as-blocks sends the lines as written, so cover them with `sign`, not --sign");
  }
  PaymentRun::Start start;
  TF_ASSIGN(start.signers, LoadSigners(arguments.key_files));
  TF_ASSIGN(Target target, ResolveTarget(arguments.target));
  const BlockLimit limit = target.network.block_limit();
  // Without --as-blocks a line may be sent in parts, so a small network does not shorten it.
  const std::uint64_t line_keys = std::max(limit.most_keys(), BlockLimit().most_keys());
  TF_ASSIGN(BlockSpool spool, BlockSpool::Read(arguments.file, line_keys));
  target.client.patience = arguments.target.timeout;
  target.client.outlast_outages = true;
  TF_ASSIGN(Genesis genesis, target.network.ToGenesis());
  start.ledger = genesis.LedgerHash();
  ProvedLedger ledger(std::move(genesis), target.client, target.TrustedNodes());
  ledger.SpareProofOfOpening();
  TF_TRY(CheckOperations(arguments, spool, ledger));
  const ClientOptions nodes = target.FirstNodes(target.submitting_nodes);
  if (!arguments.as_blocks)
    return SubmitNumbered(arguments, spool, nodes, ledger, limit, std::move(start));
  if (!arguments.client.empty()) {
    PrintNote("--as-blocks sends the lines as written, so --client numbers nothing.");
  }
  return SubmitBlocks(spool, nodes, ledger, limit);
}

}  // namespace

void AddSubmitCommand(Command program) {
  Command command = program.Subcommand("submit", "Send a file of transactions to a cluster");
  const auto arguments = std::make_shared<SubmitArguments>();
  command.Add("file", arguments->file, "JSON Lines, or - for standard input")
      .Named("FILE")
      .Required();
  AddTargetOptions(command, arguments->target);
  command.Add("--client", arguments->client, "Number them under this name, not under their hash")
      .Named("NAME");
  command
      .Add("--resume-after", arguments->resume_after,
           "An earlier run printed this many lines, with no conflict")
      .Named("LINE");
  command.Add("--sign", arguments->key_files, "Sign with this key. Repeat it for cosigners")
      .Named("KEYFILE")
      .OneEach();
  command.AddFlag("--as-blocks", arguments->as_blocks,
                  "Make each line exactly one version, as written");
  command.Run([arguments] { return Submit(*arguments); });
}

}  // namespace tallyfold
