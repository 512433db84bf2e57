#pragma once

#include <zstd.h>
#include <zstd_errors.h>

#include <cstddef>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "base/shortage.h"

namespace tallyfold {

// Setting up a zstd context costs more than packing a small block, so contexts are reused.
template <typename Context, Context* (*Create)(), std::size_t (*Free)(Context*)>
class ContextPool {
 public:
  template <typename Body>
  std::size_t With(Body body) {
    Owned context = Take();
    std::size_t result = body(context.get());
    while (ZSTD_getErrorCode(result) == ZSTD_error_memory_allocation) {
      AwaitMemory();
      result = body(context.get());
    }
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(context));
    return result;
  }

 private:
  using Owned = std::unique_ptr<Context, std::size_t (*)(Context*)>;

  Owned Take() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return {AllocateAsNewDoes(Create), Free};
    Owned context = std::move(idle_.back());
    idle_.pop_back();
    return context;
  }

  std::mutex mutex_;
  std::vector<Owned> idle_;  // Guarded by mutex_.
};

// Any thread may call it.
class ZstdContexts {
 public:
  // One zstd frame, or `plain` itself if that is no longer.
  std::string Compress(std::string plain, int level) {
    const auto room = std::make_unique_for_overwrite<char[]>(ZSTD_compressBound(plain.size()));
    const std::string_view packed = CompressInto(room.get(), plain, level);
    if (packed.size() == plain.size()) return plain;
    return std::string(packed);
  }
  // The same with no copy. `room` has ZSTD_compressBound bytes.
  std::string_view CompressInto(char* room, std::string_view plain, int level) {
    const std::size_t length = compressors_.With([&](ZSTD_CCtx* context) {
      return ZSTD_compressCCtx(context, room, ZSTD_compressBound(plain.size()), plain.data(),
                               plain.size(), level);
    });
    TF_CHECK(ZSTD_isError(length) == 0);
    return length >= plain.size() ? plain : std::string_view(room, length);
  }

  // kCorrupt unless the frame gives exactly `plain_bytes`.
  Result<std::unique_ptr<char[]>> Decompress(std::string_view frame, std::size_t plain_bytes) {
    auto plain = std::make_unique_for_overwrite<char[]>(plain_bytes);
    const std::size_t length = decompressors_.With([&](ZSTD_DCtx* context) {
      return ZSTD_decompressDCtx(context, plain.get(), plain_bytes, frame.data(), frame.size());
    });
    if (length != plain_bytes) return Error(Code::kCorrupt, "a piece does not decompress");
    return plain;
  }

 private:
  ContextPool<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx> compressors_;
  ContextPool<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx> decompressors_;
};

}  // namespace tallyfold
