// `tallyfold export`: the whole state at one version, in order of the keys' hashes. Each page is
// proved whole, and to begin where the one before it ended, before any of it is printed.

#include <algorithm>
#include <memory>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/read_output.h"
#include "cli/client/read_source.h"
#include "cli/program.h"
#include "merkle/sha256.h"
#include "merkle/sparse_tree.h"
#include "node/host/console.h"
#include "rpc/client/verifier.h"
#include "rpc/messages.h"
#include "rpc/services/state_pages.h"
#include "settlement/state_keys.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

struct ExportArguments {
  ReadSource source{.lists_state = true};
  std::optional<std::uint64_t> version;
  std::string after;
  std::string state_root;
};

Result<v1::Key> KeyNamedBy(std::string_view stored) {
  v1::Key key;
  const std::string name(stored.substr(std::min(stored.size(), kAccountPrefix.size())));
  if (stored.starts_with(kAccountPrefix)) key.set_account(name);
  if (stored.starts_with(kRecordPrefix)) key.set_record(name);
  if (stored.starts_with(kClientPrefix)) key.set_client(name);
  if (stored.starts_with(kOwnerPrefix)) key.set_owner(name);
  if (stored.starts_with(kPaymentPrefix)) key.set_payment(name);
  if (stored.starts_with(kSupplyPrefix)) key.set_supply(name);
  if (stored == kTimeKey) key.set_time(true);
  if (stored == kRulesKey) key.set_rules(true);
  if (stored.starts_with(kHoldPrefix)) {
    TF_ASSIGN(const HoldName hold, DecodeHoldKey(stored));
    key.mutable_hold()->mutable_id()->assign(hold.id);
    key.mutable_hold()->mutable_from()->assign(hold.from);
    key.mutable_hold()->mutable_to()->assign(hold.to);
  }
  if (key.name_case() != v1::Key::NAME_NOT_SET) return key;
  return Error(Code::kNewerFormat, "this release has no line for the key {}: upgrade it",
               Quote(stored));
}

// Null for the ledger id, which a new genesis names for itself.
Result<Json> LineOf(std::string_view key, std::string_view stored, const Hash& identity) {
  if (key == kLedgerKey) return Json();
  if (key == kMembersKey) {
    TF_ASSIGN(const MemberRecord record, DecodeMemberRecord(stored));
    return Json{{"handovers", Number(record.epoch)}, {"signed_for", ToHex(identity)}};
  }
  TF_ASSIGN(const v1::Key name, KeyNamedBy(key));
  v1::Entry entry;
  TF_TRY(ToEntry(name, Value(stored), entry));
  Json line = StateLineOf(name, entry);
  if (entry.has_standing()) {
    TF_ASSIGN(const AccountValue account, DecodeAccount(stored));
    const Salt& salt = account.standing.salt;
    if (salt != Salt{}) line["salt"] = ToHex(ViewOf(salt.bytes));
  }
  return line;
}

class Exporter {
 public:
  Exporter(const ExportArguments& arguments, const std::optional<Hash>& state_root,
           const ClientOptions& nodes, Genesis genesis)
      : client_(nodes),
        identity_(genesis.Identity()),
        verifier_(std::move(genesis), nodes.book),
        state_root_(state_root) {
    if (arguments.version) request_.set_version(*arguments.version);
    if (!arguments.after.empty()) printed_through_ = Sha256(arguments.after);
  }

  Status Run() {
    for (std::optional<Hash> from = printed_through_.value_or(Hash{}); from;) {
      TF_ASSIGN(const StatePage page, Fetch(*from));
      TF_TRY(Print(page));
      from = page.next;
    }
    PrintNote(fmt::format("Exported and verified {} keys.", lines_));
    return {};
  }

 private:
  // A node whose page fails its proof is passed over.
  Result<StatePage> Fetch(const Hash& from) {
    request_.mutable_from()->assign(from.view());
    Header header;
    StatePage page;
    const auto check = [&](const v1::GetStatePageReply& reply) -> Status {
      TF_ASSIGN(header, verifier_.Check(reply.confirmation()));
      if (request_.has_version() && request_.version() != Number(header.version)) {
        return Error(Code::kCorrupt, "a page is of version {}, not {}", Number(header.version),
                     request_.version());
      }
      // After a restore that went back, two histories each have a certified version of one number.
      if (state_root_ && header.state_root != *state_root_) {
        return Error(Code::kMismatch, "its version {} has the state root {}, not the export's {}",
                     Number(header.version), ToHex(header.state_root.view()),
                     ToHex(state_root_->view()));
      }
      TF_ASSIGN(page, CheckStatePage(header.state_root, from, reply));
      return {};
    };
    TF_ASSIGN(const v1::GetStatePageReply reply,
              client_.Call(&v1::Ledger::Stub::GetStatePage, request_, check));
    if (!std::exchange(begun_, true)) TF_TRY(Begin(header, page));
    request_.set_version(Number(header.version));
    state_root_ = header.state_root;
    request_.set_prefix_bits(std::min<std::uint32_t>(reply.next().prefix_bits(), kMaxTreeDepth));
    return page;
  }

  Status Begin(const Header& header, const StatePage& first) const {
    // A mistyped key has another hash, and going on from there would skip or repeat keys.
    if (printed_through_ &&
        !std::ranges::binary_search(first.entries.key_hashes, *printed_through_)) {
      return Error(Code::kNotFound, "version {} has no such key as --after names",
                   Number(header.version));
    }
    PrintNote(fmt::format("Exporting version {}, with the state root {}.", Number(header.version),
                          ToHex(header.state_root.view())));
    return {};
  }

  Status Print(const StatePage& page) {
    const EntryList& entries = page.entries;
    std::string lines;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      // A page may begin before the place that was asked for.
      if (printed_through_ && entries.key_hashes[index] <= *printed_through_) continue;
      printed_through_ = entries.key_hashes[index];
      TF_ASSIGN(Json line, LineOf(entries.keys[index], entries.values[index], identity_));
      if (line.is_null()) continue;
      if (line.contains("hold") && page.orphans.contains(index)) line["orphan"] = true;
      if (!lines.empty()) lines += '\n';
      lines += FormatJson(std::move(line));
      ++lines_;
    }
    if (!lines.empty()) PrintLine(lines);
    return CheckOutput();
  }

  Client client_;
  const Hash identity_;
  Verifier verifier_;
  std::optional<Hash> state_root_;  // Empty until it is known.
  v1::GetStatePageRequest request_;
  std::optional<Hash> printed_through_;
  bool begun_ = false;
  std::uint64_t lines_ = 0;
};

Result<std::optional<Hash>> ParseStateRoot(std::string_view hex) {
  if (hex.empty()) return std::optional<Hash>();
  Hash root;
  const Result<std::string> bytes = FromHex(hex);
  if (!bytes.ok() || bytes->size() != root.bytes.size()) {
    return Error(Code::kInvalid, "--state-root takes 64 hex digits, not {}", Quote(hex));
  }
  std::ranges::copy(*bytes, root.bytes.begin());
  return std::optional(root);
}

Status Export(const ExportArguments& arguments) {
  if (const std::string& key = arguments.after; !key.empty()) {
    if (!arguments.version) {
      return Error(Code::kInvalid, "--after needs the --version that the export began at");
    }
    if (!key.starts_with(kAccountPrefix) && !key.starts_with(kRecordPrefix) &&
        !key.starts_with(kClientPrefix) && !key.starts_with(kPaymentPrefix)) {
      return Error(Code::kInvalid,
                   "--after takes a/ACCOUNT, r/RECORD, c/CLIENT or p/PAYMENT. Drop any lines after "
                   "the last of those");
    }
  }
  TF_ASSIGN(const std::optional<Hash> state_root, ParseStateRoot(arguments.state_root));
  TF_ASSIGN(const Target target, arguments.source.Open());
  TF_ASSIGN(Genesis genesis, target.network.ToGenesis());
  return Exporter(arguments, state_root, target.client, std::move(genesis)).Run();
}

}  // namespace

void AddExportCommand(Command program) {
  Command command = program.Subcommand("export", "Print the whole state at one version, verified");
  auto arguments = std::make_shared<ExportArguments>();
  arguments->source.AddOptions(command);
  command.Add("--version", arguments->version, "Export this version, not the newest");
  command
      .Add("--after", arguments->after,
           "Go on after the last whole line of an export: a/ACCOUNT, r/RECORD, c/CLIENT or "
           "p/PAYMENT")
      .Named("KEY");
  command.Add("--state-root", arguments->state_root, "The one that the export began with")
      .Named("HEX");
  command.Run([arguments] { return Export(*arguments); });
}

}  // namespace tallyfold
