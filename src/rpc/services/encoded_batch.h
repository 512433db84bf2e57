#pragma once

#include <cstddef>
#include <string_view>

#include "tallyfold/status.h"
#include "tallyfold/types.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

inline constexpr int kMaxBatchKeys = 10'000;

// A GetBatchRequest as it came. Parsed whole it would take up to twenty times as much memory, so
// its keys are parsed a few at a time, when they are read. The bytes must outlive it and its
// copies.
class EncodedBatch {
 public:
  // kInvalid if it is malformed, or has too many keys.
  static Result<EncodedBatch> Of(std::string_view bytes);

  CommitPoint version() const { return version_; }
  bool prove() const { return prove_; }
  std::size_t keys_left() const { return keys_left_; }

  // Takes the next keys: one at least, and `most` at most. Some must be left.
  Result<v1::GetBatchRequest> TakeKeys(std::size_t most);

 private:
  std::string_view rest_;
  std::size_t keys_left_ = 0;
  CommitPoint version_;
  bool prove_ = false;
};

}  // namespace tallyfold
