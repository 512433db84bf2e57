#include "lab/thin/marker_file.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"
#include "disk/forwarding_file.h"
#include "engine/directory/spare_copy.h"
#include "engine/marker.h"
#include "engine/thin_notice.h"
#include "stores/paged/format/files.h"

namespace tallyfold::thin {
namespace {

class MarkerFile final : public ForwardingFile {
 public:
  MarkerFile(std::unique_ptr<File> stored, std::string notice, bool has_notice)
      : ForwardingFile(std::move(stored)), notice_(std::move(notice)), has_notice_(has_notice) {}

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    return below().Read(kPageBytes + offset, buffer);
  }
  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    TF_TRY(PutNotice());
    return below().Write(kPageBytes + offset, bytes);
  }
  Status Truncate(std::uint64_t size_bytes) override {
    TF_TRY(PutNotice());
    return below().Truncate(kPageBytes + size_bytes);
  }
  Status Allocate(std::uint64_t size_bytes) override {
    has_notice_ = false;
    TF_TRY(below().Truncate(0));
    TF_TRY(below().Allocate(kPageBytes + size_bytes));
    return PutNotice();
  }
  Status Punch(std::uint64_t offset, std::uint64_t length) override {
    return below().Punch(kPageBytes + offset, length);
  }
  Result<std::uint64_t> Size() override { return WithoutNotice(below().Size()); }
  Result<std::uint64_t> OwnedBytes() override { return WithoutNotice(below().OwnedBytes()); }

 private:
  static Result<std::uint64_t> WithoutNotice(const Result<std::uint64_t>& bytes) {
    TF_TRY(bytes.status());
    return *bytes - std::min<std::uint64_t>(*bytes, kPageBytes);
  }

  Status PutNotice() {
    if (!has_notice_) TF_TRY(paged::WritePadded(below(), 0, notice_));
    has_notice_ = true;
    return {};
  }

  const std::string notice_;
  std::atomic<bool> has_notice_;
};

}  // namespace

bool IsMarker(std::string_view file_name) {
  return IsMarkerFileName(file_name) || WithoutDraftSuffix(file_name) == kSpareCopyName;
}

Result<std::unique_ptr<File>> OpenMarkerFile(std::unique_ptr<File> stored, const KeyIndex& index) {
  std::string notice = ThinNotice(index.id());
  const AlignedBuffer first(kPageBytes);
  TF_TRY(ReadPadded(*stored, 0, first.span()));
  const bool has_notice = first.view() == notice;
  if (!has_notice && first.view().find_first_not_of('\0') != std::string_view::npos) {
    return Error(Code::kMismatch, "{} was not written through a thin disk with the index {}",
                 stored->path(), index.path());
  }
  return std::make_unique<MarkerFile>(std::move(stored), std::move(notice), has_notice);
}

}  // namespace tallyfold::thin
