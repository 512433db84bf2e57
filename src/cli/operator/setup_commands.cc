// The commands that take one member from nothing to running: init, keygen, config check, permit and
// node.

#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "cli/operator/config_check.h"
#include "cli/operator/permits.h"
#include "cli/program.h"
#include "lab/thin/thin_disk.h"
#include "node/config/member_setup.h"
#include "node/config/mounts.h"
#include "node/config/new_ledger.h"
#include "node/config/storage_checks.h"
#include "node/host/console.h"
#include "node/host/member_process.h"

namespace tallyfold {
namespace {

constexpr std::string_view kEntryFile = "member.toml";

struct MemberArguments {
  std::string directory;
  std::string name;
  std::string role = "validator";
  std::string address = "127.0.0.1:7400";
  std::string data_dir;
  bool new_ledger = false;
};

Role RoleOf(const MemberArguments& arguments) {
  if (arguments.role == RoleName(Role::kStub)) return Role::kStub;
  return arguments.role == RoleName(Role::kFollower) ? Role::kFollower : Role::kValidator;
}

Status MakeClientKeys(const Path& directory, const std::string& name) {
  TF_TRY(CheckMemberName(name));
  TF_ASSIGN(const TlsIdentity identity, GenerateTlsIdentity(name));
  return SaveTlsIdentity(directory, identity);
}

Status Keygen(const MemberArguments& arguments) {
  const Path directory = arguments.directory;
  for (const std::string_view file : {kSigningKeyFile, kTlsKeyFile, kEntryFile}) {
    if (Exists(directory / file)) {
      return Error(Code::kExists, "{} exists, and keys are never replaced",
                   (directory / file).string());
    }
  }
  if (arguments.role == "owner" || arguments.role == "backup") {
    const SigningKey key = SigningKey::Generate();
    TF_TRY(SaveSigningKey(directory, key));
    PrintNote(fmt::format("Made {}, which is secret. Its public key is:",
                          (directory / kSigningKeyFile).string()));
    PrintLine(ToHex(key.public_key().view()));
    return {};
  }
  if (arguments.role == "client") {
    TF_TRY(MakeClientKeys(directory, arguments.name));
    PrintLine(fmt::format("Made a client identity. List {} under [access] on the nodes it may use.",
                          (directory / kTlsCertificateFile).string()));
    return {};
  }
  const Role role = RoleOf(arguments);
  TF_ASSIGN(const MemberKeys keys, GenerateMemberKeys(role, arguments.name, arguments.address));
  TF_TRY(SaveMemberKeys(directory, keys));
  TF_TRY(WriteNewFile(directory / kEntryFile, FormatMember(keys.member)));
  PrintLine(fmt::format("Made the keys of {}. Append {}, which holds no secret, to {} {}.",
                        arguments.name, (directory / kEntryFile).string(),
                        role == Role::kValidator ? "a new network's" : "the network's",
                        role == Role::kFollower ? kFollowersFile : kGenesisFile));
  if (role == Role::kValidator)
    PrintLine("For a ledger that has started, give it to `members propose --add` instead.");
  return {};
}

Status Init(const MemberArguments& arguments) {
  const Path directory = arguments.directory;
  const Role role = RoleOf(arguments);
  TF_TRY(CheckMemberName(arguments.name));
  TF_ASSIGN(const HostAndPort address, ParseAddress(arguments.address));
  if (Exists(directory / kConfigFile)) {
    return Error(Code::kExists, "{} exists", (directory / kConfigFile).string());
  }

  NodeConfig config = DefaultConfig(role, arguments.name);
  config.grpc_address = arguments.address;
  if (address.port < UINT16_MAX)
    config.monitor.listen = fmt::format("127.0.0.1:{}", address.port + 1);
  if (role == Role::kFollower) config.followers = kFollowersFile;
  TF_TRY(MakeDirectories(directory));
  if (role != Role::kStub) {
    if (!arguments.data_dir.empty()) config.data_dir = AbsolutePath(arguments.data_dir);
    const Path data_dir = directory / config.data_dir;
    TF_TRY(MakeDirectories(data_dir));
    TF_ASSIGN(const Path data_volume, VolumeOf(data_dir));
    TF_ASSIGN(const Path config_volume, VolumeOf(directory));
    if (data_volume != config_volume) config.volume = data_volume;
    if (arguments.new_ledger && role == Role::kValidator) TF_TRY(DeclareNewLedger(data_dir));
  }
  if (!Exists(directory / kClientDirectory)) {
    TF_TRY(MakeClientKeys(directory / kClientDirectory, "operator"));
  }
  if (!Exists(directory / kTlsKeyFile)) TF_TRY(Keygen(arguments));
  TF_TRY(WriteNewFile(directory / kConfigFile, FormatNodeConfig(config, role)));
  PrintLine(fmt::format("Wrote {}. Put the network's {} beside it, then run `config check`.",
                        (directory / kConfigFile).string(), kGenesisFile));
  if (role == Role::kValidator && !arguments.new_ledger) {
    PrintLine(
        "Its disk is blank. With the keys of a validator that the ledger already has, it takes "
        "that one's place. If the ledger is new, as --new-ledger would have said, start every "
        "member and then run `permit --version 0`.");
  }
  return {};
}

Status ShowConfigIsGood(const Path& path) {
  TF_ASSIGN(const MemberSetup setup, CheckConfig(path));
  PrintLine(fmt::format("{} is good: {} {}, among {} validators and {} followers", path.string(),
                        RoleName(setup.member().role), setup.config.name,
                        setup.network.Count(Role::kValidator),
                        setup.network.Count(Role::kFollower)));
  return {};
}

std::shared_ptr<MemberArguments> AddMemberArguments(Command& command,
                                                    const std::vector<std::string>& roles) {
  auto arguments = std::make_shared<MemberArguments>();
  command.Add("--dir", arguments->directory, "Where to write").Named("DIR").Required();
  command.Add("--name", arguments->name, "What others call it").Named("NAME").Required();
  command.Add("--role", arguments->role, "What it is").OneOf(roles);
  command.Add("--address", arguments->address, "Where others reach it").Named("HOST:PORT");
  return arguments;
}

Result<std::unique_ptr<Disk>> OpenThinDisk(const Path& config_path, const std::string& index) {
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(config_path));
  TF_ASSIGN(std::unique_ptr<Disk> disk, thin::NewThinDisk(NewRealDisk(), index));
  if (!config.data_dir.empty()) TF_TRY(thin::CheckDirectory(*disk, config.data_dir));
  return disk;
}

}  // namespace

void AddSetupCommands(Command program, const ProgramContext& context) {
  Command init = program.Subcommand("init", "Write a new member's configuration and keys");
  const auto member = AddMemberArguments(init, {"validator", "follower", "stub"});
  init.Add("--data-dir", member->data_dir, "Where the ledger goes, if not in DIR/data")
      .Named("DIR");
  init.AddFlag("--new-ledger", member->new_ledger,
               "The network has never run. Leave it out when replacing a validator's machine");
  init.Run([member] { return Init(*member); });

  Command keygen =
      program.Subcommand("keygen", "Make the keys of a member, a client, an owner or backups");
  const auto owner =
      AddMemberArguments(keygen, {"validator", "follower", "stub", "client", "owner", "backup"});
  keygen.Run([owner] { return Keygen(*owner); });

  const auto path = std::make_shared<std::string>();
  Command check = program.Group("config", "Work with a configuration")
                      .Subcommand("check", "Test a configuration and every file that it names");
  check.Add("file,--config", *path, "The member's node.toml").Named("FILE").Required();
  check.Run([path] { return ShowConfigIsGood(*path); });

  Command permit = program.Subcommand("permit", "Let a validator whose disk is blank go on");
  const auto version = std::make_shared<std::uint64_t>();
  permit.Add("file,--config", *path, "The validator's node.toml").Named("FILE").Required();
  permit.Add("--version", *version, "The highest version that any node or backup holds")
      .Named("V")
      .Required();
  const auto permitting = std::make_shared<PermitOptions>();
  AddPermitOptions(permit, *permitting);
  permit.Run([=] { return PermitValidator(*path, Version{*version}, *permitting); });

  Command node = program.Subcommand("node", "Run a validator, a follower or an ordering stub");
  const auto options = std::make_shared<MemberProcessOptions>();
  options->open_state = context.open_state;
  node.Add("file,--config", *path, "The member's node.toml").Named("FILE").Required();
  node.AddSize("--memory", options->memory_bytes, "Override the bound on the whole process");
  node.AddFlag("--json-logs", options->json_logs, "Log one JSON object a line");
  node.AddFlag("--allow-faults", options->allow_faults,
               "Accept `tallyfold fault` from admins. Never use it in production");
  const auto thin_index = std::make_shared<std::string>();
  node.Add("--thin-disk", *thin_index, "For tests: store generated entries as places in this index")
      .Named("FILE");
  node.Run([path, options, thin_index] {
    options->config = *path;
    if (!thin_index->empty()) options->open_disk = [=] { return OpenThinDisk(*path, *thin_index); };
    return RunMemberProcess(*options);
  });
}

}  // namespace tallyfold
