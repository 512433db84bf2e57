#include "node/config/network.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <limits>
#include <set>

#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"
#include "node/config/card_files.h"
#include "node/config/toml_file.h"
#include "node/host/process.h"
#include "rpc/identity.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

bool IsMadeOf(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || punctuation.find(letter) != std::string_view::npos;
  });
}

Result<PublicKey> ParsePublicKey(std::string_view hex) {
  TF_ASSIGN(const std::string bytes, FromHex(hex));
  return PublicKey::FromBytes(bytes);
}

// Reads members, and refuses anything that two of them share.
class MemberReader {
 public:
  explicit MemberReader(std::vector<Member>& members) : members_(members) {}

  void ReadAll(TomlTable& file, Role role) {
    for (TomlTable& entry : file.Tables(RoleName(role))) members_.push_back(Read(entry, role));
  }

 private:
  Member Read(TomlTable& entry, Role role) {
    Member member{.role = role};
    Endpoint& endpoint = member.endpoint;
    entry.Require("name", endpoint.name);
    entry.Check("name", CheckMemberName(endpoint.name));
    Claim(entry, "name", endpoint.name);
    entry.Require("address", endpoint.address);
    entry.Check("address", ParseAddress(endpoint.address).status());
    Claim(entry, "address", endpoint.address);

    entry.Require("certificate", endpoint.certificate);
    const Result<std::string> certificate = CanonicalCertificate(endpoint.certificate);
    entry.Check("certificate", certificate.status());
    if (certificate.ok()) endpoint.certificate = *certificate;
    Claim(entry, "certificate", endpoint.certificate);

    entry.Read("cards", member.signs_cards);
    if (role == Role::kFollower) {
      entry.Read("may_submit", member.marked_to_submit);
      if (!entry.Has("public_key")) return member;
    }
    std::string hex;
    entry.Require("public_key", hex);
    const Result<PublicKey> key = ParsePublicKey(hex);
    entry.Check("public_key", key.status());
    if (!key.ok()) return member;
    member.key = *key;
    Claim(entry, "public_key", key->view());
    return member;
  }

  void Claim(TomlTable& entry, std::string_view key, std::string_view value) {
    if (taken_.emplace(key, value).second) return;
    entry.Check(key, Error(Code::kInvalid, "another member has the same"));
  }

  std::vector<Member>& members_;
  std::set<std::pair<std::string, std::string>> taken_;
};

HoldKeys ReadHoldKeys(std::vector<TomlTable> holds) {
  HoldKeys keys;
  for (TomlTable& hold : holds) {
    const auto read = [&](std::string_view key) {
      std::string name;
      hold.Require(key, name);
      hold.Check(key, CheckName(key, name));
      return name;
    };
    keys.insert(HoldKey({.id = read("hold"), .from = read("from"), .to = read("to")}));
  }
  return keys;
}

void ReadOpening(TomlTable table, Network& network) {
  OpeningState& opening = network.opening;
  table.Read("generated_accounts", opening.generated_accounts);
  table.Read("generated_balance", opening.generated_balance);
  table.Read("generated_records", opening.generated_records);
  table.ReadSize("generated_record_size", opening.generated_record_bytes);
  table.Read("generated_name_digits", opening.generated_names.digits);
  ReadOpeningLists(table, opening);
  if (table.Has("orphan_holds")) network.orphan_holds = ReadHoldKeys(table.Tables("orphan_holds"));
  network.opening_file = OpeningFile::NamedIn(table, opening.rules);
  if (network.opening_file &&
      (opening.generated_accounts + opening.generated_records > 0 || table.Has("accounts") ||
       table.Has("records") || table.Has("clients"))) {
    table.Check("file", Error(Code::kInvalid, "nothing else can be listed or generated beside it"));
  }
}

std::string FormatRules(const Rules& rules) {
  if (rules.number == 0) return "";
  const std::string text =
      fmt::format("# The settlement rules, and any registrar, are part of version 0.\nrules = {}\n",
                  rules.number);
  return rules.registrar ? text + FormatRegistrar(*rules.registrar) : text;
}

std::string FormatMembers(const Network& network, Role role) {
  std::string text;
  for (const Member& member : network.entries) {
    if (member.role == role) text += FormatMember(member);
  }
  return text;
}

}  // namespace

std::string_view RoleName(Role role) {
  constexpr std::array kNames = {"validator", "stub", "follower"};
  return kNames[static_cast<std::size_t>(role)];
}

Result<NodeId> Network::Find(std::string_view name) const {
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (members[index].endpoint.name == name) return NodeId{index};
  }
  return Error(Code::kNotFound, "the network has no member named {}; the first is {}", Quote(name),
               members.front().endpoint.name);
}

std::string Network::NameOf(const PublicKey& key) const {
  for (const std::vector<Member>* const known : {&members, &entries}) {
    const auto member = std::ranges::find(*known, std::optional(key), &Member::key);
    if (member != known->end()) return member->endpoint.name;
  }
  const std::string name = cards->Find(key).name;
  return name.empty() ? "key." + ToHex(key.view().substr(0, 8)) : name;
}

void Network::Learn(const News& news) {
  cards->Learn(news);
  members = cards->Members();
  for (Member& member : members) member.endpoint.cards = cards;
}

std::size_t Network::Count(Role role) const {
  return static_cast<std::size_t>(std::ranges::count(members, role, &Member::role));
}

BlockLimit Network::block_limit() const {
  return BlockLimit(least_memory_bytes.value_or(BlockLimit::kUsualMemoryBytes));
}

Result<Genesis> Network::ToGenesis() const {
  Genesis genesis{.ledger_id = ledger_id, .block_limit = block_limit()};
  for (const Member& member : entries) {
    if (member.role == Role::kFollower) ++genesis.followers;
    if (member.role == Role::kValidator) genesis.validators.push_back(*member.key);
    if (member.role == Role::kStub) genesis.stubs.push_back(*member.key);
  }
  genesis.rules = opening.rules;
  TF_TRY(CheckGenesis(genesis));
  TF_ASSIGN(genesis.state, long_lists.MakeState(ledger_id, opening));
  if (opening_file) genesis.state = opening_file->AddTo(std::move(genesis.state));
  return genesis;
}

Status Network::CheckOpeningState(OpeningFile::Holds holds) const {
  return opening_file ? opening_file->Check(holds) : long_lists.Check(opening);
}

Result<Network> LoadNetwork(const Path& genesis, const Path& followers, ListReading lists) {
  Network network;
  MemberReader reader(network.entries);
  TF_ASSIGN(const std::string text, network.long_lists.Read(genesis, lists));
  TF_ASSIGN(TomlTable genesis_file, TomlTable::Parse(text, genesis));
  network.names_its_id = genesis_file.Has("ledger");
  genesis_file.Read("ledger", network.ledger_id);
  genesis_file.Check("ledger", CheckName("ledger", network.ledger_id));
  if (genesis_file.Has("least_memory")) {
    genesis_file.ReadSize("least_memory", network.least_memory_bytes.emplace());
    genesis_file.Check("least_memory", EngineMemory(*network.least_memory_bytes).status());
  }
  network.opening.rules = ReadRules(genesis_file);
  ReadOpening(genesis_file.Table("opening"), network);
  reader.ReadAll(genesis_file, Role::kValidator);
  reader.ReadAll(genesis_file, Role::kStub);
  TF_TRY(genesis_file.Finish());
  const Result<Genesis> checked = network.ToGenesis();
  TF_TRY(checked.status().During(genesis.string()));
  if (network.opening_file) network.opening_file->SetIdentity(checked->Identity());

  if (!followers.empty()) {
    TF_ASSIGN(TomlTable followers_file, TomlTable::Load(followers));
    reader.ReadAll(followers_file, Role::kFollower);
    TF_TRY(followers_file.Finish());
  }
  network.cards = std::make_shared<CardBook>(checked->Founders(), network.entries);
  TF_ASSIGN(const News given, LoadNews(genesis.parent_path() / kCardsFile));
  network.Learn(given);
  return network;
}

Rules ReadRules(TomlTable& file, std::uint64_t number) {
  std::uint64_t threshold = 1;
  std::vector<std::string> keys;
  file.Read("rules", number);
  file.Check("rules", CheckRules({.number = number}));
  if (file.Has("registrar")) {
    TomlTable registrar = file.Table("registrar");
    registrar.Require("keys", keys);
    // With several keys, no default is safe.
    keys.size() > 1 ? registrar.Require("threshold", threshold)
                    : registrar.Read("threshold", threshold);
  }
  const Result<Rules> rules = MakeRules(number, keys, threshold);
  if (file.Has("registrar")) file.Check("registrar", rules.status());
  return rules.ok() ? *rules : Rules{};
}

std::string FormatRegistrar(const PrefixOwner& registrar) {
  std::string text = fmt::format("\n[registrar]\nthreshold = {}\nkeys = [\n", registrar.threshold);
  for (const OwnerKey& key : registrar.keys) text += fmt::format("  \"{}\",\n", ToHex(ViewOf(key)));
  return text + "]\n";
}

Result<Member> LoadEntry(const Path& path) {
  std::vector<Member> members;
  MemberReader reader(members);
  TF_ASSIGN(TomlTable file, TomlTable::Load(path));
  reader.ReadAll(file, Role::kValidator);
  reader.ReadAll(file, Role::kFollower);
  TF_TRY(file.Finish());
  if (members.size() == 1 && members[0].key) return members[0];
  return Error(Code::kInvalid, "{} must hold one node's entry, with its public_key", path.string());
}

std::string FormatMember(const Member& member) {
  std::string text =
      fmt::format("\n[[{}]]\nname = {}\naddress = {}\n", RoleName(member.role),
                  TomlString(member.endpoint.name), TomlString(member.endpoint.address));
  if (member.key) text += fmt::format("public_key = \"{}\"\n", ToHex(member.key->view()));
  if (member.signs_cards) text += "cards = true\n";
  if (member.marked_to_submit) text += "may_submit = true\n";
  return text + fmt::format("certificate = '''\n{}'''\n", member.endpoint.certificate);
}

std::string FormatGenesis(const Network& network) {
  const OpeningState& opening = network.opening;
  return fmt::format(
      R"(# What every member and client of this ledger trusts. The ledger id, the opening state, and the
# first validators' keys and their order are never edited. `tallyfold members` changes validators.
# Signatures name only the id, so give any new ledger that you make from this file another.
ledger = {}
# No member starts with less memory, and no block is ordered that needs more. It may change.
least_memory = {}
{}
[opening]
# Accounts and records for load tests. With no digits they are named n0000000000 and up.
generated_accounts = {}
generated_balance = {}
generated_records = {}
generated_record_size = {}
generated_name_digits = {}
{}{})",
      TomlString(network.ledger_id), SizeText(network.block_limit().least_memory_bytes()),
      FormatRules(opening.rules), opening.generated_accounts, opening.generated_balance,
      opening.generated_records, opening.generated_record_bytes, opening.generated_names.digits,
      FormatMembers(network, Role::kValidator), FormatMembers(network, Role::kStub));
}

std::string FormatFollowers(const Network& network) {
  return "# The nodes that follow the ledger without voting. Add new ones at the end.\n"
         "# The operator of one that has may_submit chooses payers, who can move anyone's "
         "money.\n" +
         FormatMembers(network, Role::kFollower);
}

Result<HostAndPort> ParseAddress(std::string_view address) {
  if (const std::size_t colon = address.rfind(':'); colon != std::string_view::npos) {
    const std::string_view host = address.substr(0, colon);
    const Result<std::uint64_t> port = ParseWholeNumber(address.substr(colon + 1));
    const bool bracketed = host.starts_with('[') && host.ends_with(']');
    const bool good_host =
        bracketed ? IsMadeOf(host.substr(1, host.size() - 2), ":.") : IsMadeOf(host, ".-_");
    if (good_host && port.ok() && *port > 0 && *port <= std::numeric_limits<std::uint16_t>::max()) {
      return HostAndPort{std::string(host), static_cast<std::uint16_t>(*port)};
    }
  }
  return Error(Code::kInvalid, "{} is not an address, as in 127.0.0.1:7400", Quote(address));
}

}  // namespace tallyfold
