// The commands that change a member while it runs: reload, renew and move.

#include <memory>

#include "base/check.h"
#include "cli/common/target_options.h"
#include "cli/operator/card_change.h"
#include "cli/program.h"
#include "node/host/console.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {
namespace {

struct CardArguments {
  TargetArguments target;
  std::string from;
  std::string address;
};

Status Reload(const CardArguments& arguments) {
  TF_ASSIGN(const Target target, ResolveMember(arguments.target));
  TF_TRY(Client(target.client).Call(&v1::Admin::Stub::Reload, v1::ReloadRequest()).status());
  PrintLine(target.client.nodes[0].name + " has reloaded its files.");
  return {};
}

Status Publish(const CardArguments& arguments, const CardChange& change) {
  TF_ASSIGN(const bool taken, ChangeCard(arguments.target, change));
  TF_ASSIGN(const Target target, ResolveMember(arguments.target));
  PrintLine(fmt::format(
      "Signed a card for {}{}. {}", change.identity ? "a new certificate at " : "",
      target.client.nodes[0].address,
      taken ? "The member has taken it, and is telling the others."
            : "The member was not reached, and takes it when it starts or gets SIGHUP."));
  return {};
}

Status Renew(const CardArguments& arguments) {
  TF_ASSIGN(const Target target, ResolveMember(arguments.target));
  const Path from = arguments.from;
  TF_ASSIGN(const TlsIdentity identity,
            from.empty() ? GenerateTlsIdentity(target.client.nodes[0].name)
                         : LoadTlsIdentity(from / kTlsCertificateFile, from / kTlsKeyFile));
  CardChange change{.identity = identity};
  if (!arguments.address.empty()) change.address = arguments.address;
  return Publish(arguments, change);
}

Status Move(const CardArguments& arguments) {
  return Publish(arguments, {.address = arguments.address});
}

}  // namespace

void AddCardCommands(Command program) {
  const auto arguments = std::make_shared<CardArguments>();
  const auto declare = [&](const std::string& name, const std::string& description,
                           Status (*action)(const CardArguments&)) {
    Command command = program.Subcommand(name, description);
    AddTargetOptions(command, arguments->target);
    command.Run([arguments, action] { return action(*arguments); });
    return command;
  };
  declare("reload", "Have a member read its lists of clients, followers and stubs again", Reload);
  Command renew = declare("renew", "Give a member a new TLS key and certificate", Renew);
  renew.Add("--address", arguments->address, "Where others reach it, if its files cannot tell")
      .Named("HOST:PORT");
  renew.Add("--from", arguments->from, "Holds a tls.crt and a tls.key of your own").Named("DIR");
  declare("move", "Give a member a new address", Move)
      .Add("--address", arguments->address, "Where others will reach it")
      .Named("HOST:PORT")
      .Required();
}

}  // namespace tallyfold
