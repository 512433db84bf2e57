#include "settlement/transaction.h"

#include <simdjson.h>

#include <array>

#include "base/check.h"
#include "base/coding.h"
#include "base/text.h"

namespace tallyfold {
namespace {

constexpr std::uint8_t kOpenKind = 1;
constexpr std::uint8_t kTransferKind = 2;
constexpr std::uint8_t kWriteKind = 3;
constexpr std::uint8_t kHasSender = 0x80;

void AppendOperation(std::string& out, const OpenAccount& open) {
  PutBytes(out, open.account);
  PutVarint(out, open.balance);
}

void AppendOperation(std::string& out, const Transfer& transfer) {
  PutBytes(out, transfer.from);
  PutBytes(out, transfer.to);
  PutVarint(out, transfer.amount);
}

void AppendOperation(std::string& out, const WriteRecords& write) {
  PutVarint(out, write.puts.size());
  for (const auto& [key, value] : write.puts) {
    PutBytes(out, key);
    PutBytes(out, value);
  }
  PutVarint(out, write.deletes.size());
  for (const std::string_view key : write.deletes) PutBytes(out, key);
}

std::optional<Sender> ReadSender(Reader& reader, std::uint8_t first_byte) {
  if ((first_byte & kHasSender) == 0) return std::nullopt;
  return Sender{.client = reader.ReadBytes(), .sequence = reader.ReadVarint()};
}

WriteRecords ReadWrite(Reader& reader) {
  WriteRecords write;
  write.puts.resize(reader.ReadCount(3));
  for (auto& put : write.puts) put = {.key = reader.ReadBytes(), .value = reader.ReadBytes()};
  write.deletes.resize(reader.ReadCount(2));
  for (auto& key : write.deletes) key = reader.ReadBytes();
  return write;
}

Result<std::size_t> CheckOperation(const OpenAccount& open) {
  TF_TRY(CheckName("account", open.account));
  return open.account.size();
}

Result<std::size_t> CheckOperation(const Transfer& transfer) {
  TF_TRY(CheckName("from", transfer.from));
  TF_TRY(CheckName("to", transfer.to));
  return transfer.from.size() + transfer.to.size();
}

Result<std::size_t> CheckOperation(const WriteRecords& write) {
  std::size_t bytes = 0;
  for (const auto& [key, value] : write.puts) {
    TF_TRY(CheckName("key", key));
    if (value.size() > kMaxValueBytes) {
      return Error(Code::kInvalid, "the value of {} has {} bytes, over the limit of 4 MiB",
                   Quote(key), value.size());
    }
    bytes += key.size() + value.size();
  }
  for (const std::string_view key : write.deletes) {
    TF_TRY(CheckName("key", key));
    bytes += key.size();
  }
  return bytes;
}

}  // namespace

void AppendTransaction(std::string& out, const Transaction& transaction) {
  const auto kind = static_cast<std::uint8_t>(kOpenKind + transaction.operation.index());
  PutByte(out, transaction.sender ? kind | kHasSender : kind);
  if (transaction.sender) {
    PutBytes(out, transaction.sender->client);
    PutVarint(out, transaction.sender->sequence);
  }
  std::visit([&](const auto& operation) { AppendOperation(out, operation); },
             transaction.operation);
}

std::string EncodeTransaction(const Transaction& transaction) {
  std::string out;
  AppendTransaction(out, transaction);
  return out;
}

Result<Transaction> DecodeTransaction(std::string_view bytes) {
  Reader reader(bytes);
  const std::uint8_t first_byte = reader.ReadByte();
  Transaction transaction{.operation = {}, .sender = ReadSender(reader, first_byte)};
  switch (first_byte & ~kHasSender) {
    case kOpenKind:
      transaction.operation = OpenAccount{reader.ReadBytes(), reader.ReadVarint()};
      break;
    case kTransferKind:
      transaction.operation = Transfer{reader.ReadBytes(), reader.ReadBytes(), reader.ReadVarint()};
      break;
    case kWriteKind:
      transaction.operation = ReadWrite(reader);
      break;
    default:
      reader.Fail();
  }
  TF_TRY(reader.Finish("a transaction"));
  return transaction;
}

std::optional<Sender> SenderOf(std::string_view bytes) {
  Reader reader(bytes);
  const std::optional<Sender> sender = ReadSender(reader, reader.ReadByte());
  return reader.ok() ? sender : std::nullopt;
}

Status CheckName(std::string_view what, std::string_view name) {
  if (name.empty()) return Error(Code::kInvalid, "\"{}\" is empty", what);
  if (name.size() > kMaxNameBytes) {
    return Error(Code::kInvalid, "\"{}\" has {} bytes, over the limit of 4 KiB", what, name.size());
  }
  if (!simdjson::validate_utf8(name)) return Error(Code::kInvalid, "\"{}\" is not UTF-8", what);
  return {};
}

Result<std::size_t> CheckTransaction(const Transaction& transaction) {
  TF_ASSIGN(std::size_t bytes,
            std::visit([](const auto& operation) { return CheckOperation(operation); },
                       transaction.operation));
  if (transaction.sender) {
    TF_TRY(CheckName("client", transaction.sender->client));
    bytes += transaction.sender->client.size();
  }
  if (bytes > kMaxTransactionBytes) {
    return Error(Code::kInvalid, "the transaction has {} bytes, over the limit of 16 MiB", bytes);
  }
  return bytes;
}

Result<std::size_t> CheckTransaction(std::string_view bytes) {
  const Result<Transaction> transaction = DecodeTransaction(bytes);
  if (!transaction.ok()) return Status(Code::kInvalid, transaction.status().message());
  return CheckTransaction(*transaction);
}

std::string_view OutcomeName(Outcome outcome) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"ok", "exists", "invalid", "missing", "short", "overflow", "duplicate", "out_of_order"});
  return kNames.at(static_cast<std::size_t>(outcome));
}

Result<Outcome> DecodeOutcome(std::string_view bytes) {
  Reader reader(bytes);
  const auto outcome = static_cast<Outcome>(reader.ReadByte());
  if (outcome > Outcome::kOutOfOrder) reader.Fail();
  TF_TRY(reader.Finish("an outcome"));
  return outcome;
}

std::string_view EventName(Event::Kind kind) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"opened", "debited", "credited", "put", "deleted"});
  return kNames.at(static_cast<std::size_t>(kind) - 1);
}

void AppendEvent(std::string& out, const Event& event) {
  PutByte(out, static_cast<std::uint8_t>(event.kind));
  PutBytes(out, event.name);
  if (event.has_amount()) PutVarint(out, event.amount);
}

Result<std::vector<Event>> DecodeEvents(std::string_view bytes) {
  std::vector<Event> events;
  Reader reader(bytes);
  while (!reader.done()) {
    Event event{.kind = static_cast<Event::Kind>(reader.ReadByte()), .name = reader.ReadBytes()};
    if (event.kind < Event::Kind::kOpened || event.kind > Event::Kind::kDeleted) reader.Fail();
    if (event.has_amount()) event.amount = reader.ReadVarint();
    events.push_back(event);
  }
  TF_TRY(reader.Finish("a list of events"));
  return events;
}

}  // namespace tallyfold
