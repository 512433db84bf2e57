#include "settlement/block_file.h"

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <deque>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "settlement/json_fields.h"
#include "settlement/line_scanner.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using namespace json_fields;  // NOLINT(google-build-using-namespace)

constexpr std::size_t kPartBytes = 512 << 10;
// Larger buffers go after their line, so that one large block does not keep memory.
constexpr std::size_t kKeptBytes = 4 * kPartBytes;

Result<OpenAccount> ParseOpen(Element element) {
  TF_ASSIGN(const auto fields, Fields(element, "\"open\"", "account", "balance"));
  OpenAccount open;
  TF_ASSIGN(open.account, AsText(fields[0], "account"));
  TF_ASSIGN(open.balance, AsInteger(fields[1], "balance"));
  return open;
}

Result<Transfer> ParseTransfer(Element element) {
  TF_ASSIGN(const auto fields, Fields(element, "\"transfer\"", "from", "to", "amount"));
  Transfer transfer;
  TF_ASSIGN(transfer.from, AsText(fields[0], "from"));
  TF_ASSIGN(transfer.to, AsText(fields[1], "to"));
  TF_ASSIGN(transfer.amount, AsInteger(fields[2], "amount"));
  return transfer;
}

// The result points into `values`, which is a deque so that its strings stay where they are.
Result<WriteRecords> ParseWrite(Element element, std::deque<std::string>& values) {
  TF_ASSIGN(const auto fields, Fields(element, "\"write\"", "puts", "deletes"));
  WriteRecords write;
  TF_ASSIGN(const auto puts, AsList(fields[0], "puts"));
  for (const Element put : puts) {
    TF_ASSIGN(const auto put_fields, Fields(put, "a put", "key", "value"));
    TF_ASSIGN(const std::string_view key, AsText(put_fields[0], "key"));
    TF_ASSIGN(const std::string_view base64, AsText(put_fields[1], "value"));
    TF_ASSIGN(values.emplace_back(), FromBase64(base64));
    write.puts.push_back({.key = key, .value = values.back()});
  }
  TF_ASSIGN(const auto deletes, AsList(fields[1], "deletes"));
  for (const Element key : deletes) {
    TF_ASSIGN(write.deletes.emplace_back(), AsText(key, "key"));
  }
  return write;
}

Result<Transaction> ParseTransaction(Element element, std::deque<std::string>& values) {
  TF_ASSIGN(const auto fields,
            Fields(element, "it", "open", "transfer", "write", "client", "sequence"));
  const auto& [open, transfer, write, client, sequence] = fields;
  if (open.has_value() + transfer.has_value() + write.has_value() != 1) {
    return Error(Code::kInvalid, R"(it needs exactly one of "open", "transfer" and "write")");
  }
  Transaction transaction;
  if (open) {
    TF_ASSIGN(transaction.operation, ParseOpen(*open));
  } else if (transfer) {
    TF_ASSIGN(transaction.operation, ParseTransfer(*transfer));
  } else {
    TF_ASSIGN(transaction.operation, ParseWrite(*write, values));
  }
  if (client || sequence) {
    Sender& sender = transaction.sender.emplace();
    TF_ASSIGN(sender.client, AsText(client, "client"));
    TF_ASSIGN(sender.sequence, AsInteger(sequence, "sequence"));
  }
  return transaction;
}

}  // namespace

// Parses one line at a time. A parsed document takes several times the memory of its text, so a
// long line is cut between transactions, and each part is parsed as a block of its own.
class BlockFileReader::Parser {
 public:
  explicit Parser(std::size_t max_keys) : max_keys_(max_keys) {}

  // Takes the next of the line.
  Status Add(std::string_view text) {
    // JSON in UTF-8 never holds a zero byte. In wider encodings half of it is, or more.
    if (text.find('\0') != std::string_view::npos) return NotUtf8();
    text_.append(text);
    if (text_.size() < kPartBytes) return {};
    const std::size_t from = std::exchange(searched_bytes_, text_.size());
    TF_ASSIGN(const std::optional<std::size_t> comma,
              scanner_.Scan(std::string_view(text_).substr(from)));
    if (!comma) return {};
    const std::string rest = text_.substr(from + *comma + 1);
    text_.resize(from + *comma);
    text_.append("]}");
    is_cut_ = true;
    TF_TRY(ParsePart());
    text_.assign(R"({"txns":[)").append(rest);
    searched_bytes_ = text_.size();
    return {};
  }

  // Ends the line, and gives nothing if it was blank.
  Result<std::optional<ByteList>> Finish() {
    const bool blank = Part().find_first_not_of(" \t\r") == std::string_view::npos;
    if (!blank) TF_TRY(ParsePart());
    ByteList transactions = std::move(transactions_);
    Reset();
    if (blank) return std::nullopt;
    return transactions;
  }

 private:
  void Reset() {
    if (text_.capacity() > kKeptBytes) {
      std::string().swap(text_);
      json_ = simdjson::dom::parser();
    }
    text_.clear();
    values_.clear();
    scanner_ = LineScanner(max_keys_);
    searched_bytes_ = counted_bytes_ = 0;
    is_cut_ = false;
    transactions_ = {};
  }

  std::string_view Part() const {
    return std::string_view(text_).substr(text_.starts_with(kByteOrderMark) ? kByteOrderMark.size()
                                                                            : 0);
  }

  Status ParsePart() {
    text_.reserve(text_.size() + simdjson::SIMDJSON_PADDING);
    Element root;
    const auto error =
        json_.parse(Part().data(), Part().size(), /*realloc_if_needed=*/false).get(root);
    if (error != simdjson::SUCCESS) return SyntaxError(error, Part());
    TF_ASSIGN(const auto fields, Fields(root, "the block", "txns"));
    if (!fields[0]) return Error(Code::kInvalid, "\"txns\" is missing");
    TF_ASSIGN(const auto items, AsList(fields[0], "txns"));
    // The comma of a cut needs a transaction on each side.
    if (is_cut_ && items.empty()) return SyntaxError(simdjson::TAPE_ERROR, Part());
    for (const Element item : items) {
      if (transactions_.size() == kMaxBlockTransactions) {
        return Error(Code::kInvalid, "the block is over the limit of 100,000 transactions");
      }
      if (const Status added = AddTransaction(item); !added.ok()) {
        return added.During(fmt::format("transaction {}", transactions_.size() + 1));
      }
      if (counted_bytes_ > kMaxBlockBytes) {
        return Error(Code::kInvalid, "the block is over the limit of 64 MiB");
      }
    }
    return {};
  }

  Status AddTransaction(Element item) {
    values_.clear();
    TF_ASSIGN(const Transaction transaction, ParseTransaction(item, values_));
    TF_ASSIGN(const std::size_t bytes, CheckTransaction(transaction));
    counted_bytes_ += bytes;
    AppendTransaction(transactions_.buffer(), transaction);
    transactions_.EndItem();
    return {};
  }

  const std::size_t max_keys_;
  simdjson::dom::parser json_;
  std::deque<std::string> values_;

  // The line in hand.
  std::string text_;  // What is not parsed yet.
  LineScanner scanner_{max_keys_};
  std::size_t searched_bytes_ = 0;  // Of text_.
  bool is_cut_ = false;
  ByteList transactions_;
  std::size_t counted_bytes_ = 0;  // Towards the block's limit.
};

BlockFileReader::BlockFileReader(std::istream& input, std::size_t max_keys)
    : input_(input), parser_(std::make_unique<Parser>(max_keys)) {}

BlockFileReader::~BlockFileReader() = default;

Result<std::optional<ByteList>> BlockFileReader::Next() {
  while (!input_.eof()) {
    ++line_number_;
    Result<std::optional<ByteList>> block = ReadLine();
    if (!block.ok()) return block.status().During(fmt::format("line {}", line_number_));
    if (*block) return block;
  }
  return std::nullopt;
}

Result<std::optional<ByteList>> BlockFileReader::ReadLine() {
  std::array<char, 16384> piece;
  while (true) {
    input_.getline(piece.data(), piece.size());
    if (input_.bad()) return Error(Code::kIo, "it could not be read");
    const bool met_newline = input_.good();
    TF_TRY(parser_->Add(std::string_view(piece.data(), input_.gcount() - (met_newline ? 1 : 0))));
    if (met_newline || input_.eof()) return parser_->Finish();
    input_.clear();
  }
}

}  // namespace tallyfold
