// `tallyfold chaos`: recording clients, with seeded faults or with faults from outside.

#include <algorithm>
#include <atomic>
#include <csignal>

#include "base/check.h"
#include "base/text.h"
#include "cli/lab/cluster_change.h"
#include "cli/operator/survey.h"
#include "cli/program.h"
#include "lab/chaos/ending.h"
#include "lab/chaos/host_rounds.h"
#include "lab/chaos/nemesis.h"
#include "lab/chaos/readers.h"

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
  Duration round = 90s;
  std::vector<std::string> faults;
  bool change_members = false;
};

// With `all`, a member that runs on another host is an error.
Result<Machines> FindMachines(const Path& cluster, const Network& network, bool all) {
  Machines machines;
  for (MemberIndex member = 0; member < network.members.size(); ++member) {
    Result<Machine> machine = Machine::Find(cluster, network, network.members[member]);
    if (!all && machine.status().code() == Code::kNotFound) continue;
    TF_ASSIGN(machines[member], std::move(machine));
  }
  if (machines.empty()) {
    return Error(Code::kInvalid, "{} holds no member: name this host's own directory",
                 cluster.string());
  }
  return machines;
}

Result<Target> FindTarget(const Arguments& arguments) {
  TF_ASSIGN(Target target, ResolveTarget({.cluster = arguments.cluster}));
  const OpeningState& opening = target.network.opening;
  if (opening.generated_accounts < 2 || opening.generated_records > 0 ||
      !opening.accounts.empty() || !opening.records.empty() || !opening.clients.empty()) {
    return Error(Code::kInvalid,
                 "the genesis must hold generated accounts and nothing else: make the cluster with "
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
  Json founders = Json::array();
  for (const Member& entry : network.entries) {
    if (entry.role == Role::kValidator) founders.push_back(ToHex(entry.key->view()));
  }
  const Rules& rules = network.opening.rules;
  const Json run = {{"format", 1},
                    {"seed", arguments.seed},
                    {"rate", arguments.rate},
                    {"injects", injects},
                    {"prefix", workload.prefix()},
                    {"ledger", network.ledger_id},
                    {"accounts", network.opening.generated_accounts},
                    {"balance", network.opening.generated_balance},
                    {"digits", network.opening.generated_names.digits},
                    {"rules", rules.number > 0 ? ToHex(EncodeRules(rules)) : ""},
                    {"founders", founders},
                    {"members", members}};
  TF_TRY(MakeDirectories(arguments.record));
  return WriteNewFile(Path(arguments.record) / "run.json", run.dump() + "\n");
}

Status CheckFaultsAllowed(const Path& cluster, const Network& network, const Machines& machines) {
  std::vector<const Member*> members;
  members.reserve(machines.size());
  for (const auto& [member, machine] : machines) members.push_back(&network.members[member]);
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
  if (arguments.change_members) kinds.push_back(NewKeyFault());
  return kinds;
}

KeyChanger KeyChangerOf(const Path& cluster, CardBook& book) {
  return {.change = [cluster](const std::string& name) -> Status {
            TF_ASSIGN(const ClusterChange change, ClusterChange::OfKey(cluster, name));
            return change.Submit(kCallTimeout);
          },
          .install = [cluster, &book](const std::string& name) -> Result<PublicKey> {
            TF_ASSIGN(const ClusterChange change, ClusterChange::OfKey(cluster, name));
            TF_TRY(change.Rekey());
            TF_ASSIGN(const Network now, LoadClusterNetwork(cluster));
            book.Adopt(now.cards->chain());
            for (const Card& card : now.cards->OwnCards()) book.Learn(card);
            TF_ASSIGN(const SigningKey key, LoadSigningKey(cluster / name / kSigningKeyFile));
            return key.public_key();
          }};
}

// A change to the same validators takes every step of any other, and leaves them all to the faults.
void EndEpochs(Arena& arena, const Path& cluster, Duration gap, Dice dice) {
  while (!arena.session.Await(dice.Between(0s, 6 * gap), [&] { return arena.healing.load(); })) {
    const Result<ClusterChange> change = ClusterChange::OfMembers(cluster, {}, {});
    const Status status = change.ok() ? change->Submit(kCallTimeout) : change.status();
    arena.session.notes().Add("change", "", {{"result", status.ToString()}});
  }
}

// The first signal ends the run as if its time were up, and a second ends the process.
void CatchInterrupts() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal*/) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
}

// Other hosts may still be starting. A node that never serves fails the checks at the end.
void AwaitServing(Session& session, Duration patience) {
  std::vector<MemberIndex> waiting = session.nodes();
  const auto serves = [&](MemberIndex node) {
    const auto status = session.Send(node, &v1::Ledger::Stub::GetStatus, v1::GetStatusRequest());
    return status.ok() && status->state() == "serving";
  };
  session.Await(patience, [&] {
    while (!waiting.empty() && serves(waiting.back())) waiting.pop_back();
    return waiting.empty();
  });
}

void WatchUntilDone(Session& session, const Writers& writers, const LedgerCopy& ledger,
                    double seconds) {
  const Time began = session.runtime().Now();
  const Time end = began + std::chrono::round<Duration>(seconds * 1s);
  const auto over = [&] { return interrupted || ledger.lost() || session.runtime().Now() > end; };
  while (!session.Await(5s, over)) {
    const Writers::Progress progress = writers.progress();
    ShowProgress(fmt::format("{:4} s  {:9} acknowledged, up to version {}",
                             (session.runtime().Now() - began) / 1s, progress.transactions,
                             progress.version));
  }
  EndProgress();
  if (ledger.lost()) PrintLine("Ending early: the nodes pruned a version before it was recorded");
}

Status Run(const Arguments& arguments, bool injects) {
  TF_ASSIGN(Target target, FindTarget(arguments));
  Machines machines;
  if (injects) {
    TF_ASSIGN(machines, FindMachines(arguments.cluster, target.network, true));
    TF_TRY(CheckFaultsAllowed(arguments.cluster, target.network, machines));
  }
  const std::string prefix = fmt::format("{:06x}-", NewRealRuntime()->Random() >> 40);
  std::optional<Banks> banks;
  if (const Rules& rules = target.network.opening.rules; rules.number > 0) {
    TF_ASSIGN(const Genesis genesis, target.network.ToGenesis());
    banks.emplace(prefix, genesis.LedgerHash(), rules);
  }
  const Workload workload(prefix, target.network.opening.generated_accounts,
                          target.network.opening.generated_names, arguments.clients,
                          std::move(banks));
  TF_TRY(DescribeRun(arguments, target.network, workload, injects));
  const Path record = arguments.record;
  Session session(std::move(target), record / "calls.gz", record / "notes.jsonl");
  // The members that it restarts become its children, and nothing waits for them.
  std::signal(SIGCHLD, SIG_IGN);
  AwaitServing(session, arguments.patience);
  CatchInterrupts();

  Dice dice(arguments.seed);
  session.notes().Add("began", "");
  LedgerCopy ledger(session, arguments.record, dice.Fork());
  Writers writers(session, workload, arguments.rate, dice.Fork());
  std::uint64_t last = 0;
  {
    const Readers readers(session, workload, writers, arguments.read_rate, dice.Fork());
    Arena arena{session, machines, &writers, arguments.patience};
    arena.keys = KeyChangerOf(arguments.cluster, *session.network().cards);
    std::optional<Nemesis> nemesis;
    if (injects) nemesis.emplace(arena, ChosenKinds(arguments), arguments.gap, dice.Fork());
    std::unique_ptr<Thread> changes;
    if (arguments.change_members) {
      changes = session.runtime().Spawn("changes", [&, own = dice.Fork()] {
        EndEpochs(arena, arguments.cluster, arguments.gap, own);
      });
    }
    WatchUntilDone(session, writers, ledger, arguments.seconds);
    session.notes().Add("healing", "");
    nemesis.reset();
    changes.reset();
    session.notes().Add("healed", "");
    writers.Finish(arguments.patience);
    last = AwaitConvergence(session, arguments.patience);
  }
  session.Await(arguments.patience, [&] { return ledger.lost() || ledger.size() > last; });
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

// No two hosts run one member, so their notes can be copied into one record.
Result<Path> NewHostNotes(const Arguments& arguments, const Machines& machines) {
  TF_TRY(MakeDirectories(arguments.record));
  const std::string member = machines.begin()->second.directory().filename();
  return Path(arguments.record) / fmt::format("notes-{}-{}.jsonl", member, Timestamp());
}

Status StrikeHost(const Arguments& arguments) {
  TF_ASSIGN(Target target, FindTarget(arguments));
  TF_ASSIGN(const Machines machines, FindMachines(arguments.cluster, target.network, false));
  TF_TRY(CheckFaultsAllowed(arguments.cluster, target.network, machines));
  TF_ASSIGN(const Path notes, NewHostNotes(arguments, machines));
  // The checker compares the times of calls closely, so it takes only those of the observer.
  Session session(std::move(target), "/dev/null", notes);
  std::signal(SIGCHLD, SIG_IGN);
  CatchInterrupts();
  TF_TRY(PlayRounds(session, machines,
                    {.kinds = ChosenKinds(arguments),
                     .duration = std::chrono::round<Duration>(arguments.seconds * 1s),
                     .round = arguments.round,
                     .gap = arguments.gap,
                     .patience = arguments.patience,
                     .seed = arguments.seed},
                    interrupted));
  return session.notes().Close();
}

Status Collect(const Arguments& arguments) {
  TF_ASSIGN(const Network network, LoadClusterNetwork(arguments.cluster));
  TF_ASSIGN(const auto machines, FindMachines(arguments.cluster, network, false));
  TF_ASSIGN(const Path path, NewHostNotes(arguments, machines));
  NoteFile notes(path);
  TF_TRY(RecordFinalDisks(machines, notes));
  return notes.Close();
}

void AddRunOptions(Command& command, Arguments& arguments) {
  command.Add("--seconds", arguments.seconds, "How long to run").Between(0.01, 1e7);
  command.Add("--seed", arguments.seed, "Picks the traffic and the faults");
  command.Add("--patience", arguments.patience, "How long the network may take to converge");
}

void AddClientOptions(Command& command, Arguments& arguments) {
  command.Add("--rate", arguments.rate, "Transactions a second").Between(1, 1e7);
  command.Add("--read-rate", arguments.read_rate, "About this many reads a second").Between(1, 1e5);
  command.Add("--clients", arguments.clients, "Each has one submission in flight").Between(1, 1024);
}

void AddFaultOptions(Command& command, Arguments& arguments) {
  command.Add("--gap", arguments.gap, "The mean time from one fault's start to the next's");
  std::vector<std::string> kinds;
  for (const FaultKind& kind : FaultKinds()) kinds.emplace_back(kind.name);
  command.Add("--faults", arguments.faults, "Only these kinds").OneOf(kinds);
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
  AddRunOptions(run, *arguments);
  AddClientOptions(run, *arguments);
  AddFaultOptions(run, *arguments);
  run.AddFlag("--change-members", arguments->change_members,
              "End epochs and replace keys amid the faults");
  run.Run([arguments] { return chaos::Run(*arguments, true); });

  Command observe = declare("observe", "Only run the clients, while others inject the faults");
  AddRunOptions(observe, *arguments);
  AddClientOptions(observe, *arguments);
  observe.Run([arguments] { return chaos::Run(*arguments, false); });

  Command strike = declare("strike", "Break this host's members, while another host observes");
  AddRunOptions(strike, *arguments);
  AddFaultOptions(strike, *arguments);
  strike.Add("--round", arguments->round, "How often all the hosts strike together");
  strike.Run([arguments] { return chaos::StrikeHost(*arguments); });

  declare("collect", "Stop this host's members, and record their disks").Run([arguments] {
    return chaos::Collect(*arguments);
  });
}

}  // namespace tallyfold
