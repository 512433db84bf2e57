#include "cli/operator/proposal.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "node/config/toml_file.h"
#include "protocol/own_protocol.h"

namespace tallyfold {
namespace {

using Party = Proposal::Party;
using Consent = SignedChange::Consent;

template <typename Raw>
Raw ReadHex(TomlTable& table, std::string_view key) {
  std::string hex;
  table.Require(key, hex);
  Raw raw;
  if (const Result<std::string> bytes = FromHex(hex);
      bytes.ok() && bytes->size() == raw.bytes.size()) {
    std::ranges::copy(*bytes, raw.bytes.begin());
  } else {
    table.Check(key, Error(Code::kInvalid, "it must be {} hex digits", 2 * raw.bytes.size()));
  }
  return raw;
}

std::vector<Party> ReadParties(TomlTable& file, std::string_view key) {
  std::vector<Party> parties;
  for (TomlTable& table : file.Tables(key)) {
    table.Require("name", parties.emplace_back().name);
    parties.back().key = ReadHex<PublicKey>(table, "public_key");
  }
  return parties;
}

Result<Proposal> LoadOne(const Path& path) {
  TF_ASSIGN(TomlTable file, TomlTable::Load(path));
  Proposal proposal;
  std::uint64_t epoch = 0;
  file.Require("ledger", proposal.ledger_id);
  file.Require("epoch", epoch);
  proposal.epoch = Epoch{epoch};
  file.Read("rules", proposal.rules);
  file.Read("protocol", proposal.protocol);
  if (file.Has("registrar")) proposal.registrar = ReadRules(file, kNewestRules).registrar;
  proposal.added = ReadParties(file, "add");
  proposal.removed = ReadParties(file, "remove");
  for (TomlTable& table : file.Tables("signed")) {
    proposal.signatures.push_back(
        {ReadHex<PublicKey>(table, "public_key"), ReadHex<Signature>(table, "signature")});
  }
  TF_TRY(file.Finish());
  return proposal;
}

bool IsSameChange(const Proposal& one, const Proposal& other) {
  const auto same_keys = [](const std::vector<Party>& left, const std::vector<Party>& right) {
    return std::ranges::equal(left, right, {}, &Party::key, &Party::key);
  };
  return one.ledger_id == other.ledger_id && one.epoch == other.epoch && one.rules == other.rules &&
         one.protocol == other.protocol && one.registrar == other.registrar &&
         same_keys(one.added, other.added) && same_keys(one.removed, other.removed);
}

bool HasSigned(const Proposal& proposal, const PublicKey& key) {
  return std::ranges::count(proposal.signatures, key, &Consent::key) > 0;
}

Status CheckNames(const Proposal& proposal, const Network& network) {
  std::set<std::string> taken;
  for (const Member& member : network.members) {
    const std::string& name = member.endpoint.name;
    const auto removed = std::ranges::find(proposal.removed, member.key, &Party::key);
    const auto added = std::ranges::find(proposal.added, member.key, &Party::key);
    const Party* const party = removed != proposal.removed.end() ? &*removed
                               : added != proposal.added.end()   ? &*added
                                                                 : nullptr;
    if (party == nullptr) {
      taken.insert(name);
    } else if (member.role == Role::kStub) {
      return Error(Code::kInvalid, "the key of the stub {} cannot validate too", name);
    } else if (party->name != name &&
               (CheckMemberName(name).ok() ||
                (removed != proposal.removed.end() && network.Find(party->name).ok()))) {
      return Error(Code::kInvalid, "the key that the proposal calls {} is that of {}",
                   Quote(party->name), name);
    }
  }
  for (const Party& party : proposal.added) {
    TF_TRY(CheckMemberName(party.name));
    if (!taken.insert(party.name).second) {
      return Error(Code::kInvalid, "another member is already named {}", party.name);
    }
    if (HasRetired(network.cards->chain(), party.key)) {
      return Error(Code::kInvalid, "the key of {} has retired: make new keys", party.name);
    }
  }
  return {};
}

}  // namespace

Proposal Proposal::After(const Network& network) {
  return {.ledger_id = network.ledger_id, .epoch = Next(network.cards->epoch())};
}

Result<Proposal> Proposal::Load(std::span<const std::string> files) {
  TF_ASSIGN(Proposal merged, LoadOne(files.front()));
  merged.signatures.clear();
  for (const std::string& file : files) {
    TF_ASSIGN(const Proposal copy, LoadOne(file));
    if (!IsSameChange(copy, merged)) {
      return Error(Code::kInvalid, "{} and {} propose different changes", files.front(), file);
    }
    for (const Consent& consent : copy.signatures) {
      if (!HasSigned(merged, consent.key)) merged.signatures.push_back(consent);
    }
  }
  return merged;
}

std::string Proposal::Format() const {
  std::string text = fmt::format(
      "# A proposed change to a Tallyfold ledger. Whatever it does not mention stays as it is.\n"
      "# `tallyfold members show` checks it, and `tallyfold members sign` agrees to it.\n"
      "ledger = {}\nepoch = {}\n",
      TomlString(ledger_id), Number(epoch));
  if (rules) text += fmt::format("rules = {}\n", *rules);
  if (protocol) text += fmt::format("protocol = {}\n", *protocol);
  if (registrar) text += FormatRegistrar(*registrar);
  const auto list = [&text](std::string_view table, const std::vector<Party>& parties) {
    for (const auto& [name, key] : parties) {
      text += fmt::format("\n[[{}]]\nname = {}\npublic_key = \"{}\"\n", table, TomlString(name),
                          ToHex(key.view()));
    }
  };
  list("remove", removed);
  list("add", added);
  for (const auto& [key, signature] : signatures) {
    text += fmt::format("\n[[signed]]\npublic_key = \"{}\"\nsignature = \"{}\"\n",
                        ToHex(key.view()), ToHex(signature.view()));
  }
  return text;
}

Result<SignedChange> Proposal::ToChange(const MemberChain& chain) const {
  if (Sha256(ledger_id) != chain.founders().ledger) {
    return Error(Code::kMismatch, "the proposal is for another ledger, {}", Quote(ledger_id));
  }
  const bool follows_known = epoch > Epoch{0} && epoch <= chain.epoch();
  const ValidatorSet& present = follows_known ? chain.Of(Epoch{Number(epoch) - 1}) : chain.newest();
  MemberRecord next{epoch, present.validators, present.rules, present.protocol};
  TF_TRY(CheckProposal(present, next));
  for (const Party& party : removed) {
    if (std::erase(next.validators, party.key) > 0) continue;
    return Error(Code::kInvalid, "the proposal removes {}, whose key does not validate",
                 Quote(party.name));
  }
  for (const Party& party : added) {
    if (present.PlaceOf(party.key)) {
      return Error(Code::kInvalid, "the proposal adds {}, whose key already validates",
                   Quote(party.name));
    }
    next.validators.push_back(party.key);
  }
  if (rules) next.rules.number = *rules;
  if (protocol) {
    const std::uint64_t least = std::max(present.protocol, kFirstStagedProtocol) + 1;
    if (*protocol < least || *protocol > kLastProtocol) {
      return Error(Code::kInvalid, "a new protocol is from {} to {}, not {}", least, kLastProtocol,
                   *protocol);
    }
    next.protocol = *protocol;
  }
  if (registrar) next.rules.registrar = registrar;
  TF_TRY(CheckProposal(present, next));
  TF_TRY(CheckRules(next.rules));
  const std::string message = ChangeMessage(present, next);
  for (const auto& [key, signature] : signatures) {
    if (IsSignedBy(key, message, signature)) continue;
    return Error(Code::kInvalid, "the proposal has been altered since {} signed it",
                 ToHex(key.view()));
  }
  return SignedChange{
      .record = std::move(next), .previous = present.validators, .signatures = signatures};
}

Result<SignedChange> Proposal::ToNextChange(const Network& network) const {
  const MemberChain chain = network.cards->chain();
  TF_ASSIGN(SignedChange change, ToChange(chain));
  if (epoch <= chain.epoch()) {
    const Handover& made = chain.HandoverInto(epoch);
    if (made.record == change.record) {
      return Error(Code::kExists, "the change took effect at version {}", Number(made.version()));
    }
    return Error(Code::kInvalid, "another change has begun epoch {}: propose this one again",
                 Number(epoch));
  }
  TF_TRY(CheckNames(*this, network));
  TF_TRY(CheckIdSuitsOwners(chain.newest(), change.record));
  return change;
}

std::string Proposal::Describe(const Network& network) const {
  const MemberChain chain = network.cards->chain();
  const MemberRecord& present = chain.Of(Epoch{Number(epoch) - 1});
  const MemberRecord next = ToChange(chain)->record;
  std::string text = fmt::format("Epoch {} of the ledger {}:\n", Number(epoch), Quote(ledger_id));
  for (const auto& [name, key] : removed)
    text += fmt::format("  removes {} ({})\n", Escape(name), ToHex(key.view()));
  for (const auto& [name, key] : added)
    text += fmt::format("  adds {} ({})\n", name, ToHex(key.view()));
  if (next.rules.number != present.rules.number) {
    text += fmt::format("  switches on settlement rules {}, for good\n", next.rules.number);
  }
  if (protocol) {
    text += fmt::format(
        "  hands every member over to its staged release of protocol {}, for good\n", *protocol);
  }
  if (next.rules.number >= 2 && next.rules.registrar &&
      (present.rules.number < 2 || !present.rules.registrar)) {
    text +=
        "  freezes the names under each prefix that has no owner, and gives the registrar every "
        "account that has no prefix\n";
  }
  if (next.rules.registrar != present.rules.registrar) {
    text += fmt::format("  makes any {} of these keys the registrar:\n", registrar->threshold);
    for (const OwnerKey& key : registrar->keys) text += fmt::format("    {}\n", ToHex(ViewOf(key)));
  }
  const auto spare = [](const MemberRecord& list) {
    return list.validators.size() - list.quorum();
  };
  text +=
      fmt::format("  has {} validators, of which {} may fail (now {} and {})\n",
                  next.validators.size(), spare(next), present.validators.size(), spare(present));

  const auto signers = [this](const MemberRecord& list) {
    return std::ranges::count_if(list.validators, std::bind_front(HasSigned, std::cref(*this)));
  };
  text += fmt::format(
      "Signed by {} of the present validators ({} needed), and {} of the new list ({} needed).",
      signers(present), present.quorum(), signers(next), next.quorum());
  for (const auto& [name, key] : added) {
    if (!HasSigned(*this, key)) text += fmt::format("\nThe added key of {} must sign.", name);
  }
  return text;
}

}  // namespace tallyfold
