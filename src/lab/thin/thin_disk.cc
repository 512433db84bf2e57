#include "lab/thin/thin_disk.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/worker_pool.h"
#include "disk/files.h"
#include "disk/forwarding_disk.h"
#include "disk/forwarding_file.h"
#include "lab/thin/coded_file.h"
#include "lab/thin/marker_file.h"
#include "tallyfold/directory.h"
#include "tallyfold/runtime.h"

namespace tallyfold::thin {
namespace {

constexpr std::uint64_t kBytesPerStoredByte = 200;
// Each read waits for the disk below twice, and then makes its bytes.
constexpr std::size_t kReaders = 12;

// How a file is stored, which follows from its name.
struct Form {
  const Codec* codec = nullptr;
  bool is_marker = false;

  static Form Of(std::string_view path) {
    const std::string_view name = path.substr(path.rfind('/') + 1);
    for (const Codec* codec : {&kBaseCodec, &kPagesCodec}) {
      if (codec->is_for(name)) return {.codec = codec};
    }
    return {.is_marker = IsMarker(name)};
  }

  friend bool operator==(const Form&, const Form&) = default;
};

struct Traffic {
  void Count(std::size_t size_bytes) {
    ++calls;
    bytes += size_bytes;
  }

  std::atomic<std::uint64_t> calls = 0;
  std::atomic<std::uint64_t> bytes = 0;
};

class CountedFile final : public ForwardingFile {
 public:
  CountedFile(std::unique_ptr<File> file, bool is_plain, Traffic& reads, Traffic& writes)
      : ForwardingFile(std::move(file)), is_plain_(is_plain), reads_(reads), writes_(writes) {}

  // Whether `below()` is a file of the disk below.
  bool is_plain() const { return is_plain_; }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    TF_ASSIGN(const std::size_t length, below().Read(offset, buffer));
    reads_.Count(length);
    return length;
  }
  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    writes_.Count(bytes.size());
    return below().Write(offset, bytes);
  }

 private:
  const bool is_plain_;
  Traffic& reads_;
  Traffic& writes_;
};

class ThinDisk final : public ForwardingDisk {
 public:
  ThinDisk(std::unique_ptr<Disk> below, std::unique_ptr<KeyIndex> index)
      : ForwardingDisk(*below), owned_(std::move(below)), index_(std::move(index)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    TF_ASSIGN(std::unique_ptr<File> file, below().Open(path, mode));
    const Form form = Form::Of(path);
    if (form.codec != nullptr) {
      std::shared_ptr<Contents> contents = ContentsOf(file->id());
      TF_ASSIGN(file, OpenCodedFile(std::move(file), std::move(contents), *form.codec, *index_));
    } else if (form.is_marker) {
      TF_ASSIGN(file, OpenMarkerFile(std::move(file), *index_));
    }
    return std::make_unique<CountedFile>(std::move(file), form == Form{}, reads_, writes_);
  }

  Status Rename(const std::string& from, const std::string& to) override {
    if (Form::Of(from) == Form::Of(to)) return below().Rename(from, to);
    return Error(Code::kInvalid, "a thin disk stores {} and {} in different ways", from, to);
  }

  Result<std::uint64_t> FreeBytes(const std::string& path) override {
    TF_ASSIGN(const std::uint64_t bytes, below().FreeBytes(path));
    return std::min(bytes, UINT64_MAX / kBytesPerStoredByte) * kBytesPerStoredByte;
  }

  // The reads of plain files go down together, and the others go side by side on threads.
  Status ReadMany(std::span<ReadRequest> requests) override {
    std::vector<ReadRequest> plain;
    std::vector<ReadRequest*> coded;
    for (ReadRequest& request : requests) {
      const auto& file = static_cast<const CountedFile&>(*request.file);
      if (!file.is_plain()) {
        coded.push_back(&request);
        continue;
      }
      plain.push_back({&file.below(), request.offset, request.buffer});
      reads_.Count(request.buffer.size());
    }
    // Each request carries its own outcome.
    if (!plain.empty()) static_cast<void>(below().ReadMany(plain));
    std::call_once(readers_started_, [this] { readers_.emplace(*runtime_, "thin", kReaders); });
    readers_->ForEach(coded.size(), [&](std::size_t index) {
      ReadRequest& request = *coded[index];
      request.status = ReadExactly(*request.file, request.offset, request.buffer);
    });
    Status first;
    auto next = plain.begin();
    for (ReadRequest& request : requests) {
      if (static_cast<CountedFile&>(*request.file).is_plain()) request.status = (next++)->status;
      if (first.ok()) first = request.status;
    }
    return first;
  }

  Counters counters() const override {
    return {.reads = reads_.calls,
            .read_bytes = reads_.bytes,
            .writes = writes_.calls,
            .written_bytes = writes_.bytes,
            .syncs = below().counters().syncs};
  }

 private:
  std::shared_ptr<Contents> ContentsOf(const FileId& id) {
    const std::lock_guard lock(mutex_);
    std::erase_if(open_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<Contents>& known = open_[{id.device, id.inode, id.birth_ns}];
    std::shared_ptr<Contents> contents = known.lock();
    if (contents == nullptr) known = contents = std::make_shared<Contents>();
    return contents;
  }

  const std::unique_ptr<Disk> owned_;
  const std::unique_ptr<KeyIndex> index_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  // Not at once, since a node blocks its signals only after it has opened its disk.
  std::once_flag readers_started_;
  std::optional<WorkerPool> readers_;
  Traffic reads_;
  Traffic writes_;
  std::mutex mutex_;  // Guards open_.
  std::map<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>, std::weak_ptr<Contents>> open_;
};

}  // namespace

Result<std::unique_ptr<Disk>> NewThinDisk(std::unique_ptr<Disk> below,
                                          const std::string& index_path) {
  TF_ASSIGN(std::unique_ptr<KeyIndex> index, KeyIndex::Open(*below, index_path));
  return std::make_unique<ThinDisk>(std::move(below), std::move(index));
}

Status CheckDirectory(Disk& thin_disk, const std::string& directory) {
  // Any other error is for the node to report, as it would on any disk.
  const Status read = ReadIdentity(directory, thin_disk).status();
  return read.code() == Code::kMismatch ? read : Status();
}

}  // namespace tallyfold::thin
