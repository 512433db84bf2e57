#include "disk/fault_disk.h"

#include <algorithm>
#include <atomic>
#include <shared_mutex>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/fault_schedule.h"
#include "disk/files.h"
#include "disk/quota_meter.h"
#include "disk/tracked_names.h"

namespace tallyfold {
namespace {

using Effect = Fault::Effect;
using Kind = Fault::Kind;
using Struck = std::optional<Strike>;

bool Interrupts(const Struck& strike) {
  return strike && (strike->kind == Kind::kFail || strike->kind == Kind::kPowerCut ||
                    strike->kind == Kind::kKill);
}

// For an operation that cannot happen in part.
bool TakesEffect(const Struck& strike) {
  if (!Interrupts(strike) || strike->effect == Effect::kFull) return true;
  return strike->effect == Effect::kPartial && strike->seed % 2 == 0;
}

void FlipBit(std::span<char> bytes, std::uint64_t seed) {
  if (!bytes.empty()) bytes[seed / 8 % bytes.size()] ^= static_cast<char>(1 << seed % 8);
}

Status Full(const std::string& path) {
  return Error(Code::kDiskFull, "no space left for {} (injected quota)", path);
}

class FaultyDisk final : public FaultDisk {
 public:
  FaultyDisk(Disk& base, Runtime& runtime, FaultDiskOptions options)
      : base_(base),
        options_(std::move(options)),
        schedule_(runtime, options_),
        names_(base),
        quota_(base, options_.root, options_.quota_file) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    const std::uint64_t life = life_;
    auto tracked = WhileUp(life, [&] { return names_.Open(path); });
    if (mode == OpenMode::kCreate && tracked.status().code() == Code::kNotFound) {
      TF_TRY(Create(path, [&] { return names_.CreateFile(path); }));
      tracked = WhileUp(life, [&] { return names_.Open(path); });
    }
    TF_TRY(tracked.status());
    return std::make_unique<FaultyFile>(*this, *std::move(tracked), path, mode, life);
  }

  Status Remove(const std::string& path) override {
    return Atomic(Operations::kRemove, path, life_, [&]() -> Status {
      const std::uint64_t size = SizeOf(path, ChargedBytes).value_or(0);
      TF_TRY(names_.Remove(path));
      quota_.GiveBack(size, 1);
      return {};
    });
  }

  Status Rename(const std::string& from, const std::string& to) override {
    return Atomic(Operations::kRename, to, life_, [&]() -> Status {
      const std::optional<std::uint64_t> displaced = SizeOf(to);
      TF_TRY(names_.Rename(from, to));
      if (displaced) quota_.GiveBack(*displaced, 1);
      return {};
    });
  }

  Status CreateDirectory(const std::string& path) override {
    if (List(path).ok()) return {};
    return Create(path, [&] { return names_.CreateDirectory(path); });
  }

  Status SyncDirectory(const std::string& path) override {
    return Atomic(Operations::kSyncDirectory, path, life_,
                  [&] { return names_.SyncDirectory(path); });
  }

  Result<PathFacts> Stat(const std::string& path) override {
    return WhileUp(life_, [&] { return base_.Stat(path); });
  }
  Result<std::vector<std::string>> List(const std::string& path) override {
    return WhileUp(life_, [&] { return base_.List(path); });
  }
  Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) override {
    return WhileUp(life_, [&] { return base_.Lock(path); });
  }
  Result<std::uint64_t> FreeBytes(const std::string& path) override {
    TF_ASSIGN(const std::uint64_t bytes, WhileUp(life_, [&] { return base_.FreeBytes(path); }));
    return std::min(bytes, quota_.free_bytes());
  }
  std::size_t SectorBytes(const std::string& path) override { return base_.SectorBytes(path); }
  Counters counters() const override { return base_.counters(); }

  // The faults are drawn one by one, and the reads then go down together to keep their speed.
  Status ReadMany(std::span<ReadRequest> requests) override {
    std::vector<Struck> strikes;
    std::vector<ReadRequest> below;
    for (const ReadRequest& request : requests) {
      strikes.push_back(schedule_.Admit(Operations::kRead, request.file->path(),
                                        {request.offset, request.buffer.size()}));
      below.push_back({&Faulty(request.file).tracked->cache(), request.offset, request.buffer});
    }
    // Each request carries its own outcome.
    static_cast<void>(base_.ReadMany(below));
    Status first;
    for (std::size_t i = 0; i < requests.size(); ++i) {
      const FaultyFile& file = Faulty(requests[i].file);
      requests[i].status = Carry(strikes[i], file.path(), file.life, [&] {
        if (strikes[i]) FlipBit(requests[i].buffer, strikes[i]->seed);
        return below[i].status;
      });
      if (first.ok()) first = requests[i].status;
    }
    return first;
  }

  void Inject(Fault fault) override { schedule_.Inject(std::move(fault)); }
  void Release() override { schedule_.Release(); }
  void ClearFaults() override { schedule_.Clear(); }
  Tally tally() const override { return schedule_.tally(); }

  Status SetQuota(const Quota& quota) override {
    const std::unique_lock alone = StopOperations();
    return quota_.Set(quota);
  }
  Result<Quota> Usage() override {
    const std::unique_lock alone = StopOperations();
    return quota_.Measure();
  }

  Result<std::string> FlipStoredBit(std::string_view path) override {
    const std::unique_lock alone = StopOperations();
    TF_ASSIGN(const Location place, ChooseStoredByte(path));
    const std::string& chosen = place.file;
    const std::uint64_t offset = place.offset;
    TF_ASSIGN(const std::unique_ptr<File> file, base_.Open(chosen, OpenMode::kWrite));
    TF_ASSIGN(const std::uint64_t size, file->Size());
    const AlignedBuffer sector(file->sector_bytes());
    const std::uint64_t start = RoundDown(offset, sector.size());
    TF_TRY(ReadPadded(*file, start, sector.span()));
    FlipBit(sector.span().subspan(offset - start, 1), schedule_.Random());
    TF_TRY(file->Write(start, sector.span()));
    TF_TRY(file->Truncate(size));
    schedule_.CountStruck();
    return fmt::format("flipped a bit in byte {} of {}", offset, chosen);
  }

  Result<std::string> SpoilStoredSector(std::string_view path) override {
    const std::unique_lock alone = StopOperations();
    TF_ASSIGN(const Location place, ChooseStoredByte(path));
    schedule_.Inject(BadSector(place.file, place.offset));
    return fmt::format("the sector of byte {} of {} is unreadable", place.offset, place.file);
  }

  void CutPower() override { GoDown(true); }
  void Kill() override { GoDown(false); }
  bool down() const override { return down_; }

  void Restart() override {
    schedule_.Clear();
    const std::unique_lock alone = StopOperations();
    names_.CloseAll();
    TF_CHECK(quota_.Recount().ok());
    ++life_;
    down_ = false;
  }

 private:
  struct FaultyFile final : File {
    FaultyFile(FaultyDisk& owner, std::shared_ptr<TrackedFile> shared, std::string opened_path,
               OpenMode opened_mode, std::uint64_t opened_life)
        : disk(owner),
          tracked(std::move(shared)),
          name(std::move(opened_path)),
          mode(opened_mode),
          life(opened_life) {}
    ~FaultyFile() override {
      tracked.reset();
      disk.names_.Close(name);
    }

    const std::string& path() const override { return name; }
    FileId id() const override { return tracked->cache().id(); }
    std::size_t sector_bytes() const override { return tracked->cache().sector_bytes(); }

    Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
      const Struck strike = disk.schedule_.Admit(Operations::kRead, name, {offset, buffer.size()});
      std::size_t length = 0;
      TF_TRY(disk.Carry(strike, name, life, [&]() -> Status {
        TF_ASSIGN(length, tracked->cache().Read(offset, buffer));
        if (strike) FlipBit(buffer.first(length), strike->seed);
        return {};
      }));
      return length;
    }

    Status Write(std::uint64_t offset, std::span<const char> bytes) override {
      TF_CHECK(mode != OpenMode::kRead);
      const Struck strike = disk.schedule_.Admit(Operations::kWrite, name, {offset, bytes.size()});
      return disk.Carry(strike, name, life, [&] {
        return strike ? WriteStruck(*strike, offset, bytes) : WriteWithinQuota(offset, bytes);
      });
    }

    Status Sync() override {
      const Struck strike = disk.schedule_.Admit(Operations::kSync, name);
      return disk.Carry(strike, name, life, [&]() -> Status {
        if (!Interrupts(strike) || strike->effect == Effect::kFull) return tracked->Sync();
        if (strike->kind != Kind::kFail) return {};
        std::mt19937_64 random(strike->seed);
        tracked->FailSync(strike->effect == Effect::kPartial ? 0.5 : 0, random);
        return {};
      });
    }

    Status Truncate(std::uint64_t size_bytes) override {
      TF_CHECK(mode != OpenMode::kRead);
      return disk.Atomic(Operations::kTruncate, name, life, [&]() -> Status {
        TF_ASSIGN(const std::uint64_t size, tracked->cache().Size());
        if (size_bytes <= size) {
          disk.quota_.GiveBack(size - size_bytes, 0);
        } else if (const auto granted = disk.quota_.TakeBytes(size_bytes - size);
                   size + granted < size_bytes) {
          disk.quota_.GiveBack(granted, 0);
          return Full(name);
        }
        return tracked->Truncate(size_bytes);
      });
    }

    Result<std::uint64_t> Size() override {
      return disk.WhileUp(life, [&] { return tracked->cache().Size(); });
    }

    // The quota counts sizes, so growing the file is all that can go wrong.
    Status Allocate(std::uint64_t size_bytes) override {
      TF_TRY(Truncate(size_bytes));
      return disk.WhileUp(life, [&] { return tracked->cache().Allocate(size_bytes); });
    }

    // It is durable at once, which is the worst case.
    Status Punch(std::uint64_t offset, std::uint64_t length) override {
      TF_CHECK(mode != OpenMode::kRead);
      return disk.Atomic(Operations::kTruncate, name, life, [&]() -> Status {
        TF_ASSIGN(const std::uint64_t before, ChargedBytes(tracked->cache()));
        TF_TRY(tracked->cache().Punch(offset, length));
        TF_ASSIGN(const std::uint64_t after, ChargedBytes(tracked->cache()));
        disk.quota_.GiveBack(before - std::min(before, after), 0);
        return {};
      });
    }

    Result<std::uint64_t> OwnedBytes() override {
      return disk.WhileUp(life, [&] { return tracked->cache().OwnedBytes(); });
    }

    // A write that meets the quota is short.
    Status WriteWithinQuota(std::uint64_t offset, std::span<const char> bytes) {
      if (bytes.empty()) return {};
      TF_ASSIGN(const std::uint64_t size, tracked->cache().Size());
      const std::uint64_t end = offset + bytes.size();
      const std::uint64_t allowed = size + disk.quota_.TakeBytes(end - std::min(end, size));
      if (allowed >= end) return tracked->Write(offset, bytes);
      const std::uint64_t length = RoundDown(allowed - std::min(allowed, offset), sector_bytes());
      disk.quota_.GiveBack(allowed - (length == 0 ? size : std::max(size, offset + length)), 0);
      if (length > 0) TF_TRY(tracked->Write(offset, bytes.first(length)));
      return Full(name);
    }

    Status WriteStruck(const Strike& strike, std::uint64_t offset, std::span<const char> bytes) {
      const std::size_t unit = sector_bytes();
      if (strike.kind == Kind::kLoseWrite || bytes.empty()) return {};
      if (strike.kind == Kind::kMisdirectWrite) {
        const std::uint64_t elsewhere =
            offset < unit ? unit : RoundDown(strike.seed % offset, unit);
        return WriteWithinQuota(elsewhere, bytes);
      }
      if (strike.kind == Kind::kFlipBit) {
        const AlignedBuffer flipped(bytes.size());
        std::ranges::copy(bytes, flipped.data());
        FlipBit(flipped.span(), strike.seed);
        return WriteWithinQuota(offset, flipped.span());
      }
      if (strike.effect == Effect::kNone) return {};
      const std::size_t part = RoundDown(strike.seed % bytes.size(), unit);
      return WriteWithinQuota(offset, strike.effect == Effect::kFull ? bytes : bytes.first(part));
    }

    FaultyDisk& disk;
    std::shared_ptr<TrackedFile> tracked;
    const std::string name;
    const OpenMode mode;
    const std::uint64_t life;
  };

  static FaultyFile& Faulty(File* file) { return *static_cast<FaultyFile*>(file); }

  template <typename Action>
  std::invoke_result_t<Action> WhileUp(std::uint64_t life, const Action& action) {
    std::unique_lock turn(turnstile_);
    const std::shared_lock running(operations_);
    turn.unlock();
    if (down_ || life != life_) return Error(Code::kIo, "the disk is down (injected)");
    return action();
  }

  std::unique_lock<std::shared_mutex> StopOperations() {
    const std::lock_guard turn(turnstile_);
    return std::unique_lock(operations_);
  }

  // Runs as much of an operation as `action` chooses to, and then lets the fault end it.
  template <typename Action>
  Status Carry(const Struck& strike, const std::string& path, std::uint64_t life,
               const Action& action) {
    Status outcome = WhileUp(life, action);
    if (!Interrupts(strike) || down_ || life != life_) return outcome;
    if (strike->kind == Kind::kFail) return Error(strike->error, "injected failure on {}", path);
    GoDown(strike->kind == Kind::kPowerCut);
    return Error(Code::kIo, "the disk went down at {} (injected)", path);
  }

  template <typename Action>
  Status Atomic(Operations operation, const std::string& path, std::uint64_t life,
                const Action& action) {
    const Struck strike = schedule_.Admit(operation, path);
    return Carry(strike, path, life, [&] { return TakesEffect(strike) ? action() : Status(); });
  }

  template <typename Action>
  Status Create(const std::string& path, const Action& action) {
    return Atomic(Operations::kCreate, path, life_, [&] {
      if (!quota_.TakeInode()) return Full(path);
      Status created = action();
      if (!created.ok()) quota_.GiveBack(0, 1);
      return created;
    });
  }

  Result<Location> ChooseStoredByte(std::string_view path) {
    TF_ASSIGN(std::vector<std::string> files, ListFiles(base_, options_.root));
    std::erase_if(files, [&](const std::string& file) {
      return file.find(path) == std::string::npos || SizeOf(file).value_or(0) == 0;
    });
    if (files.empty()) return Error(Code::kNotFound, "no stored bytes match \"{}\"", path);
    const std::string& chosen = files[schedule_.Random() % files.size()];
    return Location{.file = chosen, .offset = schedule_.Random() % SizeOf(chosen).value_or(1)};
  }

  // Gives nothing for a directory or a missing file.
  std::optional<std::uint64_t> SizeOf(
      const std::string& path,
      const std::function<Result<std::uint64_t>(File&)>& measure = &File::Size) {
    const auto file = base_.Open(path, OpenMode::kRead);
    if (!file.ok()) return std::nullopt;
    const Result<std::uint64_t> size = measure(**file);
    return size.ok() ? std::optional(*size) : std::nullopt;
  }

  void GoDown(bool power_too) {
    {
      const std::unique_lock alone = StopOperations();
      down_ = true;
      schedule_.Release();
      std::mt19937_64 random(schedule_.Random());
      const Status lost = power_too ? names_.LosePower(options_.survival, random) : Status();
      if (!lost.ok()) CheckFailed(__FILE__, __LINE__, lost.ToString());
    }
    if (options_.on_crash) options_.on_crash();
  }

  Disk& base_;
  const FaultDiskOptions options_;
  FaultSchedule schedule_;
  TrackedNames names_;
  QuotaMeter quota_;

  // Operations share this while they touch the disk underneath, which never waits on the runtime.
  std::shared_mutex operations_;
  std::mutex turnstile_;  // Keeps a stream of operations from starving StopOperations.
  std::atomic<bool> down_ = false;
  std::atomic<std::uint64_t> life_ = 0;  // Counts restarts.
};

}  // namespace

std::unique_ptr<FaultDisk> NewFaultDisk(Disk& base, Runtime& runtime, FaultDiskOptions options) {
  return std::make_unique<FaultyDisk>(base, runtime, std::move(options));
}

}  // namespace tallyfold
