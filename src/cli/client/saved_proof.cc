#include "cli/client/saved_proof.h"

#include <google/protobuf/util/json_util.h>

#include <memory>
#include <string>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/read_output.h"
#include "cli/program.h"
#include "node/config/network.h"
#include "node/host/console.h"
#include "rpc/client/verifier.h"
#include "tallyfold/v1/saved_proof.pb.h"

namespace tallyfold {
namespace {

constexpr std::uint32_t kProofFormat = 1;
// A proof holds a transaction's keys three times, and JSON may spell each byte with six.
constexpr std::size_t kMaxProofBytes = 1 << 30;

struct VerifyArguments {
  std::string genesis;
  std::string file;
  bool json = false;
};

Status Save(const Path& file, const MemberChain& chain, v1::SavedProof& proof) {
  for (std::string& handover : chain.EncodedAfter()) proof.add_handovers(std::move(handover));
  proof.set_format(kProofFormat);
  google::protobuf::util::JsonPrintOptions options;
  options.add_whitespace = true;
  options.preserve_proto_field_names = true;
  std::string text;
  TF_CHECK(google::protobuf::util::MessageToJsonString(proof, &text, options).ok());
  return WriteNewFile(file, text);
}

Result<v1::SavedProof> Load(const Path& file) {
  TF_ASSIGN(const std::string text, ReadLocalFile(file, Secrecy::kPublic, kMaxProofBytes));
  v1::SavedProof proof;
  // An unknown field is refused, so that the file can hold no claim that goes unchecked.
  const auto parsed = google::protobuf::util::JsonStringToMessage(text, &proof);
  if (proof.format() > kProofFormat) {
    return Error(Code::kNewerFormat, "{} was saved by a newer release", file.string());
  }
  if (!parsed.ok() || proof.format() == 0 || !(proof.has_read() || proof.has_transaction())) {
    return Error(Code::kInvalid, "{} is not a saved proof: {}", file.string(),
                 parsed.ok() ? "it lacks its format or its answer" : parsed.ToString());
  }
  return proof;
}

Status VerifyRead(Verifier& verifier, const v1::SavedProof::Read& read, bool json) {
  v1::GetBatchRequest request;
  *request.add_keys() = read.key();
  TF_TRY(verifier.Check(request, read.reply()));
  PrintEntry(read.key(), read.reply(), {.json = json, .verified = true, .names_key = true});
  return {};
}

Status VerifyTransaction(Verifier& verifier, const v1::GetTransactionReply& reply, bool json) {
  v1::GetTransactionRequest request;
  request.set_version(reply.version());
  request.set_index(reply.index());
  TF_TRY(verifier.Check(request, reply));
  return PrintTransaction(reply, {.json = json, .verified = true});
}

Status Verify(const VerifyArguments& arguments) {
  TF_ASSIGN(const Network network, LoadNetwork(arguments.genesis, /*followers=*/{}));
  TF_ASSIGN(Genesis genesis, network.ToGenesis());
  TF_ASSIGN(const v1::SavedProof proof, Load(arguments.file));
  const std::string doing = fmt::format("checking {}", arguments.file);
  MemberChain chain = network.cards->chain();
  const std::vector<std::string> handovers(proof.handovers().begin(), proof.handovers().end());
  if (const Status added = chain.AddEncoded(handovers); !added.ok()) {
    return Status(Code::kCorrupt, added.message()).During(doing);
  }
  Verifier verifier(std::move(genesis), chain);
  const Status verified = proof.has_read()
                              ? VerifyRead(verifier, proof.read(), arguments.json)
                              : VerifyTransaction(verifier, proof.transaction(), arguments.json);
  const v1::Confirmation& confirmation =
      proof.has_read() ? proof.read().reply().confirmation() : proof.transaction().confirmation();
  if (verified.ok() && confirmation.has_certificate() &&
      Version{confirmation.certificate().header().version()} < chain.floor()) {
    PrintNote(
        "The validators that signed it have since handed over. If a quorum of their keys may have "
        "leaked, save the proof again.");
  }
  return verified.During(doing);
}

}  // namespace

Status SaveProof(const Path& file, const MemberChain& chain, const v1::Key& key,
                 const v1::GetBatchReply& reply) {
  v1::SavedProof proof;
  *proof.mutable_read()->mutable_key() = key;
  *proof.mutable_read()->mutable_reply() = reply;
  return Save(file, chain, proof);
}

Status SaveProof(const Path& file, const MemberChain& chain, const v1::GetTransactionReply& reply) {
  v1::SavedProof proof;
  *proof.mutable_transaction() = reply;
  return Save(file, chain, proof);
}

void AddVerifyProofCommand(Command program) {
  Command command = program.Subcommand("verify-proof", "Check a saved proof, with no node");
  auto arguments = std::make_shared<VerifyArguments>();
  command.Add("--genesis", arguments->genesis, "The network's genesis.toml")
      .Named("FILE")
      .Required();
  command.Add("proof", arguments->file, "What get or transaction wrote with --save")
      .Named("FILE")
      .Required();
  command.AddFlag("--json", arguments->json, "Print one JSON object");
  command.Run([arguments] { return Verify(*arguments); });
}

}  // namespace tallyfold
