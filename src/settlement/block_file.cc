#include "settlement/block_file.h"

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <deque>

#include "base/check.h"
#include "base/text.h"
#include "settlement/block.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using Element = simdjson::dom::element;
using Field = std::optional<Element>;

// JSON spells a byte in six characters at most, so no legal block needs a longer line.
constexpr std::size_t kMaxLineBytes = 8 * kMaxBlockBytes;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// The object's fields in the order of `names`. An unknown or repeated field is an error.
template <typename... Names>
Result<std::array<Field, sizeof...(Names)>> Fields(Element element, std::string_view what,
                                                   Names... names) {
  simdjson::dom::object object;
  if (element.get(object) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "{} must be an object", what);
  }
  const std::array<std::string_view, sizeof...(Names)> known{names...};
  std::array<Field, sizeof...(Names)> fields;
  for (const auto [name, value] : object) {
    const auto place = std::ranges::find(known, name);
    if (place == known.end()) {
      return Error(Code::kInvalid, "{} has the unknown field {}", what, Quote(name));
    }
    Field& field = fields[place - known.begin()];
    if (field) return Error(Code::kInvalid, "{} has the field {} twice", what, Quote(name));
    field = value;
  }
  return fields;
}

Result<std::string_view> AsText(const Field& field, std::string_view name) {
  if (!field) return Error(Code::kInvalid, "\"{}\" is missing", name);
  std::string_view text;
  if (field->get(text) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "\"{}\" must be a string", name);
  }
  return text;
}

Result<std::uint64_t> AsInteger(const Field& field, std::string_view name) {
  if (!field) return Error(Code::kInvalid, "\"{}\" is missing", name);
  std::uint64_t number = 0;
  if (field->get(number) == simdjson::SUCCESS) return number;
  if (std::string_view text; field->get(text) == simdjson::SUCCESS) {
    const auto parsed = std::from_chars(text.begin(), text.end(), number);
    if (parsed.ec == std::errc() && parsed.ptr == text.end()) return number;
  }
  return Error(Code::kInvalid, "\"{}\" must be a whole number from 0 to 2^64-1, in plain digits",
               name);
}

// An absent list is an empty one.
Result<std::vector<Element>> AsList(const Field& field, std::string_view name) {
  std::vector<Element> items;
  if (!field) return items;
  simdjson::dom::array array;
  if (field->get(array) != simdjson::SUCCESS) {
    return Error(Code::kInvalid, "\"{}\" must be a list", name);
  }
  for (const Element item : array) items.push_back(item);
  return items;
}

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
  // An empty key has no encoding that decodes, so it must be named here.
  TF_TRY(CheckTransaction(transaction).status());
  return transaction;
}

Status SyntaxError(simdjson::error_code error) {
  switch (error) {
    case simdjson::UTF8_ERROR:
      return Error(Code::kInvalid, "the text is not UTF-8");
    case simdjson::NUMBER_ERROR:
      return Error(Code::kInvalid, "a number is malformed or does not fit in 64 bits");
    default:
      return Error(Code::kInvalid, "each line must be one whole JSON object: {}",
                   simdjson::error_message(error));
  }
}

}  // namespace

class BlockFileReader::Parser {
 public:
  Result<ByteList> Parse(const std::string& line) {
    Element root;
    if (const auto error = json_.parse(line).get(root); error != simdjson::SUCCESS) {
      return SyntaxError(error);
    }
    TF_ASSIGN(const auto fields, Fields(root, "the block", "txns"));
    if (!fields[0]) return Error(Code::kInvalid, "\"txns\" is missing");
    TF_ASSIGN(const auto items, AsList(fields[0], "txns"));
    ByteList transactions;
    std::deque<std::string> values;
    for (const Element item : items) {
      const Result<Transaction> transaction = ParseTransaction(item, values);
      if (!transaction.ok()) {
        return transaction.status().During(fmt::format("transaction {}", transactions.size() + 1));
      }
      AppendTransaction(transactions.buffer(), *transaction);
      transactions.EndItem();
      values.clear();
    }
    TF_TRY(CheckBlock(transactions));
    return transactions;
  }

 private:
  simdjson::dom::parser json_;
};

BlockFileReader::BlockFileReader(std::istream& input)
    : input_(input), parser_(std::make_unique<Parser>()) {}

BlockFileReader::~BlockFileReader() = default;

Result<std::optional<ByteList>> BlockFileReader::Next() {
  while (true) {
    ++line_number_;
    TF_ASSIGN(const bool found, ReadLine());
    if (!found) return std::nullopt;
    if (line_.starts_with(kByteOrderMark)) line_.erase(0, kByteOrderMark.size());
    if (line_.find_first_not_of(" \t\r") == std::string::npos) continue;
    Result<ByteList> transactions = parser_->Parse(line_);
    if (!transactions.ok()) {
      return transactions.status().During(fmt::format("line {}", line_number_));
    }
    return *std::move(transactions);
  }
}

// Reads in pieces, so that an endless line is refused before it takes all the memory.
Result<bool> BlockFileReader::ReadLine() {
  line_.clear();
  std::array<char, 16384> piece;
  while (line_.size() <= kMaxLineBytes) {
    input_.getline(piece.data(), piece.size());
    if (input_.bad()) return Error(Code::kIo, "line {} could not be read", line_number_);
    const bool met_newline = input_.good();
    line_.append(piece.data(), input_.gcount() - (met_newline ? 1 : 0));
    if (met_newline) return true;
    if (input_.eof()) return !line_.empty();
    input_.clear();
  }
  return Error(Code::kInvalid, "line {}: longer than any block of 64 MiB can be", line_number_);
}

}  // namespace tallyfold
