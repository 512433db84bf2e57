#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Holds what a pass over an opening state needs, from the pass's first read until the prefixes read
// add up to every hash. A genesis lives as long as its process, and so must not keep such things.
// Any thread may call it.
template <typename Index>
class PrefixPass {
 public:
  using Make = std::function<Result<std::shared_ptr<Index>>()>;
  explicit PrefixPass(Make make) : make_(std::move(make)) {}

  // A failure to make the index answers every later call too, unless the disk was only full.
  Result<std::shared_ptr<Index>> For(const Prefix& prefix) {
    const std::lock_guard lock(mutex_);
    if (index_.status().code() == Code::kDiskFull) index_ = std::shared_ptr<Index>();
    TF_TRY(index_.status());
    if (*index_ == nullptr) index_ = make_();
    TF_ASSIGN(std::shared_ptr<Index> index, Result<std::shared_ptr<Index>>(index_));
    if (prefix.length <= kWholeBits) covered_ += std::uint64_t{1} << (kWholeBits - prefix.length);
    if (covered_ >> kWholeBits != 0) {
      covered_ = 0;
      index_->reset();
    }
    return index;
  }

 private:
  static constexpr int kWholeBits = 32;

  const Make make_;
  std::mutex mutex_;  // Guards these two.
  Result<std::shared_ptr<Index>> index_{std::shared_ptr<Index>()};
  std::uint64_t covered_ = 0;
};

}  // namespace tallyfold
