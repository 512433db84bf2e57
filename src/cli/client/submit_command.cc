// `tallyfold submit`. It reads its file three times: to hash it, to check all of it before anything
// is ordered, and to send it.

#include <fmt/format.h>

#include <array>
#include <cstdio>
#include <functional>
#include <memory>
#include <sstream>

#include "base/check.h"
#include "base/text.h"
#include "cli/client/target.h"
#include "cli/input.h"
#include "cli/program.h"
#include "merkle/sha256.h"
#include "rpc/messages.h"
#include "settlement/block_file.h"
#include "tallyfold/v1/ledger.grpc.pb.h"

namespace tallyfold {
namespace {

// A request is sent once it reaches either.
constexpr int kBatchTransactions = 5'000;
constexpr std::size_t kBatchBytes = 4 << 20;

struct SubmitArguments {
  TargetArguments target{.timeout = std::chrono::seconds(60)};
  std::string client;
  bool as_blocks = false;
  std::string file;
};

// A pipe cannot be read again, so it is kept in memory.
Result<std::unique_ptr<std::istream>> OpenRereadable(const std::string& path) {
  TF_ASSIGN(std::unique_ptr<std::istream> input, OpenInput(path));
  auto copy = std::make_unique<std::stringstream>();
  *copy << input->rdbuf();
  if (input->bad()) return Error(Code::kIo, "cannot read {}", Quote(path));
  return copy;
}

void Rewind(std::istream& input) {
  input.clear();
  input.seekg(0);
}

Result<std::string> HashOf(std::istream& input) {
  Rewind(input);
  Sha256Stream hash;
  std::array<char, 64 << 10> buffer{};
  while (input.read(buffer.data(), buffer.size()) || input.gcount() > 0) {
    hash.Add({buffer.data(), static_cast<std::size_t>(input.gcount())});
  }
  if (input.bad()) return Error(Code::kIo, "cannot read the file");
  return ToHex(hash.Finish());
}

using BlockVisitor = std::function<Status(const std::vector<Transaction>&)>;

// With a client, the transactions that have no number of their own get that client's next one.
Status ForEachBlock(std::istream& input, std::string_view client, const BlockVisitor& visit) {
  Rewind(input);
  BlockFileReader reader(input);
  std::uint64_t sequence = 0;
  bool numbered_by_hand = false;
  for (;;) {
    TF_ASSIGN(const std::optional<ByteList> block, reader.Next());
    if (!block) return {};
    std::vector<Transaction> transactions(block->size());
    for (std::size_t index = 0; index < block->size(); ++index) {
      Transaction& transaction = transactions[index];
      TF_ASSIGN(transaction, DecodeTransaction((*block)[index]));
      if (client.empty()) continue;
      Status fit;
      if (!transaction.sender) {
        transaction.sender = Sender{client, ++sequence};
        fit = CheckTransaction(transaction).status();
      } else if (transaction.sender->client == client) {
        numbered_by_hand = true;
      }
      if (numbered_by_hand && sequence > 0) {
        fit = Error(Code::kInvalid, "{} numbers some transactions itself: give another --client",
                    Quote(client));
      }
      if (!fit.ok()) {
        return fit.During(fmt::format("line {}: transaction {}", reader.line_number(), index + 1));
      }
    }
    TF_TRY(visit(transactions));
  }
}

class Submitter {
 public:
  explicit Submitter(ClientOptions options) : client_(std::move(options)) {}

  Status AddNumbered(const std::vector<Transaction>& transactions) {
    for (const Transaction& transaction : transactions) {
      v1::Transaction& added = *request_.add_transactions();
      ToMessage(transaction, added);
      request_bytes_ += added.ByteSizeLong();
      if (request_.transactions_size() >= kBatchTransactions || request_bytes_ >= kBatchBytes) {
        TF_TRY(Send());
      }
    }
    return {};
  }

  Status SendBlock(const std::vector<Transaction>& transactions) {
    if (!newest_) {
      TF_ASSIGN(const auto head, client_.Call(&v1::Ledger::Stub::GetBatch, v1::GetBatchRequest()));
      newest_ = head.version();
    }
    for (const Transaction& transaction : transactions) {
      ToMessage(transaction, *request_.add_transactions());
    }
    request_.set_as_block(true);
    request_.set_after_version(*newest_);
    return Send();
  }

  Status Finish() { return request_.transactions().empty() ? Status() : Send(); }

 private:
  Status Send() {
    const Result<v1::SubmitReply> reply = client_.Call(&v1::Ledger::Stub::Submit, request_);
    if (!reply.ok()) {
      return reply.status().During(fmt::format("after {} were acknowledged", acknowledged_));
    }
    TF_TRY(CheckReceiptCount(request_, *reply));
    std::string lines;
    for (const v1::Receipt& receipt : reply->receipts()) {
      TF_ASSIGN(const Outcome outcome, FromMessage(receipt.outcome()));
      fmt::format_to(std::back_inserter(lines), R"({}{{"version":{},"index":{},"outcome":"{}"}})",
                     lines.empty() ? "" : "\n", receipt.version(), receipt.index(),
                     OutcomeName(outcome));
      ++acknowledged_;
    }
    if (!lines.empty()) PrintLine(lines);
    newest_ = reply->version();
    request_.Clear();
    request_bytes_ = 0;
    return {};
  }

  Client client_;
  v1::SubmitRequest request_;
  std::size_t request_bytes_ = 0;
  std::optional<std::uint64_t> newest_;
  std::uint64_t acknowledged_ = 0;
};

Status Submit(const SubmitArguments& arguments) {
  TF_ASSIGN(Target target, ResolveTarget(arguments.target));
  TF_ASSIGN(const std::unique_ptr<std::istream> input, OpenRereadable(arguments.file));
  std::string client;
  if (!arguments.as_blocks) {
    TF_ASSIGN(client, arguments.client.empty() ? HashOf(*input) : arguments.client);
    TF_TRY(CheckName("client", client));
  } else if (!arguments.client.empty()) {
    fmt::print(stderr, "--as-blocks sends the lines as written, so --client numbers nothing.\n");
  }
  const auto accept = [](const std::vector<Transaction>& /*block*/) { return Status(); };
  TF_TRY(ForEachBlock(*input, client, accept).During(arguments.file));

  target.client.patience = arguments.target.timeout;
  target.client.outlast_outages = true;
  Submitter submitter(std::move(target.client));
  TF_TRY(ForEachBlock(*input, client, [&](const std::vector<Transaction>& block) {
    return arguments.as_blocks ? submitter.SendBlock(block) : submitter.AddNumbered(block);
  }));
  return submitter.Finish();
}

}  // namespace

void AddSubmitCommand(Command program) {
  Command command = program.Subcommand("submit", "Send a file of transactions to a cluster");
  const auto arguments = std::make_shared<SubmitArguments>();
  command.Add("file", arguments->file, "JSON Lines, or - for standard input").Named("").Required();
  AddTargetOptions(command, arguments->target);
  command.Add("--client", arguments->client, "Number them under this name, not the file's SHA-256")
      .Named("NAME");
  command.AddFlag("--as-blocks", arguments->as_blocks,
                  "Make each line exactly one version, as written");
  command.Run([arguments] { return Submit(*arguments); });
}

}  // namespace tallyfold
