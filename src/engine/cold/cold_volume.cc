#include "engine/cold/cold_volume.h"

#include <algorithm>
#include <optional>
#include <thread>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"
#include "disk/files.h"
#include "disk/real_disk.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostThreads = 8;
constexpr Duration kLongestWait = std::chrono::seconds(5);
constexpr Duration kLookInterval = std::chrono::milliseconds(50);

Status Unavailable(std::string_view cause) {
  return Error(Code::kUnavailable, "the cold volume is unavailable: {}", cause);
}

Status StatusOf(const Status& status) { return status; }
template <typename T>
Status StatusOf(const Result<T>& result) {
  return result.status();
}

// A name may be answered from a cache, but the stamp is read from the device.
Status Probe(Disk& disk, const std::string& folder) {
  Status read = ReadCheckedFile(disk, JoinPath(folder, kColdStampName)).status();
  if (read.code() == Code::kCorrupt) return {};
  if (read.code() == Code::kIo && ReadRawFile(disk, JoinPath(folder, kColdOwnerName)).ok())
    return {};
  return read.code() == Code::kNotFound ? disk.Stat(folder).status() : read;
}

// The volume may come or go between any two calls, so a failure counts only between two probes.
template <typename Action>
auto Judged(Disk& disk, const std::string& folder, const Action& action) -> decltype(action(disk)) {
  for (bool is_second_try = false;; is_second_try = true) {
    auto result = action(disk);
    const Status status = StatusOf(result);
    if (status.ok() || status.code() == Code::kDiskFull) return result;
    if (status.code() != Code::kNotFound && status.code() != Code::kIo)
      return Unavailable(status.message());
    if (const Status probed = Probe(disk, folder); !probed.ok())
      return Unavailable(probed.message());
    if (is_second_try) return result;
  }
}

}  // namespace

class ColdVolume::DetachedDisk final : public Disk {
 public:
  DetachedDisk(ColdVolume& volume, Patience gives_up)
      : volume_(volume), gives_up_(std::move(gives_up)) {}

  // The action must own all that it uses.
  template <typename Action>
  std::invoke_result_t<Action, Disk&> In(const std::string& folder, Action action) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Action, Disk&>>>();
    auto run = [result, folder, action = std::move(action), &below = volume_.below_] {
      result->emplace(Judged(below, folder, action));
    };
    if (!volume_.Run(std::move(run), gives_up_)) return Unavailable(folder + " does not answer");
    return std::move(**result);
  }
  ColdVolume& volume() const { return volume_; }
  void Close(std::shared_ptr<File> file) {
    volume_.Run([file = std::move(file)] {}, nullptr);
  }

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Result<PathFacts> Stat(const std::string& path) override {
    return In(ParentOf(path), [path](Disk& disk) { return disk.Stat(path); });
  }
  Status Remove(const std::string& path) override {
    return In(ParentOf(path), [path](Disk& disk) { return disk.Remove(path); });
  }
  Status Rename(const std::string& from, const std::string& to) override {
    return In(ParentOf(to), [from, to](Disk& disk) { return disk.Rename(from, to); });
  }
  Status CreateDirectory(const std::string& path) override {
    return In(ParentOf(path), [path](Disk& disk) { return disk.CreateDirectory(path); });
  }
  Status SyncDirectory(const std::string& path) override {
    return In(path, [path](Disk& disk) { return disk.SyncDirectory(path); });
  }
  Result<std::vector<std::string>> List(const std::string& path) override {
    return In(path, [path](Disk& disk) { return disk.List(path); });
  }
  Result<std::uint64_t> FreeBytes(const std::string& path) override {
    return In(path, [path](Disk& disk) { return disk.FreeBytes(path); });
  }
  Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) override {
    return Error(Code::kInvalid, "{} is on the cold volume, which is never locked", path);
  }
  std::size_t SectorBytes(const std::string& /*path*/) override { return kPageBytes; }
  Status ReadMany(std::span<ReadRequest> requests) override {
    Status first;
    for (ReadRequest& request : requests) {
      if (first.ok()) first = ReadExactly(*request.file, request.offset, request.buffer);
      request.status = first;
    }
    return first;
  }
  Counters counters() const override { return volume_.below_.counters(); }

 private:
  ColdVolume& volume_;
  const Patience gives_up_;
};

class ColdVolume::DetachedFile final : public File {
 public:
  struct Opened {
    FileId id;
    std::shared_ptr<File> writable;  // Null for a file that is only read.
  };

  DetachedFile(DetachedDisk& disk, std::string path, Opened opened)
      : disk_(disk), path_(std::move(path)), opened_(std::move(opened)) {}
  ~DetachedFile() override {
    if (opened_.writable != nullptr) disk_.Close(std::move(opened_.writable));
  }

  const std::string& path() const override { return path_; }
  FileId id() const override { return opened_.id; }
  std::size_t sector_bytes() const override { return kPageBytes; }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    const auto own = std::make_shared<AlignedBuffer>(buffer.size());
    TF_ASSIGN(const std::size_t length,
              With([=](File& file) { return file.Read(offset, own->span()); }));
    return own->view().copy(buffer.data(), length);
  }
  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    const auto own = std::make_shared<AlignedBuffer>(bytes.size());
    std::ranges::copy(bytes, own->data());
    return With([=](File& file) { return file.Write(offset, own->span()); });
  }
  // A second sync could succeed with the bytes gone, so this failure is not tried again.
  Status Sync() override {
    return With([](File& file) {
      const Status synced = file.Sync();
      return synced.ok() ? synced : Status(Code::kUnavailable, synced.message());
    });
  }
  Status Truncate(std::uint64_t size_bytes) override {
    return With([=](File& file) { return file.Truncate(size_bytes); });
  }
  Status Allocate(std::uint64_t size_bytes) override {
    return With([=](File& file) { return file.Allocate(size_bytes); });
  }
  Result<std::uint64_t> Size() override {
    return With([](File& file) { return file.Size(); });
  }
  Result<std::uint64_t> OwnedBytes() override {
    return With([](File& file) { return file.OwnedBytes(); });
  }

 private:
  template <typename Action>
  std::invoke_result_t<Action, File&> With(const Action& action) {
    return disk_.In(ParentOf(path_),
                    [action, path = path_, writable = opened_.writable, &volume = disk_.volume()](
                        Disk& /*below*/) -> std::invoke_result_t<Action, File&> {
                      if (writable != nullptr) return action(*writable);
                      Result<std::unique_ptr<File>> file = volume.OpenToRead(path);
                      if (file.status().code() == Code::kNotFound) {
                        file = volume.OpenToRead(std::string(WithoutDraftSuffix(path)));
                      }
                      TF_TRY(file.status());
                      return action(**file);
                    });
  }

  DetachedDisk& disk_;
  const std::string path_;
  Opened opened_;
};

Result<std::unique_ptr<File>> ColdVolume::DetachedDisk::Open(const std::string& path,
                                                             OpenMode mode) {
  const auto open = [path, mode, &volume = volume_](Disk& disk) -> Result<DetachedFile::Opened> {
    TF_ASSIGN(const std::shared_ptr<File> file,
              mode == OpenMode::kRead ? volume.OpenToRead(path) : disk.Open(path, mode));
    return DetachedFile::Opened{file->id(), mode == OpenMode::kRead ? nullptr : file};
  };
  TF_ASSIGN(DetachedFile::Opened opened, In(ParentOf(path), open));
  return std::make_unique<DetachedFile>(*this, path, std::move(opened));
}

ColdVolume::ColdVolume(Disk& below, Runtime& runtime)
    : below_(below),
      runtime_(runtime),
      disk_(DiskUntil([](Duration waited) { return waited >= kLongestWait; })),
      changed_(runtime.NewCondition()) {}

ColdVolume::~ColdVolume() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  if (!threads_.empty()) changed_->NotifyAll();
  threads_.clear();
}

std::shared_ptr<ColdVolume> ColdVolume::For(const Disk& hosts, Disk& guarded, Runtime& runtime) {
  if (!IsRealDisk(hosts)) return std::make_shared<ColdVolume>(guarded, runtime);
  struct Standalone {
    std::unique_ptr<Disk> disk = NewRealDisk();
    std::unique_ptr<Runtime> runtime = NewRealRuntime();
    ColdVolume volume{*disk, *runtime};
  };
  auto own = std::make_shared<Standalone>();
  ColdVolume* const volume = &own->volume;
  return {volume, [own = std::move(own)](ColdVolume*) mutable {
            if (!own->volume.Drain()) {
              std::ignore =
                  UnlessRefusedAThread([&] { std::thread([left = std::move(own)] {}).detach(); });
            }
            own = nullptr;
          }};
}

std::unique_ptr<Disk> ColdVolume::DiskUntil(Patience gives_up) {
  return std::make_unique<DetachedDisk>(*this, std::move(gives_up));
}

bool ColdVolume::Drain() {
  std::unique_lock lock(mutex_);
  return changed_->WaitUntil(lock, runtime_.Now() + kLongestWait,
                             [this] { return unfinished_calls_ == 0; });
}

bool ColdVolume::Hangs() {
  const std::lock_guard lock(mutex_);
  return unfinished_calls_ > 0 && runtime_.Now() - silent_since_ >= kLongestWait;
}

Status ColdVolume::trouble() {
  if (Hangs()) return Unavailable("it does not answer");
  const std::lock_guard lock(mutex_);
  return last_round_;
}

bool ColdVolume::is_in_reach() { return is_in_reach_ && !Hangs(); }

void ColdVolume::ExpectMove(const std::string& from, const std::string& to) {
  const std::lock_guard lock(mutex_);
  moving_from_ = from;
  moving_to_ = to;
}

Result<std::unique_ptr<File>> ColdVolume::OpenToRead(const std::string& path) {
  Result<std::unique_ptr<File>> file = below_.Open(path, OpenMode::kRead);
  if (file.status().code() != Code::kNotFound) return file;
  std::unique_lock lock(mutex_);
  if (ParentOf(path) != moving_from_) return file;
  const std::string moved = moving_to_ + path.substr(moving_from_.size());
  lock.unlock();
  return below_.Open(moved, OpenMode::kRead);
}

bool ColdVolume::NoteRound(const Status& outcome) {
  const std::lock_guard lock(mutex_);
  return std::exchange(last_round_, outcome).message() != outcome.message();
}

bool ColdVolume::Run(std::function<void()> run, const Patience& gives_up) {
  const Time began = runtime_.Now();
  // The call may outlast its caller's backlog, so it takes only the purpose.
  const auto call =
      std::make_shared<Call>(Call{[run = std::move(run), purpose = CurrentIoPurpose()] {
        const IoPurposeScope scope(purpose);
        run();
      }});
  std::unique_lock lock(mutex_);
  if (gives_up && (abandoned_calls_ > 0 || gives_up({}))) return false;
  queue_.push_back(call);
  if (unfinished_calls_ == 0) silent_since_ = began;
  if (std::min(++unfinished_calls_, kMostThreads) > thread_count_) {
    ++thread_count_;
    lock.unlock();
    Result<std::unique_ptr<Thread>> thread = TrySpawn(runtime_, "cold", [this] { Work(); });
    lock.lock();
    if (thread.ok()) {
      threads_.push_back(*std::move(thread));
    } else if (--thread_count_ == 0) {
      // With no thread at all, the caller has to risk a volume that hangs.
      while (!queue_.empty()) RunNext(lock);
    }
  }
  changed_->NotifyAll();
  if (!gives_up) return false;
  while (
      !changed_->WaitUntil(lock, runtime_.Now() + kLookInterval, [&] { return call->has_ended; })) {
    if (!gives_up(runtime_.Now() - began)) continue;
    call->is_abandoned = true;
    ++abandoned_calls_;
    return false;
  }
  return true;
}

void ColdVolume::Work() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_->Wait(lock, [this] { return stopping_ || !queue_.empty(); });
    if (queue_.empty()) return;
    RunNext(lock);
  }
}

void ColdVolume::RunNext(std::unique_lock<std::mutex>& lock) {
  const std::shared_ptr<Call> call = std::move(queue_.front());
  queue_.pop_front();
  lock.unlock();
  std::exchange(call->run, nullptr)();
  lock.lock();
  call->has_ended = true;
  --unfinished_calls_;
  silent_since_ = runtime_.Now();
  if (call->is_abandoned) --abandoned_calls_;
  changed_->NotifyAll();
}

}  // namespace tallyfold
