#include "node/config/target.h"

#include <algorithm>

#include "base/check.h"
#include "node/config/card_files.h"
#include "rpc/cards/courier.h"
#include "rpc/client/grpc_library.h"

namespace tallyfold {
namespace {

// Each one's own card, and the handovers of the one that has saved the most.
Result<News> NewsOfLocalMembers(const Path& cluster) {
  News news;
  std::pair<std::uintmax_t, Path> longest;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(cluster, error)) {
    const Path& own = entry.path();
    TF_ASSIGN(const News card, LoadNews(OwnCardPath(own / kTlsCertificateFile)));
    news.cards.insert(news.cards.end(), card.cards.begin(), card.cards.end());
    const Path saved = SavedCardsOf({.name = own.filename(), .tls_key = own / kTlsKeyFile});
    const std::uintmax_t bytes = std::filesystem::file_size(saved, error);
    if (!error) longest = std::max(longest, {bytes, saved});
  }
  TF_ASSIGN(News saved, LoadNews(longest.second));
  news.handovers = std::move(saved.handovers);
  return news;
}

}  // namespace

ClientOptions Target::FirstNodes(std::size_t count) const {
  ClientOptions options = client;
  options.nodes.resize(std::min(count, options.nodes.size()));
  return options;
}

Result<Network> LoadClusterNetwork(const Path& directory) {
  const Path followers = directory / kFollowersFile;
  TF_ASSIGN(Network network,
            LoadNetwork(directory / kGenesisFile, Exists(followers) ? followers : Path()));
  TF_ASSIGN(const News local, NewsOfLocalMembers(directory));
  KeepNewsIn(directory / kCardsFile, *network.cards);
  network.Learn(local);
  return network;
}

Result<Target> ResolveTarget(const TargetArguments& arguments) {
  if (arguments.cluster.empty() == arguments.config.empty()) {
    return Error(Code::kInvalid, "give either --cluster DIR or --config FILE");
  }
  ConfigureGrpc();
  Target target;
  Path directory = arguments.cluster;
  std::string node = arguments.node;
  if (arguments.config.empty()) {
    TF_ASSIGN(target.network, LoadClusterNetwork(directory));
    const Path config = directory / node / kConfigFile;
    if (!node.empty() && Exists(config)) target.config = config;
  } else {
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(arguments.config));
    TF_ASSIGN(target.network, LoadMemberNetwork(config));
    if (node.empty()) node = config.name;
    if (node == config.name) target.config = arguments.config;
    directory = AbsolutePath(arguments.config).parent_path();
    if (!Exists(directory / kClientDirectory)) directory = config.genesis.parent_path();
  }

  // The member that is named, or a validator, may have joined since the files were written.
  const auto has_no_card = [](const Member& member) { return member.endpoint.address.empty(); };
  if (node.empty() ? std::ranges::any_of(target.network.members, has_no_card)
                   : !target.network.Find(node).ok()) {
    SeekNews(*target.network.cards);
    target.network.Learn();
  }

  ClientOptions& client = target.client;
  client.book = target.network.cards;
  const bool named = !arguments.identity.empty();
  const Path identity = named ? Path(arguments.identity) : directory / kClientDirectory;
  if (named || Exists(identity / kTlsKeyFile)) {
    TF_ASSIGN(client.identity,
              LoadTlsIdentity(identity / kTlsCertificateFile, identity / kTlsKeyFile));
  }
  if (node.empty()) {
    std::vector<Endpoint> others;
    for (const Member& member : target.network.members) {
      if (member.role == Role::kStub || has_no_card(member)) continue;
      (member.PassesOnSubmissions() ? client.nodes : others).push_back(member.endpoint);
      if (member.role == Role::kValidator) target.trusted_nodes = client.nodes.size();
    }
    if (client.nodes.empty() || !client.nodes[0].validates) {
      return Error(Code::kUnavailable,
                   "no validator's address is known: put a member's cards in {}", kCardsFile);
    }
    client.follows_validators = true;
    target.submitting_nodes = client.nodes.size();
    client.nodes.insert(client.nodes.end(), others.begin(), others.end());
    client.patience = arguments.timeout;
    client.hedge = true;
    client.attempt_timeout = std::min(client.attempt_timeout, arguments.timeout);
  } else {
    TF_ASSIGN(const NodeId id, target.network.Find(node));
    client.nodes = {target.network.members[Number(id)].endpoint};
    client.patience = Duration::zero();
    client.attempt_timeout = arguments.timeout;
  }
  return target;
}

Result<Target> ResolveMember(const TargetArguments& arguments) {
  if (arguments.node.empty() && arguments.config.empty()) {
    return Error(Code::kInvalid, "give either --cluster DIR --node NAME or --config FILE");
  }
  return ResolveTarget(arguments);
}

}  // namespace tallyfold
