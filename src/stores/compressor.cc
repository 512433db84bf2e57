#include "stores/compressor.h"

#include <zstd.h>

#include <mutex>
#include <vector>

#include "base/check.h"

namespace tallyfold {
namespace {

constexpr int kCompressionLevel = 1;

template <typename Context, Context* (*Create)(), std::size_t (*Free)(Context*)>
class ContextPool {
 public:
  template <typename Body>
  std::size_t With(Body body) {
    Owned context = Take();
    const std::size_t result = body(context.get());
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(context));
    return result;
  }

 private:
  using Owned = std::unique_ptr<Context, std::size_t (*)(Context*)>;

  Owned Take() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) idle_.emplace_back(Create(), Free);
    Owned context = std::move(idle_.back());
    idle_.pop_back();
    TF_CHECK(context != nullptr);
    return context;
  }

  std::mutex mutex_;
  std::vector<Owned> idle_;  // Guarded by mutex_.
};

}  // namespace

struct Compressor::Contexts {
  ContextPool<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx> packing;
  ContextPool<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx> unpacking;
};

Compressor::Compressor() : contexts_(std::make_unique<Contexts>()) {}

Compressor::~Compressor() = default;

std::string Compressor::Pack(std::string_view plain) {
  const std::size_t room = ZSTD_compressBound(plain.size());
  const auto packed = std::make_unique_for_overwrite<char[]>(room);
  const std::size_t length = contexts_->packing.With([&](ZSTD_CCtx* context) {
    return ZSTD_compressCCtx(context, packed.get(), room, plain.data(), plain.size(),
                             kCompressionLevel);
  });
  TF_CHECK(ZSTD_isError(length) == 0);
  return {packed.get(), length};
}

std::optional<std::string> Compressor::Unpack(std::string_view packed, std::size_t limit_bytes) {
  // An unknown size and a malformed frame are both reported as huge sizes.
  const std::uint64_t size_bytes = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size_bytes > limit_bytes) return std::nullopt;
  std::string plain(size_bytes, '\0');
  const std::size_t length = contexts_->unpacking.With([&](ZSTD_DCtx* context) {
    return ZSTD_decompressDCtx(context, plain.data(), plain.size(), packed.data(), packed.size());
  });
  if (length != size_bytes) return std::nullopt;
  return plain;
}

}  // namespace tallyfold
