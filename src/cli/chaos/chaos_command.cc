// `tallyfold chaos`: recording clients, with seeded faults or with faults from outside.

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/check.h"
#include "base/text.h"
#include "cli/chaos/ending.h"
#include "cli/chaos/nemesis.h"
#include "cli/chaos/readers.h"
#include "cli/cluster/survey.h"
#include "cli/program.h"

namespace tallyfold::chaos {
namespace {

std::atomic<bool> interrupted = false;

struct Arguments {
  std::string cluster;
  std::string record;
  double seconds = 60;
  double rate = 1'000;
  double read_rate = 400;
  std::uint64_t clients = 32;
  std::uint64_t seed = 1;
  Duration patience = 2min;
  Duration gap = 1s;
  std::vector<std::string> faults;
};

// With `all`, a member that runs on another host is an error.
Result<std::vector<Machine>> FindMachines(const Path& cluster, const Network& network, bool all) {
  std::vector<Machine> machines;
  for (const Member& member : network.members) {
    Result<Machine> machine = Machine::Find(cluster, network, member);
    if (!all && machine.status().code() == Code::kNotFound) continue;
    TF_ASSIGN(machines.emplace_back(), std::move(machine));
  }
  return machines;
}

Result<Target> FindTarget(const Arguments& arguments) {
  TF_ASSIGN(Target target, ResolveTarget({.cluster = arguments.cluster}));
  const OpeningState& opening = target.network.opening;
  if (opening.generated_accounts < 2 || opening.generated_records > 0 ||
      !opening.accounts.empty() || !opening.records.empty()) {
    return Error(Code::kInvalid,
                 "the genesis must hold numbered accounts and nothing else: make the cluster with "
                 "--accounts N");
  }
  return target;
}

Status DescribeRun(const Arguments& arguments, const Network& network, const Workload& workload,
                   bool injects) {
  Json members = Json::array();
  for (const Member& member : network.members) {
    members.push_back({{"name", member.endpoint.name},
                       {"role", RoleName(member.role)},
                       {"key", member.key ? ToHex(member.key->view()) : ""}});
  }
  const Json run = {{"format", 1},
                    {"seed", arguments.seed},
                    {"rate", arguments.rate},
                    {"injects", injects},
                    {"prefix", workload.prefix()},
                    {"ledger", network.ledger_id},
                    {"accounts", network.opening.generated_accounts},
                    {"balance", network.opening.generated_balance},
                    {"members", members}};
  TF_TRY(MakeDirectories(arguments.record));
  return WriteNewFile(Path(arguments.record) / "run.json", run.dump() + "\n");
}

Status CheckFaultsAllowed(const Path& cluster, const Network& network) {
  std::vector<const Member*> members;
  members.reserve(network.members.size());
  for (const Member& member : network.members) members.push_back(&member);
  for (const Sighting& sighting : Survey(cluster, members)) {
    if (sighting.status.process().faults_allowed()) continue;
    return Error(Code::kDenied, "{} is {}, and takes no faults: use `cluster up --allow-faults`",
                 sighting.member->endpoint.name, sighting.state);
  }
  return {};
}

std::vector<FaultKind> ChosenKinds(const Arguments& arguments) {
  std::vector<FaultKind> kinds;
  for (const FaultKind& kind : FaultKinds()) {
    if (arguments.faults.empty() || std::ranges::count(arguments.faults, kind.name) > 0) {
      kinds.push_back(kind);
    }
  }
  return kinds;
}

// The first signal ends the run as if its time were up, and a second ends the process.
void CatchInterrupts() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

void WatchUntilDone(Session& session, const Writers& writers, double seconds) {
  const Time began = session.runtime().Now();
  const Time end = began + std::chrono::round<Duration>(seconds * 1s);
  const auto over = [&] { return interrupted || session.runtime().Now() > end; };
  while (!session.Await(5s, over)) {
    const Writers::Progress progress = writers.progress();
    ShowProgress(fmt::format("{:4} s  {:9} acknowledged, up to version {}",
                             (session.runtime().Now() - began) / 1s, progress.transactions,
                             progress.version));
  }
  EndProgress();
}

Status Run(const Arguments& arguments, bool injects) {
  TF_ASSIGN(Target target, FindTarget(arguments));
  std::vector<Machine> machines;
  if (injects) {
    TF_ASSIGN(machines, FindMachines(arguments.cluster, target.network, true));
    TF_TRY(CheckFaultsAllowed(arguments.cluster, target.network));
  }
  const Workload workload(fmt::format("{:06x}-", NewRealRuntime()->Random() >> 40),
                          target.network.opening.generated_accounts, arguments.clients);
  TF_TRY(DescribeRun(arguments, target.network, workload, injects));
  Session session(std::move(target), arguments.record);
  // The members that it restarts become its children, and nothing waits for them.
  std::signal(SIGCHLD, SIG_IGN);
  CatchInterrupts();

  Dice dice(arguments.seed);
  session.notes().Add("began", "");
  LedgerCopy ledger(session, arguments.record, dice.Fork());
  Writers writers(session, workload, arguments.rate, dice.Fork());
  std::uint64_t last = 0;
  {
    const Readers readers(session, workload, writers, arguments.read_rate, dice.Fork());
    Arena arena{session, machines, writers, arguments.patience};
    std::optional<Nemesis> nemesis;
    if (injects) nemesis.emplace(arena, ChosenKinds(arguments), arguments.gap, dice.Fork());
    WatchUntilDone(session, writers, arguments.seconds);
    session.notes().Add("healing", "");
    nemesis.reset();
    session.notes().Add("healed", "");
    writers.Finish(arguments.patience);
    last = AwaitConvergence(session, arguments.patience);
  }
  session.Await(arguments.patience, [&] { return ledger.size() > last; });
  const std::uint64_t transactions = writers.progress().transactions;
  RecordFinalLedgers(session, workload, last, arguments.patience);
  TF_TRY(ledger.Close());
  TF_TRY(session.calls().Close());
  TF_TRY(RecordFinalDisks(machines, session.notes()));
  session.notes().Add("ended", "");
  TF_TRY(session.notes().Close());
  PrintLine(fmt::format("Recorded {} acknowledged transactions and {} versions in {}", transactions,
                        last, arguments.record));
  return {};
}

Status Collect(const Arguments& arguments) {
  TF_ASSIGN(const Network network, LoadClusterNetwork(arguments.cluster));
  TF_ASSIGN(const auto machines, FindMachines(arguments.cluster, network, false));
  TF_TRY(MakeDirectories(arguments.record));
  NoteFile notes(Path(arguments.record) / fmt::format("notes-{}.jsonl", Timestamp()));
  TF_TRY(RecordFinalDisks(machines, notes));
  return notes.Close();
}

void AddClientOptions(Command& command, Arguments& arguments) {
  command.Add("--seconds", arguments.seconds, "How long to run").Between(0.01, 1e7);
  command.Add("--rate", arguments.rate, "Transactions a second").Between(1, 1e7);
  command.Add("--read-rate", arguments.read_rate, "About this many reads a second").Between(1, 1e5);
  command.Add("--clients", arguments.clients, "Each has one submission in flight").Between(1, 1024);
  command.Add("--seed", arguments.seed, "Picks the traffic and the faults");
  command.Add("--patience", arguments.patience, "How long the network may take to converge");
}

}  // namespace
}  // namespace tallyfold::chaos

namespace tallyfold {

void AddChaosCommands(Command program) {
  Command group = program.Group("chaos", "Record a test network through faults, for the checker");
  const auto arguments = std::make_shared<chaos::Arguments>();
  const auto declare = [&](const std::string& name, const std::string& description) {
    Command command = group.Subcommand(name, description);
    command.Add("--cluster", arguments->cluster, "The cluster's directory").Named("DIR").Required();
    command.Add("--record", arguments->record, "Where the record goes").Named("DIR").Required();
    return command;
  };

  Command run = declare("run", "Break a cluster on this machine under load, then stop it");
  AddClientOptions(run, *arguments);
  run.Add("--gap", arguments->gap, "The mean time from one fault's start to the next's");
  std::vector<std::string> kinds;
  for (const chaos::FaultKind& kind : chaos::FaultKinds()) kinds.emplace_back(kind.name);
  run.Add("--faults", arguments->faults, "Only these kinds").OneOf(kinds);
  run.Run([arguments] { return chaos::Run(*arguments, true); });

  Command observe = declare("observe", "Only run the clients, while others inject the faults");
  AddClientOptions(observe, *arguments);
  observe.Run([arguments] { return chaos::Run(*arguments, false); });

  declare("collect", "Stop this host's members, and record their disks").Run([arguments] {
    return chaos::Collect(*arguments);
  });
}

}  // namespace tallyfold
