#include "cli/operator/member_change.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/check.h"
#include "cli/operator/card_change.h"
#include "node/config/card_files.h"
#include "node/config/storage_checks.h"
#include "node/host/console.h"
#include "protocol/unready_change.h"
#include "rpc/cards/courier.h"
#include "rpc/messages.h"
#include "rpc/submission.h"
#include "tallyfold/disk.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

Result<NodeConfig> ConfigOf(const Target& target) {
  if (target.config) return LoadNodeConfig(*target.config);
  return Error(Code::kInvalid, "run it on the member's own machine, and give its --config");
}

Status RemoveFile(const Path& path) {
  return unlink(path.c_str()) == 0 || errno == ENOENT ? Status() : SystemError("remove", path);
}

// A validator that is leaving may be cut off before it hears the answer.
ClientOptions PreferringThoseWhoStay(const Target& target, const Proposal& proposal) {
  ClientOptions options = target.FirstNodes(target.submitting_nodes);
  const auto stays = std::ranges::find_if(options.nodes, [&](const Endpoint& node) {
    return std::ranges::count(proposal.removed, node.name, &Proposal::Party::name) == 0;
  });
  options.first_node = stays - options.nodes.begin();
  return options;
}

// `in_doubt` says that an attempt may yet take effect, whatever a later one is told.
Status Send(Client& client, const SignedChange& change, bool& in_doubt) {
  v1::SubmitRequest request;
  ToMessage(change, *request.add_transactions()->mutable_change());
  const Ending ending = Submit(client, request);
  if (std::holds_alternative<Ran>(ending)) return {};
  const auto* const refused = std::get_if<Refused>(&ending);
  const Status& cause = refused != nullptr ? refused->cause : std::get<InDoubt>(ending).cause;
  in_doubt = in_doubt || refused == nullptr;
  if (!in_doubt) return cause;
  return Error(Code::kUnavailable, "the change may yet take effect, so submit it again: {}",
               cause.message());
}

// A validator may be slow or healing just now. The stub waits a while before each such refusal.
Status SendOnceReady(Client& client, const SignedChange& change, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (bool in_doubt = false;;) {
    Status sent = Send(client, change, in_doubt);
    // After a change of stub, that refusal comes as a doubt.
    const bool may_pass = sent.message().find(kUnreadyForChange) != std::string::npos;
    if (!may_pass || std::chrono::steady_clock::now() >= deadline) return sent;
    PrintNote(fmt::format("Trying again: {}", sent.message()));
  }
}

// The first change repeats the rules of the genesis file. If that was edited, the change would
// switch on rules, or appoint a registrar, that no signer was shown.
Status CheckFoundingRules(Client& client, const MemberChain& chain) {
  if (chain.epoch() > Epoch{0}) return {};
  v1::GetBatchRequest request;
  request.add_keys()->set_rules(true);
  TF_ASSIGN(const v1::GetBatchReply reply, client.Call(&v1::Ledger::Stub::GetBatch, request));
  if (reply.entries_size() != 1) return Error(Code::kCorrupt, "the node gave no rules");
  const auto& found = reply.entries(0).rules();
  Rules rules{.number = found.number()};
  if (found.has_registrar()) rules.registrar = {.threshold = found.registrar().threshold()};
  for (const std::string& key : found.registrar().keys())
    TF_TRY(AddRaw("keys", key, rules.registrar->keys));
  if (rules == chain.founders().rules) return {};
  return Error(Code::kMismatch,
               "the genesis file names other rules or another registrar than the ledger has. Put "
               "the original back everywhere, and change them with `members propose`");
}

}  // namespace

Result<Target> ResolveNewest(const TargetArguments& arguments) {
  TF_ASSIGN(Target target, ResolveTarget(arguments));
  CardBook& book = *target.network.cards;
  // An operator may sign with no node in reach.
  ClientOptions briefly = target.FirstNodes(1);
  briefly.patience = Duration::zero();
  briefly.attempt_timeout = std::chrono::seconds(2);
  Client client(briefly);
  const Status rules = CheckFoundingRules(client, book.chain());
  SeekNews(book);
  if (rules.code() == Code::kMismatch && book.epoch() == Epoch{0}) return rules;
  target.network.Learn();
  return target;
}

Status SignWithKey(const Network& network, const SigningKey& key, Proposal& proposal) {
  TF_ASSIGN(SignedChange change, proposal.ToNextChange(network));
  const MemberChain chain = network.cards->chain();
  if (!chain.newest().PlaceOf(key.public_key()) && !change.record.PlaceOf(key.public_key())) {
    return Error(Code::kInvalid, "this key neither validates nor is added, so it has no say");
  }
  SignChange(chain.newest(), key, change);
  proposal.signatures = std::move(change.signatures);
  return {};
}

Status SignAsMember(const Network& network, const TargetArguments& member, Proposal& proposal) {
  TF_ASSIGN(const Target target, ResolveMember(member));
  TF_ASSIGN(const NodeConfig config, ConfigOf(target));
  if (config.signing_key.empty())
    return Error(Code::kInvalid, "{} has no signing key", config.name);
  TF_ASSIGN(const SigningKey key, LoadSigningKey(config.signing_key));
  TF_TRY(SignWithKey(network, key, proposal));
  if (std::ranges::count(proposal.added, key.public_key(), &Proposal::Party::key) == 0) return {};
  TF_TRY(CheckPin(config, target.network));
  return ChangeCard(member, {.joins = true}).status();
}

Result<Version> SubmitProposal(const Target& target, const Proposal& proposal, Duration timeout) {
  CardBook& book = *target.network.cards;
  const auto has_ended = [&] { return book.epoch() >= proposal.epoch; };
  ClientOptions options = PreferringThoseWhoStay(target, proposal);
  options.patience = timeout;
  // A second copy would leave a refusal in doubt.
  options.hedge = false;
  Client client(options);
  const MemberChain before = book.chain();
  TF_ASSIGN(const SignedChange change, proposal.ToChange(before));
  bool is_acknowledged = false;
  if (before.epoch() < proposal.epoch) {
    TF_TRY(CheckChange(before.newest(), change));
    Status sent = CheckFoundingRules(client, before);
    if (sent.ok()) sent = SendOnceReady(client, change, timeout);
    is_acknowledged = sent.ok();
    // The handover is the proof, whatever the node has said.
    SeekNews(book, [&] { return has_ended() || !is_acknowledged; });
    if (!has_ended()) TF_TRY(sent);
    if (!has_ended())
      return Error(Code::kUnavailable, "no member shows the handover: submit it again");
  }
  const Handover made = book.chain().HandoverInto(proposal.epoch);
  if (made.record != change.record) return proposal.ToNextChange(target.network).status();
  // A member that has been removed can no longer tell.
  if (!is_acknowledged && options.first_node < options.nodes.size()) {
    const Status served =
        client.Call(&v1::Ledger::Stub::GetHeader, v1::GetHeaderRequest()).status();
    TF_TRY(served.During("the change is final, but its validators do not serve yet"));
  }
  return made.version();
}

Status Rekey(const TargetArguments& member, const Path& keys) {
  TF_ASSIGN(const Target named, ResolveMember(member));
  TF_ASSIGN(const NodeConfig config, ConfigOf(named));
  TF_ASSIGN(const Target target, ResolveTarget({.config = *named.config}));
  TF_ASSIGN(const SigningKey key, LoadSigningKey(keys / kSigningKeyFile));
  TF_ASSIGN(const TlsIdentity identity,
            LoadTlsIdentity(keys / kTlsCertificateFile, keys / kTlsKeyFile));
  for (const Path& own : {config.signing_key, config.tls_key}) {
    if (AbsolutePath(own).parent_path() != AbsolutePath(keys)) continue;
    return Error(Code::kInvalid, "{} holds the keys that {} has now", keys.string(), config.name);
  }
  CardBook& book = *target.network.cards;
  const auto validates = [&](const PublicKey& one) {
    return book.chain().newest().PlaceOf(one).has_value();
  };
  const auto is_added = [&] { return validates(key.public_key()); };
  if (!is_added()) SeekNews(book, is_added);
  if (!is_added()) {
    return Error(Code::kInvalid, "the key in {} does not validate: submit the change first",
                 keys.string());
  }
  for (const Member& other : book.Members()) {
    const Endpoint& known = other.endpoint;
    if (other.key != key.public_key() || known.address.empty() || known.name == config.name)
      continue;
    return Error(Code::kInvalid, "{} holds the keys of {}", keys.string(), known.name);
  }
  const Member& own = *target.network.own;
  if (!own.key || (own.key != key.public_key() && !HasRetired(book.chain(), *own.key))) {
    return Error(Code::kInvalid, "no change has removed the present key of {}", config.name);
  }
  // A call would go wherever the old key's card says, and a thief may have signed that.
  const std::unique_ptr<Disk> disk = NewRealDisk();
  const Result<std::unique_ptr<DirectoryLock>> lock = disk->Lock(config.data_dir);
  if (lock.status().code() == Code::kLocked)
    return Error(Code::kLocked, "stop {} first", config.name);
  if (lock.status().code() != Code::kNotFound) TF_TRY(lock.status());

  TF_ASSIGN(const Card card,
            SignOwnCard({book.ledger(), key, book.Find(key.public_key()).serial, config.name},
                        target.client.nodes[0].address, identity));
  // The member cannot start until the card is written, so until then any pin is the old key's.
  TF_TRY(ReplaceFile(config.signing_key, FormatSigningKey(key), Secrecy::kPrivate));
  if (own.key != key.public_key()) TF_TRY(RemoveFile(config.pin));
  TF_TRY(ReplaceFile(config.tls_key, identity.private_key, Secrecy::kPrivate));
  TF_TRY(ReplaceFile(config.tls_certificate, identity.certificate));
  TF_TRY(ReplaceFile(SavedCardsOf(config),
                     FormatNews({book.chain().EncodedAfter(), book.OwnCards()})));
  TF_TRY(ReplaceFile(OwnCardPath(config.tls_certificate), FormatNews({.cards = {card}})));
  TF_TRY(RemoveFile(keys / kSigningKeyFile));
  return RemoveFile(keys / kTlsKeyFile);
}

}  // namespace tallyfold
