#include "replica/lifecycle/second_halt_record.h"

#include <utility>

#include "disk/files.h"
#include "engine/directory/folders.h"
#include "tallyfold/directory.h"

namespace tallyfold::replica {
namespace {

// A disk's own faults end with it, as their record would have if that disk had taken it.
bool IsOfReplacedDisk(Disk& disk, const std::string& directory,
                      const std::optional<HaltRecord>& halt) {
  if (!halt || halt->reason != HaltReason::kRecurringFault) return false;
  const Result<std::optional<Identity>> identity = ReadIdentity(directory, disk);
  if (!identity.ok() || *identity) return false;
  // The faulty disk may have spoiled both markers.
  const auto stores = ListStoresWithData({.directory = directory}, disk);
  return stores.ok() && stores->empty();
}

}  // namespace

Result<std::optional<HaltRecord>> ReadEitherHaltRecord(Disk& disk, const std::string& directory,
                                                       const std::string& second) {
  TF_ASSIGN(std::optional<HaltRecord> first, ReadHaltRecord(disk, directory));
  if (second.empty() || (first && first->reason != HaltReason::kDamaged)) return first;
  TF_ASSIGN(std::optional<HaltRecord> halt, ReadHaltRecord(disk, second));
  // The data directory may have taken no more than the record's name.
  if (first) return halt && halt->has_fence() ? halt : first;
  if (IsOfReplacedDisk(disk, directory, halt)) halt.reset();
  return halt;
}

// It looks first, since a read-only folder refuses even to remove what is not there.
Status ClearSecondHaltRecord(Disk& disk, const std::string& second) {
  TF_ASSIGN(const std::optional<HaltRecord> found, ReadHaltRecord(disk, second));
  return found ? ClearHaltRecord(disk, second) : Status();
}

SecondHaltRecord::SecondHaltRecord(Context& context, std::string directory)
    : context_(context), directory_(std::move(directory)), writer_(context.runtime) {
  writer_.Start("second-halt");
}

Result<std::optional<HaltRecord>> SecondHaltRecord::Read() const {
  TF_ASSIGN(std::optional<HaltRecord> halt, ReadHaltRecord(context_.disk, directory_));
  if (!IsOfReplacedDisk(context_.disk, context_.options.engine.directory, halt)) return halt;
  TF_TRY(ClearHaltRecord(context_.disk, directory_));
  return std::nullopt;
}

void SecondHaltRecord::WriteSoon(HaltRecord halt) {
  writer_.Post([this, halt = std::move(halt)] {
    if (written_) return;
    written_ = Write(halt).ok();
    if (written_) context_.Log(Severity::kError, "a restart will find the halt in {}", directory_);
  });
}

Status SecondHaltRecord::Write(const HaltRecord& halt) {
  // An earlier run's evidence must not be torn by writing it again.
  TF_ASSIGN(const std::optional<HaltRecord> found, RecoverHaltRecord(context_.disk, directory_));
  if (found == halt) return {};
  TF_TRY(CreateDirectories(context_.disk, directory_));
  return WriteHaltRecord(context_.disk, directory_, halt);
}

void SecondHaltRecord::RemoveSoon() {
  writer_.Post([this] {
    if (const Status removed = RemoveNow(); !removed.ok()) {
      context_.Log(Severity::kWarning, "{}", removed.message());
    }
  });
}

Status SecondHaltRecord::Remove() {
  return Await<Status>(context_.runtime, [&](const std::function<void(Status)>& done) {
    if (!writer_.Post([this, done] { done(RemoveNow()); })) {
      done(Error(Code::kCancelled, "the node is stopping"));
    }
  });
}

Status SecondHaltRecord::RemoveNow() {
  written_ = false;
  return ClearSecondHaltRecord(context_.disk, directory_);
}

}  // namespace tallyfold::replica
