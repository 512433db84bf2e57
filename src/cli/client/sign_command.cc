// `tallyfold sign`: covers a file's transactions, or adds a cosigner's signature, with no node.

#include <memory>

#include "base/check.h"
#include "base/wall_clock.h"
#include "cli/client/block_spool.h"
#include "cli/client/signers.h"
#include "cli/client/transaction_json.h"
#include "cli/common/ledger_time.h"
#include "cli/program.h"
#include "node/config/network.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kUsualLifeMs = 3'600'000;

struct SignArguments {
  std::string file;
  std::string genesis;
  std::vector<std::string> key_files;
  std::vector<std::string> cosigners;
  std::string expires;
};

struct LineSigner {
  Hash ledger;
  std::vector<SigningKey> keys;
  std::vector<OwnerKey> cosigners;
  std::optional<std::uint64_t> expires;

  Result<ByteList> Sign(const ByteList& line) const {
    TF_TRY(CheckSubmitted(line, /*as_block=*/false));
    for (std::size_t index = 0; index < line.size(); ++index) {
      if (IsCover(line[index])) return Cosign(line);
    }
    if (!BatchStart({.count = line.size()}, line, 0)) {
      return Error(Code::kInvalid, "a line to cover must be numbered consecutively by one client");
    }
    return WithCover(ledger, line, expires.value_or(WallClockMs() + kUsualLifeMs), keys, cosigners);
  }

  Result<ByteList> Cosign(const ByteList& line) const {
    if (expires || !cosigners.empty()) {
      return Error(Code::kInvalid, "it has a cover, which --expires and --cosigner cannot change");
    }
    ByteList out;
    bool is_listed = false;
    for (std::size_t index = 0; index < line.size(); ++index) {
      TF_ASSIGN(Transaction transaction, DecodeTransaction(line[index]));
      if (auto* const cover = std::get_if<Cover>(&transaction.operation)) {
        for (const SigningKey& key : keys)
          is_listed |= SignCover(ledger, key, *cover, line, index + 1);
      }
      out.Add(EncodeTransaction(transaction));
    }
    if (!is_listed) return Error(Code::kInvalid, "no cover in it lists the key");
    return out;
  }
};

Status PrintBlock(const ByteList& block) {
  std::string text;
  for (std::size_t index = 0; index < block.size(); ++index) {
    TF_ASSIGN(const Transaction transaction, DecodeTransaction(block[index]));
    if (index > 0) text += ',';
    text += FormatJson(TransactionJson(transaction));
  }
  PrintLine(fmt::format(R"({{"txns":[{}]}})", text));
  return CheckOutput();
}

Status Sign(const SignArguments& arguments) {
  TF_ASSIGN(const Network network, LoadNetwork(arguments.genesis, {}));
  TF_ASSIGN(const Genesis genesis, network.ToGenesis());
  LineSigner signer{.ledger = genesis.LedgerHash()};
  TF_ASSIGN(signer.keys, LoadSigners(arguments.key_files));
  for (const std::string& hex : arguments.cosigners) {
    TF_ASSIGN(const std::string bytes, FromHex(hex));
    TF_TRY(AddRaw("--cosigner", bytes, signer.cosigners));
  }
  if (!arguments.expires.empty()) {
    TF_ASSIGN(signer.expires, ParseLedgerTime(arguments.expires));
    if (*signer.expires <= WallClockMs())
      PrintNote(fmt::format("--expires is {}, which has passed.", DescribeTime(*signer.expires)));
  }
  TF_ASSIGN(BlockSpool spool, BlockSpool::Read(arguments.file, genesis.block_limit.most_keys()));
  // A `submit` that reads the output would pay the lines before a bad one, so none is printed until
  // all have passed.
  for (const bool prints : {false, true}) {
    const auto sign = [&](const ByteList& line) -> Status {
      TF_ASSIGN(const ByteList covered, signer.Sign(line));
      return prints ? PrintBlock(covered) : CheckBlock(covered);
    };
    TF_TRY(spool.ForEach([&](const ByteList& line, std::size_t line_number) {
      return sign(line).During(fmt::format("{}: line {}", arguments.file, line_number));
    }));
  }
  return {};
}

}  // namespace

void AddSignCommand(Command program) {
  Command command =
      program.Subcommand("sign", "Sign or cosign a file of transactions, with no node");
  const auto arguments = std::make_shared<SignArguments>();
  command.Add("file", arguments->file, "JSON Lines, or - for standard input")
      .Named("FILE")
      .Required();
  command.Add("--genesis", arguments->genesis, "The ledger's genesis.toml")
      .Named("FILE")
      .Required();
  command.Add("--key", arguments->key_files, "Sign with this key. It may be repeated")
      .Named("KEYFILE")
      .OneEach()
      .Required();
  command.Add("--cosigner", arguments->cosigners, "A public key that will sign later")
      .Named("KEY")
      .OneEach();
  command.Add("--expires", arguments->expires, "When new covers expire (in an hour)").Named("TIME");
  command.Run([arguments] { return Sign(*arguments); });
}

}  // namespace tallyfold
