#include "settlement/block_file.h"

#include <simdjson.h>

#include <algorithm>
#include <array>
#include <deque>
#include <span>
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

Status ParseField(const Field& field, std::string_view name, std::string_view& text) {
  TF_ASSIGN(text, AsText(field, name));
  return {};
}

Status ParseField(const Field& field, std::string_view name, std::uint64_t& number) {
  TF_ASSIGN(number, AsInteger(field, name));
  return {};
}

Status ParseField(const Field& field, std::string_view name, OptionalName& text) {
  return field ? ParseField(field, name, text.name) : Status();
}

Status ParseField(const Field& field, std::string_view name, Blocked& block) {
  TF_ASSIGN(block, AsBlocked(field, name));
  return {};
}

template <typename Raw>
Status ParseField(const Field& field, std::string_view name, std::vector<Raw>& list) {
  return ReadHexList(field, name, list);
}

// Decoded values, which operations point into. It is a deque so that they stay where they are.
using Values = std::deque<std::string>;

template <typename Kind>
Status ParseOperation(Element element, Values& /*values*/, Kind& operation) {
  constexpr std::size_t kMostFields = 5;
  static const std::string kWhat = Quote(Kind::kName);
  std::array<std::string_view, kMostFields> names;
  std::array<Field, kMostFields> fields;
  std::size_t count = 0;
  ForEachField(operation, [&](std::string_view name, const auto&) { names[count++] = name; });
  Status status = FindFields(element, kWhat, std::span(names).first(count), fields);
  count = 0;
  ForEachField(operation, [&](std::string_view name, auto& value) {
    if (status.ok()) status = ParseField(fields[count++], name, value);
  });
  return status;
}

Status ParseOperation(Element element, Values& values, WriteRecords& write) {
  TF_ASSIGN(const auto fields, Fields(element, "\"write\"", "puts", "deletes"));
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
  return {};
}

Status ParseKeys(const Field& field, std::string_view name, std::vector<PublicKey>& keys) {
  TF_ASSIGN(const auto items, AsList(field, name));
  for (const Element item : items) TF_TRY(ReadHex(item, name, keys.emplace_back()));
  return {};
}

Status ParseOperation(Element element, Values& /*values*/, ChangeMembers& members) {
  TF_ASSIGN(const auto fields, Fields(element, "\"change\"", "epoch", "validators", "rules",
                                      "registrar", "previous", "signatures"));
  SignedChange change;
  TF_ASSIGN(const std::uint64_t epoch, AsInteger(fields[0], "epoch"));
  change.record.epoch = Epoch{epoch};
  TF_TRY(ParseKeys(fields[1], "validators", change.record.validators));
  TF_ASSIGN(change.record.rules, AsRules(fields[2], fields[3]));
  change.record.SetPackedNumbers(change.record.rules.number);
  TF_TRY(ParseKeys(fields[4], "previous", change.previous));
  TF_ASSIGN(const auto signatures, AsList(fields[5], "signatures"));
  for (const Element item : signatures) {
    TF_ASSIGN(const auto pair, Fields(item, "a signature", "key", "signature"));
    auto& [key, signature] = change.signatures.emplace_back();
    TF_TRY(ReadHex(pair[0], "key", key));
    TF_TRY(ReadHex(pair[1], "signature", signature));
  }
  members.change = std::make_shared<const SignedChange>(std::move(change));
  return {};
}

Result<Transaction> ParseTransaction(Element element, Values& values, bool is_step);

Status ParseSteps(const Field& field, Values& values, std::vector<Transaction>& steps) {
  TF_ASSIGN(const auto items, AsList(field, "steps"));
  TF_TRY(CheckStepCount(items.size()));
  for (const Element item : items) {
    Result<Transaction> step = ParseTransaction(item, values, /*is_step=*/true);
    if (!step.ok()) return step.status().During(fmt::format("step {}", steps.size()));
    steps.push_back(*std::move(step));
  }
  return {};
}

Status ParseOperation(Element element, Values& values, StepGroup& group) {
  TF_ASSIGN(const auto fields, Fields(element, "\"group\"", "reference", "steps"));
  if (fields[0]) TF_TRY(ParseField(fields[0], "reference", group.reference));
  return ParseSteps(fields[1], values, group.steps);
}

Status ParseOperation(Element element, Values& values, Payment& payment) {
  TF_ASSIGN(const auto fields, Fields(element, "\"payment\"", "id", "keep_until", "steps"));
  TF_TRY(ParseField(fields[0], "id", payment.id));
  TF_TRY(ParseField(fields[1], "keep_until", payment.keep_until));
  return ParseSteps(fields[2], values, payment.steps);
}

constexpr std::size_t kKinds = std::variant_size_v<Transaction::Operation>;
constexpr auto kTransactionFields =
    []<typename... Kinds>(std::type_identity<std::variant<Kinds...>>) {
      return std::array<std::string_view, kKinds + 2>{Kinds::kName..., "client", "sequence"};
    }(std::type_identity<Transaction::Operation>());

Result<Transaction> ParseTransaction(Element element, Values& values, bool is_step) {
  std::array<Field, kTransactionFields.size()> fields;
  TF_TRY(FindFields(element, "it", kTransactionFields, fields));
  const auto is_given = [](const Field& field) { return field.has_value(); };
  if (std::ranges::count_if(std::span(fields).first(kKinds), is_given) != 1) {
    return Error(Code::kInvalid,
                 R"(it needs exactly one operation, such as "open", "transfer" or "write")");
  }
  Transaction transaction;
  Status status;
  std::size_t index = 0;
  FindKind([&]<typename Kind>(std::type_identity<Kind>) {
    const Field& field = fields[index++];
    if (!field) return false;
    status = is_step && !StepKind<Kind>
                 ? Error(Code::kInvalid, "a step cannot be a {}", Kind::kName)
                 : ParseOperation(*field, values, transaction.operation.emplace<Kind>());
    return true;
  });
  if (!status.ok()) return status;
  const Field& client = fields[kKinds];
  const Field& sequence = fields[kKinds + 1];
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
    TF_ASSIGN(const Transaction transaction, ParseTransaction(item, values_, /*is_step=*/false));
    TF_ASSIGN(const std::size_t bytes, CheckTransaction(transaction));
    counted_bytes_ += bytes;
    AppendTransaction(transactions_.buffer(), transaction);
    transactions_.EndItem();
    return {};
  }

  const std::size_t max_keys_;
  simdjson::dom::parser json_;
  Values values_;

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
