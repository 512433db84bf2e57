#include "cli/client/transaction_json.h"

#include <string>

namespace tallyfold {
namespace {

Json OperationJson(const auto& operation) {
  Json json;
  ForEachField(operation, [&]<typename T>(const char* name, const T& value) {
    if constexpr (OneOf<T, std::string_view, std::uint64_t>) {
      json[name] = value;
    } else if constexpr (OneOf<T, OptionalName>) {
      if (!value.name.empty()) json[name] = value.name;
    } else if constexpr (OneOf<T, Blocked>) {
      json[name] = kBlockedNames.at(static_cast<std::size_t>(value));
    } else {
      json[name] = HexList(value);
    }
  });
  return json;
}

Json OperationJson(const WriteRecords& write) {
  Json json = {{"puts", Json::array()}, {"deletes", write.deletes}};
  for (const auto& [key, value] : write.puts) {
    json["puts"].push_back({{"key", key}, {"value", ToBase64(value)}});
  }
  return json;
}

Json KeysJson(std::span<const PublicKey> keys) {
  Json json = Json::array();
  for (const PublicKey& key : keys) json.push_back(ToHex(key.view()));
  return json;
}

Json OperationJson(const ChangeMembers& members) {
  const auto& [record, previous, signatures] = *members.change;
  Json json = {{"epoch", Number(record.epoch)},
               {"validators", KeysJson(record.validators)},
               {"rules", record.packed_numbers()}};
  if (const auto& registrar = record.rules.registrar) {
    json["registrar"] = {{"threshold", registrar->threshold}, {"keys", HexList(registrar->keys)}};
  }
  json["previous"] = KeysJson(previous);
  json["signatures"] = Json::array();
  for (const auto& [key, signature] : signatures) {
    json["signatures"].push_back(
        {{"key", ToHex(key.view())}, {"signature", ToHex(signature.view())}});
  }
  return json;
}

Json StepsJson(std::span<const Transaction> steps) {
  Json json = Json::array();
  for (const Transaction& step : steps) json.push_back(TransactionJson(step));
  return json;
}

Json OperationJson(const StepGroup& group) {
  return {{"reference", group.reference}, {"steps", StepsJson(group.steps)}};
}

Json OperationJson(const Payment& payment) {
  return {
      {"id", payment.id}, {"keep_until", payment.keep_until}, {"steps", StepsJson(payment.steps)}};
}

}  // namespace

Json TransactionJson(const Transaction& transaction) {
  Json json;
  const auto add = [&]<typename Kind>(const Kind& operation) {
    json[std::string(Kind::kName)] = OperationJson(operation);
  };
  std::visit(add, transaction.operation);
  if (transaction.sender) {
    json["client"] = transaction.sender->client;
    json["sequence"] = transaction.sender->sequence;
  }
  return json;
}

}  // namespace tallyfold
