#include "rpc/services/encoded_batch.h"

#include "base/check.h"
#include "rpc/calls/service.h"
#include "rpc/calls/wire_fields.h"

namespace tallyfold {
namespace {

using Request = v1::GetBatchRequest;

// Above the longest legal key, a hold's, whose own check gives the better message.
constexpr std::size_t kMostKeyBytes = 16 << 10;
// Long keys are taken fewer at a time.
constexpr std::size_t kMostTakenBytes = 64 << 10;

bool IsKey(const WireField& field) {
  return field.number == Request::kKeysFieldNumber && field.bytes;
}

}  // namespace

Result<EncodedBatch> EncodedBatch::Of(std::string_view bytes) {
  EncodedBatch batch;
  batch.rest_ = bytes;
  while (!bytes.empty()) {
    TF_ASSIGN(const WireField field, TakeField(bytes));
    if (IsKey(field)) {
      if (field.bytes->size() > kMostKeyBytes) {
        return Error(Code::kInvalid, "key {} is longer than 4 KiB", batch.keys_left_ + 1);
      }
      if (++batch.keys_left_ > kMaxBatchKeys) {
        return Error(Code::kInvalid, "a request holds at most {} keys", kMaxBatchKeys);
      }
    } else if (field.varint && field.number == Request::kVersionFieldNumber) {
      batch.version_ = Version{*field.varint};
    } else if (field.varint && field.number == Request::kProveFieldNumber) {
      batch.prove_ = *field.varint != 0;
    } else {
      return UnknownField(Request::descriptor()->name(), field.number);
    }
  }
  return batch;
}

Result<Request> EncodedBatch::TakeKeys(std::size_t most) {
  Request slice;
  slice.set_prove(prove_);
  for (std::size_t bytes = 0; keys_left_ > 0 && most > 0 && bytes < kMostTakenBytes;) {
    TF_ASSIGN(const WireField field, TakeField(rest_));
    if (!IsKey(field)) continue;
    const std::string_view key = *field.bytes;
    TF_TRY(CountItems(key, *v1::Key::descriptor(), kMostPlainRequestItems).status());
    if (!slice.add_keys()->ParseFromArray(key.data(), static_cast<int>(key.size()))) {
      return Unparseable();
    }
    bytes += key.size();
    --keys_left_;
    --most;
  }
  return slice;
}

}  // namespace tallyfold
