#pragma once

// Every write of an account repeats its asset. A block's cost cannot count that, since a transfer
// does not name the asset, so it leaves room only for short ones.

#include <cstdint>
#include <string_view>
#include <vector>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// A network judges a block by its bytes alone, so it never has a long asset.
Status CheckNetworkAsset(std::string_view asset);

// For one who sees every block of a ledger in order, and can therefore allow long assets.
class LongAssets {
 public:
  // From above, the memory that they add to the cost of the next block.
  std::uint64_t CostOfNext(const ByteList& transactions);

 private:
  // By a hash of the account, the longest that was opened. Empty until one is.
  std::vector<std::uint16_t> asset_bytes_;
};

}  // namespace tallyfold
