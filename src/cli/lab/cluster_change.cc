#include "cli/lab/cluster_change.h"

#include "base/check.h"

namespace tallyfold {

Result<ClusterChange> ClusterChange::OfMembers(const Path& directory,
                                               const std::vector<std::string>& added,
                                               const std::vector<std::string>& removed) {
  TF_ASSIGN(Target target, ResolveNewest({.cluster = directory}));
  ClusterChange change(directory, std::move(target));
  TF_TRY(change.List(added, change.proposal_.added));
  TF_TRY(change.List(removed, change.proposal_.removed));
  TF_TRY(change.SignAsEach());
  for (const std::string& name : added) {
    TF_TRY(SignAsMember(change.target_.network, {.config = directory / name / kConfigFile},
                        change.proposal_));
  }
  return change;
}

Result<ClusterChange> ClusterChange::OfKey(const Path& directory, const std::string& name) {
  TF_ASSIGN(Target target, ResolveNewest({.cluster = directory}));
  ClusterChange change(directory, std::move(target));
  change.rekeyed_ = name;
  const Network& network = change.target_.network;
  const Path keys = directory / name / kNewKeysDirectory;
  if (std::error_code ignored; !Exists(keys / kSigningKeyFile)) {
    std::filesystem::remove_all(keys, ignored);
    TF_ASSIGN(const TlsIdentity identity, GenerateTlsIdentity(name));
    TF_TRY(SaveTlsIdentity(keys, identity));
    TF_TRY(SaveSigningKey(keys, SigningKey::Generate()));
  }
  TF_ASSIGN(const SigningKey key, LoadSigningKey(keys / kSigningKeyFile));
  change.holds_already_ = network.cards->chain().newest().PlaceOf(key.public_key()).has_value();
  if (change.holds_already_) return change;
  change.proposal_.added = {{name, key.public_key()}};
  TF_TRY(change.List({name}, change.proposal_.removed));
  TF_TRY(change.SignAsEach());
  TF_TRY(SignWithKey(network, key, change.proposal_));
  return change;
}

Status ClusterChange::Submit(Duration timeout) const {
  return holds_already_ ? Status() : SubmitProposal(target_, proposal_, timeout).status();
}

Status ClusterChange::Rekey() const {
  const Path own = directory_ / rekeyed_;
  TF_TRY(tallyfold::Rekey({.config = own / kConfigFile}, own / kNewKeysDirectory));
  std::error_code ignored;
  std::filesystem::remove_all(own / kNewKeysDirectory, ignored);
  return {};
}

Status ClusterChange::List(const std::vector<std::string>& names,
                           std::vector<Proposal::Party>& parties) const {
  for (const std::string& name : names) {
    TF_ASSIGN(const NodeId place, target_.network.Find(name));
    parties.push_back({name, target_.network.members[Number(place)].key.value_or(PublicKey())});
  }
  return {};
}

Status ClusterChange::SignAsEach() {
  TF_ASSIGN(SignedChange change, proposal_.ToNextChange(target_.network));
  const MemberChain chain = target_.network.cards->chain();
  for (const Member& member : target_.network.members) {
    const Path path = directory_ / member.endpoint.name / kConfigFile;
    if (member.role != Role::kValidator || !Exists(path)) continue;
    TF_ASSIGN(const NodeConfig config, LoadNodeConfig(path));
    TF_ASSIGN(const SigningKey key, LoadSigningKey(config.signing_key));
    SignChange(chain.newest(), key, change);
  }
  proposal_.signatures = std::move(change.signatures);
  return {};
}

}  // namespace tallyfold
