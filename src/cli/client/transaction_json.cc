#include "cli/client/transaction_json.h"

#include <string>

namespace tallyfold {
namespace {

Json OperationJson(const auto& operation) {
  Json json;
  ForEachField(operation, [&]<typename T>(const char* name, const T& value) {
    if constexpr (OneOf<T, std::string_view, std::uint64_t>) {
      json[name] = value;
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

Json OperationJson(const StepGroup& group) {
  Json json = {{"reference", group.reference}, {"steps", Json::array()}};
  for (const Transaction& step : group.steps) json["steps"].push_back(TransactionJson(step));
  return json;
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
