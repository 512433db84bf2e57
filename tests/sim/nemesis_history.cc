// The nemesis's steps that put history at risk, and its changes of the validators.

#include <algorithm>
#include <array>

#include "disk/files.h"
#include "sim/nemesis.h"

namespace tallyfold::sim {
namespace {

using Ending = Cluster::Ending;

// Of the data directory and the cold folder.
std::vector<std::string> FilesOf(Disk& disk, std::string_view part_of_name) {
  std::vector<std::string> files = *ListFiles(disk, std::string(kDataDirectory));
  std::ranges::move(*ListFiles(disk, ParentOf(kPinPath)), std::back_inserter(files));
  std::erase_if(files, [&](const std::string& path) {
    return path.find(part_of_name) == std::string::npos || path.ends_with(".new");
  });
  return files;
}

}  // namespace

std::vector<Nemesis::Harm> Nemesis::HarmsToHistory() {
  return {
      {"replica crashes", 3, &Nemesis::CrashReplica},
      {"stub crashes", 1, &Nemesis::CrashStub},
      {"power cuts everywhere", 1, &Nemesis::CutAllPower},
      {"crashes aimed at an I/O", 3, &Nemesis::CrashDuringIo, Counted::kWhenItStrikes},
      {"failures aimed at an I/O", 3, &Nemesis::FailIo, Counted::kWhenItStrikes},
      {"full disks", 2, &Nemesis::FillDisk, Counted::kWhenItStrikes},
      {"partitions", 1, &Nemesis::Partition},
      {"censorships", 1, &Nemesis::Censor},
      {"empty disks", 1, &Nemesis::EmptyDisk},
      {"old disks", 1, &Nemesis::OldDisk},
      {"resyncs", 5, &Nemesis::Resync},
      {"restores over history", 5, &Nemesis::RestoreOverHistory},
      {"changes of retention", 3, &Nemesis::ChangeRetention},
      {"long absences", 2, &Nemesis::KeepAway},
      {"faults aimed at sealing", 4, &Nemesis::HinderSealing, Counted::kWhenItStrikes},
      {"drops of history", 1, &Nemesis::DropHistory},
      {"copied directories", 2, &Nemesis::CopyDirectory},
      {"lost sealed files", 3, &Nemesis::LoseSealedFile},
      {"lost catalogs", 2, &Nemesis::LoseCatalog},
      {"proposed changes of validators", 3, &Nemesis::ChangeValidators},
  };
}

bool Nemesis::RestoreOverHistory() {
  if (!has_backup_ || Below(3) != 0) BackUp(AnyOf(cluster_.replicas()));
  // One that is away may be behind the backup, which leaves it a gap.
  const auto away = std::ranges::find_if_not(
      cluster_.replicas(), [this](NodeId replica) { return cluster_.IsRunning(replica); });
  const NodeId id = away != cluster_.replicas().end() ? *away : AnyOf(cluster_.replicas());
  if (!has_backup_ || !MayLose(id)) return false;
  Stop(id, static_cast<Ending>(Below(3)));
  history_.Forget(id);
  return cluster_.RestoreOverData(id).ok();
}

bool Nemesis::ChangeRetention() {
  const NodeId id = AnyOf(cluster_.replicas());
  Stop(id, static_cast<Ending>(Below(3)));
  inventory_->Expire(id);
  history_.Forget(id);
  Cluster::Retention retention;
  if (Below(3) == 0) retention.versions = 5 + Below(80);
  if (Below(4) == 0) retention.bytes = (256 + Below(1024)) << 10;
  cluster_.SetRetention(id, retention);
  return true;
}

bool Nemesis::KeepAway() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!restart_at_.empty()) return false;
  Stop(id, static_cast<Ending>(Below(3)));
  restart_at_[id] += std::chrono::seconds(1 + Below(4));
  return true;
}

bool Nemesis::HinderSealing() {
  const bool fails = Below(3) != 0;
  cluster_.disk(AnyOf(cluster_.replicas()))
      .Inject({.kind = fails ? Fault::Kind::kFail : Fault::Kind::kPowerCut,
               .path = std::array{".sealed", "/catalog-", "/history-"}[Below(3)],
               .after = Below(20),
               .times = fails ? 1 + Below(20) : 1,
               .error = Below(2) == 0 ? Code::kIo : Code::kDiskFull});
  return true;
}

bool Nemesis::DropHistory() {
  const NodeId id = AnyOf(cluster_.replicas());
  if (!cluster_.Serve({id})) return false;
  const std::shared_ptr<Replica> replica = cluster_.replica(id);
  const EngineStatistics before = replica->engine()->statistics();
  if (before.own_floor <= Version{0}) return false;
  const DropRequest request{.attached = Below(2) == 0, .last_copy = Below(2) == 0};
  const Status answer = replica->DropHistory(request).status();
  // After any other error the request may have reached the disk.
  if (answer.code() == Code::kDenied || answer.code() == Code::kNotFound) return false;
  const Version kept = request.attached ? *before.own_floor : before.held.back().first;
  if (kept > Version{0}) inventory_->GiveUp(id, {Version{0}, Previous(kept)});
  for (const VersionSpan& span : before.set_aside) inventory_->GiveUp(id, span);
  history_.Forget(id);
  return answer.ok();
}

bool Nemesis::CopyDirectory() {
  const NodeId source = AnyOf(cluster_.replicas());
  const NodeId id = AnyOf(cluster_.replicas());
  if (id == source || !MayLose(id) || !cluster_.Serve({source})) return false;
  Stop(source, static_cast<Ending>(Below(3)));
  Stop(id, Ending::kPowerCut);
  cluster_.CopyData(source, id);
  // Until its operator removes the stamp, a copy only reads its cold folder.
  if (Below(2) == 0) cluster_.Destroy(id, FilesOf(cluster_.files(id), "/stamp"));
  return true;
}

bool Nemesis::LoseSealedFile() {
  const NodeId id = AnyOf(cluster_.replicas());
  Stop(id, Ending::kPowerCut);
  const std::vector<std::string> files =
      FilesOf(cluster_.files(id), Below(2) == 0 ? ".sealed" : "/transactions/");
  const std::string file = files.empty() ? "" : files[Below(files.size())];
  if (!file.ends_with(".sealed")) return false;
  inventory_->Spare(id, file);
  cluster_.Destroy(id, {file});
  return true;
}

bool Nemesis::LoseCatalog() {
  const NodeId id = AnyOf(cluster_.replicas());
  Stop(id, Ending::kPowerCut);
  const std::vector<std::string> files = FilesOf(cluster_.files(id), "/catalog-");
  for (const std::string& file : files) inventory_->Spare(id, file);
  cluster_.Destroy(id, files);
  return !files.empty();
}

// One joins, one leaves, or both. Lists keep four or more, so that any one may lose its disk.
bool Nemesis::ChangeValidators() {
  std::vector<NodeId> list = cluster_.validators();
  const NodeId submitter = AnyOf(list);
  const NodeId newcomer = AnyOf(cluster_.replicas());
  if (!cluster_.IsRunning(submitter)) return false;
  if (std::ranges::count(list, newcomer) == 0) list.push_back(newcomer);
  if (list.size() > 4 && Below(3) != 0) list.erase(list.begin());
  std::ranges::shuffle(list, random_);
  cluster_.replica(submitter)->Submit(cluster_.ChangeTo(list), std::chrono::seconds(3),
                                      [](const auto&) {});
  return true;
}

}  // namespace tallyfold::sim
