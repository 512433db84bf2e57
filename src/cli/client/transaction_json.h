#pragma once

#include <vector>

#include "base/text.h"
#include "node/host/console.h"
#include "settlement/operations.h"

namespace tallyfold {

// The form that a block file has.
Json TransactionJson(const Transaction& transaction);

// Keys or signatures.
template <typename Raw>
Json HexList(const std::vector<Raw>& list) {
  Json json = Json::array();
  for (const Raw& raw : list) json.push_back(ToHex(ViewOf(raw)));
  return json;
}

}  // namespace tallyfold
