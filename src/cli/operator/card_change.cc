#include "cli/operator/card_change.h"

#include <algorithm>
#include <regex>
#include <vector>

#include "base/check.h"
#include "node/config/card_files.h"
#include "node/config/member_notes.h"
#include "rpc/cards/courier.h"
#include "rpc/net/address.h"
#include "tallyfold/v1/admin.grpc.pb.h"

namespace tallyfold {
namespace {

// Remembers files as they are, to put them back.
class Undo {
 public:
  Status Replace(const Path& path, std::string_view contents, Secrecy secrecy = Secrecy::kPublic) {
    Kept kept{path, secrecy, {}};
    if (Exists(path)) {
      TF_ASSIGN(kept.contents, ReadLocalFile(path));
    }
    TF_TRY(ReplaceFile(path, contents, secrecy));
    kept_.insert(kept_.begin(), std::move(kept));
    return {};
  }

  Status PutBack() const {
    for (const auto& [path, secrecy, contents] : kept_) {
      if (std::error_code ignored; !contents) std::filesystem::remove(path, ignored);
      if (contents) TF_TRY(ReplaceFile(path, *contents, secrecy));
    }
    return {};
  }

 private:
  struct Kept {
    Path path;
    Secrecy secrecy;
    std::optional<std::string> contents;
  };
  std::vector<Kept> kept_;  // Latest first, so that putting back passes through the same states.
};

// Each part of listen.grpc that was the old address's follows it. Any other, such as a wildcard or
// a port behind a forwarder, is the operator's choice.
std::string ListenAddressAfter(const std::string& listen, const std::string& from,
                               const std::string& to) {
  const Result<HostAndPort> old = ParseAddress(from);
  HostAndPort own = *ParseAddress(listen);
  if (old.ok() && own.host == old->host) own.host = ParseAddress(to)->host;
  if (old.ok() && own.port == old->port) own.port = ParseAddress(to)->port;
  return fmt::format("{}:{}", own.host, own.port);
}

Status SetListenAddress(const Path& path, const std::string& address, Undo& undo) {
  TF_ASSIGN(const std::string text, ReadLocalFile(path));
  const std::regex setting(R"(\bgrpc *= *["'][^"']*["'])");
  TF_TRY(
      undo.Replace(path, std::regex_replace(text, setting, fmt::format("grpc = \"{}\"", address))));
  TF_ASSIGN(const NodeConfig changed, LoadNodeConfig(path));
  if (changed.grpc_address == address) return {};
  return Error(Code::kInvalid, "first set listen.grpc in {}", path.string());
}

// Files that were put back may lack the newest, so the members are asked too.
Result<Card> NewestCard(const NodeConfig& config) {
  TF_ASSIGN(Network network, LoadMemberNetwork(config));
  TF_ASSIGN(const News saved, LoadNews(FindNote(config, kCardsNote)));
  network.Learn(saved);
  const Member& own = network.members[Number(*network.Find(config.name))];
  SeekCard(own.endpoint);
  return network.cards->Find(*own.key);
}

// Its own card may have been put back to before a move, on the old host or on the new one.
Result<std::string> PresentAddress(const NodeConfig& config, const std::string& own,
                                   const Card& newest) {
  if (newest.serial == 0 || own.empty() || own == newest.address) return own;
  const auto listens_at = [&](const std::string& one, const std::string& other) {
    return ListenAddressAfter(config.grpc_address, one, other) != config.grpc_address;
  };
  const bool names_own = listens_at(own, newest.address);
  const bool names_newest = listens_at(newest.address, own);
  if (names_newest && !names_own) return newest.address;
  const bool is_at_own = IsOfThisMachine(own);
  bool is_at_newest = IsOfThisMachine(newest.address);
  // The configuration may have been put back too, so the machine's own address outranks it.
  if (names_own && !names_newest && (is_at_own || !is_at_newest)) return own;
  if (is_at_own && is_at_newest) {
    // Either reaches it, so it stays at the last that this folder has heard of.
    TF_ASSIGN(const News saved, LoadNews(FindNote(config, kCardsNote)));
    is_at_newest = std::ranges::count(saved.cards, newest.address, &Card::address) > 0;
  }
  if (is_at_newest) return newest.address;
  if (is_at_own) return own;
  return Error(Code::kMismatch,
               "its files put it at {}, and a later card at {}. Nothing shows which of those "
               "reaches this machine: run `tallyfold renew --address` with the one that does",
               own, newest.address);
}

Result<Card> SignNextCard(const NodeConfig& config, const Member& own, const CardChange& change) {
  if (!own.key || config.signing_key.empty()) {
    return Error(Code::kInvalid,
                 "{} has no signing key to sign a card with: give it new keys with `keygen`, set "
                 "keys.signing_key, and have its new entry listed",
                 config.name);
  }
  if (!own.signs_cards) {
    return Error(Code::kInvalid,
                 "the entry of {} takes no cards: if nobody else has its signing key, first have "
                 "every operator and client add `cards = true` to it, and reload",
                 config.name);
  }
  TF_ASSIGN(const SigningKey key, LoadSigningKey(config.signing_key));
  if (key.public_key() != *own.key) {
    return Error(Code::kMismatch, "{} is not the key that is listed for {}",
                 config.signing_key.string(), config.name);
  }
  TF_ASSIGN(const Card newest, NewestCard(config));
  TF_ASSIGN(const TlsIdentity identity,
            change.identity ? Result<TlsIdentity>(*change.identity)
                            : LoadOwnIdentity(own, config.tls_certificate, config.tls_key));
  const std::string& listed = newest.serial > 0 ? newest.content : own.endpoint.certificate;
  if (!change.identity && identity.certificate != listed) {
    return Error(Code::kMismatch,
                 "{} is not the member's latest certificate: run `tallyfold renew` first",
                 config.tls_certificate.string());
  }
  TF_TRY(CheckMemberCertificate(identity.certificate));
  for (const Member& other : own.endpoint.cards->Members()) {
    if (other.key != own.key && (other.endpoint.address == change.address ||
                                 other.endpoint.certificate == identity.certificate)) {
      return Error(Code::kExists, "{} has that address or certificate", other.endpoint.name);
    }
  }
  TF_ASSIGN(const std::string address, change.address
                                           ? Result<std::string>(*change.address)
                                           : PresentAddress(config, own.endpoint.address, newest));
  return SignOwnCard(
      {own.endpoint.cards->ledger(), key, newest.serial, change.joins ? config.name : newest.name},
      address, identity);
}

// Moves the key that the member's card names into place, if a renewal has yet to.
Status FinishRenewal(const NodeConfig& config, const Member& own) {
  if (!Exists(NextKeyPath(config.tls_key))) return {};
  const Result<TlsIdentity> identity = LoadOwnIdentity(own, config.tls_certificate, config.tls_key);
  if (identity.ok()) {
    TF_TRY(ReplaceFile(config.tls_certificate, identity->certificate));
    TF_TRY(ReplaceFile(config.tls_key, identity->private_key, Secrecy::kPrivate));
  }
  std::error_code ignored;
  std::filesystem::remove(NextKeyPath(config.tls_key), ignored);
  return {};
}

}  // namespace

Result<bool> ReloadIfRunning(const ClientOptions& member, std::uint64_t least_serial) {
  const Result<v1::ReloadReply> reply =
      Client(member).Call(&v1::Admin::Stub::Reload, v1::ReloadRequest());
  // A process on the machine that these files were copied from does not find the card in its own.
  if (reply.ok()) return reply->card_serial() >= least_serial;
  // After these it is not known what the member did.
  const Code code = reply.status().code();
  if (code == Code::kUnavailable || code == Code::kCancelled) return false;
  return reply.status();
}

Result<bool> ChangeCard(const TargetArguments& member, const CardChange& change) {
  if (change.address) TF_TRY(ParseAddress(*change.address).status());
  TF_ASSIGN(const Target named, ResolveMember(member));
  if (!named.config) {
    return Error(Code::kInvalid, "a card is signed on the member's own machine: give its --config");
  }
  TF_ASSIGN(const NodeConfig config, LoadNodeConfig(*named.config));
  // Two commands at once would sign one serial, and delete each other's keys. No card replaces the
  // signing key, so its file can hold the lock.
  std::shared_ptr<void> lock;
  if (!config.signing_key.empty()) {
    TF_ASSIGN(lock, LockFile(config.signing_key));
  }
  TF_ASSIGN(const Target target, ResolveMember(member));
  const Member& own = target.network.members[Number(*target.network.Find(config.name))];
  TF_ASSIGN(const Card card, SignNextCard(config, own, change));

  TF_TRY(FinishRenewal(config, own));
  Undo undo;
  Result<bool> taken = [&]() -> Result<bool> {
    const std::string listen =
        ListenAddressAfter(config.grpc_address, own.endpoint.address, card.address);
    if (listen != config.grpc_address) TF_TRY(SetListenAddress(*target.config, listen, undo));
    if (change.identity) {
      TF_TRY(undo.Replace(NextKeyPath(config.tls_key), change.identity->private_key,
                          Secrecy::kPrivate));
    }
    TF_TRY(undo.Replace(OwnCardPath(config.tls_certificate), FormatNews({.cards = {card}})));
    return ReloadIfRunning(target.client, card.serial);
  }();
  if (taken.ok()) {
    TF_TRY(FinishRenewal(config, {.endpoint = {.certificate = card.content}}));
    return taken;
  }
  TF_TRY(undo.PutBack());
  // Its status should not go on complaining of files that have gone.
  static_cast<void>(ReloadIfRunning(target.client));
  return taken;
}

}  // namespace tallyfold
