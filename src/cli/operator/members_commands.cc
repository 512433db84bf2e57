// `tallyfold members`: who validates, and the signed changes to that.

#include <fmt/format.h>

#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "cli/common/rules_options.h"
#include "cli/common/target_options.h"
#include "cli/operator/departure.h"
#include "cli/operator/member_change.h"
#include "cli/program.h"
#include "node/host/console.h"
#include "node/host/programs.h"

namespace tallyfold {
namespace {

struct MembersArguments {
  TargetArguments target;
  std::vector<std::string> files;
  std::string file;
  std::vector<std::string> added;
  std::vector<std::string> removed;
  RulesArguments rules;
  std::optional<std::uint64_t> protocol;
  std::string keys;
  bool json = false;
  bool yes = false;
  bool last_copy = false;
};

void PrintMembers(const Network& network, bool json) {
  const MemberChain chain = network.cards->chain();
  const ValidatorSet& set = chain.newest();
  const std::span validators = std::span(network.members).first(set.validators.size());
  if (json) {
    Json list = Json::array();
    for (const auto& member : validators) {
      const std::string& address = member.endpoint.address;
      list.push_back({{"name", member.endpoint.name},
                      {"address", address.empty() ? Json() : Json(address)},
                      {"public_key", ToHex(member.key->view())}});
    }
    return PrintJson({{"epoch", Number(set.epoch)},
                      {"version", Number(chain.floor())},
                      {"rules", set.rules.number},
                      {"protocol", ProtocolOf(chain)},
                      {"quorum", set.quorum()},
                      {"validators", list}});
  }
  PrintLine(fmt::format(
      "Epoch {}, since version {}: {} validators, a quorum of {}, and settlement rules {}",
      Number(set.epoch), Number(chain.floor()), validators.size(), set.quorum(), set.rules.number));
  for (const Member& member : validators) {
    const std::string& address = member.endpoint.address;
    PrintLine(fmt::format("{:20} {:21} {}", member.endpoint.name,
                          address.empty() ? "(no card yet)" : address, ToHex(member.key->view())));
  }
}

Status Show(const MembersArguments& arguments) {
  TF_ASSIGN(const Target target, ResolveNewest(arguments.target));
  if (arguments.files.empty()) {
    PrintMembers(target.network, arguments.json);
    return {};
  }
  if (arguments.json) return Error(Code::kInvalid, "--json shows the validators, and no proposal");
  TF_ASSIGN(const Proposal proposal, Proposal::Load(arguments.files));
  TF_TRY(proposal.ToNextChange(target.network).status());
  PrintLine(proposal.Describe(target.network));
  return {};
}

Status Propose(const MembersArguments& arguments) {
  TF_ASSIGN(const Target target, ResolveNewest(arguments.target));
  const Network& network = target.network;
  Proposal proposal = Proposal::After(network);
  for (const std::string& name : arguments.removed) {
    TF_ASSIGN(const NodeId place, network.Find(name));
    proposal.removed.push_back({name, network.members[Number(place)].key.value_or(PublicKey())});
  }
  for (const std::string& file : arguments.added) {
    TF_ASSIGN(const Member member, LoadEntry(file));
    proposal.added.push_back({member.endpoint.name, *member.key});
  }
  RulesArguments wanted = arguments.rules;
  if (wanted.number > 0) proposal.rules = wanted.number;
  if (wanted.number == 0) wanted.number = network.cards->chain().newest().rules.number;
  TF_ASSIGN(const Rules rules, wanted.Parse());
  proposal.registrar = rules.registrar;
  proposal.protocol = arguments.protocol;
  if (proposal.added.empty() && proposal.removed.empty() && !proposal.rules &&
      !proposal.registrar && !proposal.protocol) {
    return Error(Code::kInvalid, "give --add, --remove, --rules, --registrar or --protocol");
  }
  TF_TRY(proposal.ToNextChange(network).status());
  // A proposal may be written out of the network's reach, since submitting it checks again.
  const Status stays =
      arguments.last_copy ? Status() : CheckHistoryStays(target, proposal, Assurance::kWord);
  if (stays.code() != Code::kUnavailable) TF_TRY(stays);
  TF_TRY(WriteNewFile(arguments.file, proposal.Format()));
  PrintLine(proposal.Describe(network));
  return {};
}

Status Sign(const MembersArguments& arguments) {
  TF_ASSIGN(Proposal proposal, Proposal::Load({&arguments.file, 1}));
  TF_ASSIGN(const Target target, ResolveNewest(arguments.target));
  const Network& network = target.network;
  TF_TRY(proposal.ToNextChange(network).status());
  PrintLine(proposal.Describe(network));
  TF_TRY(Confirm("A signature cannot be taken back, and holds until some change takes effect.",
                 arguments.yes));
  if (arguments.keys.empty()) {
    TF_TRY(SignAsMember(network, arguments.target, proposal));
  } else {
    TF_ASSIGN(const SigningKey key, LoadSigningKey(Path(arguments.keys) / kSigningKeyFile));
    TF_TRY(SignWithKey(network, key, proposal));
  }
  TF_TRY(ReplaceFile(arguments.file, proposal.Format()));
  PrintLine(fmt::format("Added your signature to {}.", arguments.file));
  return {};
}

Status SubmitFiles(const MembersArguments& arguments) {
  TF_ASSIGN(const Proposal proposal, Proposal::Load(arguments.files));
  TF_ASSIGN(const Target target, ResolveNewest(arguments.target));
  if (!arguments.last_copy) TF_TRY(CheckHistoryStays(target, proposal));
  TF_ASSIGN(const Version version, SubmitProposal(target, proposal, arguments.target.timeout));
  if (arguments.json) {
    PrintJson({{"epoch", Number(proposal.epoch)}, {"version", Number(version)}});
  } else {
    PrintLine(fmt::format("The change at version {} has begun epoch {}. Take a backup now.",
                          Number(version), Number(proposal.epoch)));
  }
  return {};
}

Status TakeNewKeys(const MembersArguments& arguments) {
  TF_TRY(Rekey(arguments.target, arguments.keys));
  PrintLine("The new keys are in place, and the old ones are gone. Start the member.");
  return {};
}

}  // namespace

void AddMembersCommands(Command program) {
  Command group = program.Group("members", "See and change the validators and the rules");
  const auto arguments = std::make_shared<MembersArguments>();
  const auto declare = [&](const std::string& name, const std::string& description,
                           Status (*action)(const MembersArguments&)) {
    Command command = group.Subcommand(name, description);
    AddTargetOptions(command, arguments->target);
    command.Run([arguments, action] { return action(*arguments); });
    return command;
  };

  Command show = declare("show", "List the validators, or say what a proposal changes", Show);
  show.Add("proposal", arguments->files, "Any copies of one proposal").Named("FILE");
  show.AddFlag("--json", arguments->json, "Print JSON");

  Command propose = declare("propose", "Write a proposal for the operators to sign", Propose);
  propose.Add("proposal", arguments->file, "The new file").Named("FILE").Required();
  propose.Add("--add", arguments->added, "A new validator's member.toml").Named("FILE").OneEach();
  propose.Add("--remove", arguments->removed, "A validator that leaves").Named("NAME").OneEach();
  AddRulesOptions(propose, arguments->rules);
  propose.Add("--protocol", arguments->protocol, "That of the release which members have staged")
      .Named("N");

  Command sign = declare("sign", "Add this member's signature to a proposal", Sign);
  sign.Add("proposal", arguments->file, "Your copy").Named("FILE").Required();
  sign.Add("--keys", arguments->keys, "Sign with the new keys there instead").Named("DIR");
  sign.AddFlag("--yes", arguments->yes, "Do not ask");

  Command submit = declare("submit", "Make a signed proposal take effect", SubmitFiles);
  submit.Add("proposal", arguments->files, "The signed copies").Named("FILE").Required();
  submit.AddFlag("--json", arguments->json, "Print JSON");
  for (Command* command : {&propose, &submit}) {
    command->AddFlag("--last-copy", arguments->last_copy,
                     "Give up history that only a leaver holds");
  }

  declare("rekey", "Give a stopped validator the keys that replaced its own", TakeNewKeys)
      .Add("--keys", arguments->keys, "Where `keygen` put them")
      .Named("DIR")
      .Required();
}

}  // namespace tallyfold
