// The frames of the five ledger stores, and a version's records as peers send them.

#include "base/check.h"
#include "stores/ledger/ledger_version.h"

namespace tallyfold {
namespace {

void DecodeRecords(std::string_view payload) {
  static const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  static WorkerPool workers(*runtime, "fuzz", 1);
  static RecordCodec codec(workers);
  for (const std::size_t list_count : {1, 2}) {
    const auto items = codec.DecodeItems(ReaderOf(payload), list_count, 0);
    const auto lists = codec.Decode(payload, list_count);
    if (lists.ok() && !lists->front().empty()) TF_CHECK(items->front() == lists->front()[0]);
  }
}

void DecodeAccumulator(std::string_view payload) {
  const Result<AccumulatorFrame> frame = AccumulatorFrame::Open(ReaderOf(payload));
  if (!frame.ok()) return;
  static_cast<void>(frame->End());
  for (std::uint32_t level = 0; level < 64; ++level) {
    const AccumulatorNode node{.level = level, .index = frame->lead().start.size() >> level};
    if (frame->Holds(node)) static_cast<void>(frame->Node(node));
  }
}

}  // namespace
}  // namespace tallyfold

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  DecodeRecords(input);
  DecodeAccumulator(input);
  if (const Result<VersionSummary> summary = DecodeSummary(input); summary.ok()) {
    TF_CHECK(EncodeSummary(*summary) == input);
  }
  if (const Result<VersionRecords> version = DecodeVersionRecords(input); version.ok()) {
    TF_CHECK(EncodeVersionRecords(*version) == input);
    static_cast<void>(CheckVersionRecords(*version));
    static_cast<void>(UpdatesOf(version->records.write_sets));
  }
  return 0;
}
