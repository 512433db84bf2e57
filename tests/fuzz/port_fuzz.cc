#include <string>

#include "base/coding.h"
#include "rpc/calls/grpc_text.h"
#include "rpc/calls/service.h"
#include "rpc/client/grpc_library.h"
#include "rpc/links/lane.h"
#include "rpc/services/encoded_batch.h"
#include "tallyfold/v1/ledger.pb.h"

using namespace tallyfold;

// What the port decodes by itself: the pieces of a link, and the outside of a request.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  [[maybe_unused]] static const bool kConfigured = (ConfigureGrpc(), true);
  static links::PieceCodec codec;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);

  constexpr std::size_t kMaxRecordBytes = 1 << 16;
  const auto deliver = [](const links::RecordHeader& /*header*/, const std::string& body) {
    TF_CHECK(body.size() <= kMaxRecordBytes);
  };
  links::LaneReader lane(kMaxRecordBytes);
  for (Reader pieces(bytes); !pieces.done();) {
    if (!lane.Add(pieces.ReadBytes(), codec, deliver).ok()) break;
  }

  std::ignore = ParseGrpcTimeout(bytes);
  std::ignore = CountItems(bytes, *v1::SubmitRequest::descriptor(), kMostPlainRequestItems);
  // The port counts only a large request's items, so the parser gets whatever comes.
  std::string encoded(bytes);
  v1::SubmitRequest request;
  std::ignore = ParseRequest(encoded, request);
  Result<EncodedBatch> batch = EncodedBatch::Of(bytes);
  while (batch.ok() && batch->keys_left() > 0 && batch->TakeKeys(2).ok()) {
  }
  return 0;
}
