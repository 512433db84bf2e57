#include "sim/inventory.h"

#include <algorithm>
#include <ranges>
#include <regex>
#include <vector>

#include "disk/files.h"
#include "disk/memory_disk.h"

namespace tallyfold::sim {
namespace {

constexpr std::string_view kUnlisted = "it is not listed";

template <typename Report>
std::set<Version> ListedIn(const Report& report) {
  std::set<Version> listed;
  for (const std::vector<VersionSpan>* spans : {&report.held, &report.set_aside}) {
    for (auto [version, last] : *spans) {
      for (; version <= last; version = Next(version)) listed.insert(listed.end(), version);
    }
  }
  // The genesis alone makes version 0 again.
  listed.erase(Version{0});
  return listed;
}

std::vector<std::string> OneInEachShard(std::vector<std::string> keys) {
  std::set<std::size_t> shards;
  std::erase_if(keys, [&](const std::string& key) {
    return !shards.insert(ShardOf(ModelSha256(key))).second;
  });
  return keys;
}

bool NamesAMissingFile(const Status& error) {
  return error.message().ends_with(".sealed does not exist");
}

EngineOptions ReadingOptions() {
  return {.directory = std::string(kDataDirectory), .memory_bytes = 32 << 20, .threads = 1};
}

}  // namespace

void Inventory::Look(NodeId id) {
  Account& account = AccountOf(id);
  const std::shared_ptr<Replica> replica = cluster_.replica(id);
  if (replica == nullptr || replica->engine() == nullptr) return;
  const EngineStatistics now = replica->engine()->statistics();
  const Versions listed = ListedIn(now);
  std::ranges::set_difference(listed, account.came_unreadable,
                              std::inserter(account.owed, account.owed.end()));
  if (!now.committed || !now.error.ok()) return;
  Expire(id, listed);
  account.own_floor = now.own_floor.value_or(Version{0});
  if (now.own_floor > account.vouched_from) {
    account.vouched_from.reset();
    account.lacks_room = false;
  }
  std::vector<Version> lost;
  std::ranges::set_difference(account.owed, listed, std::back_inserter(lost));
  if (lost.empty()) return;
  cluster_.oracle().Report("H1: {} no longer lists {} of {}", cluster_.genesis().Describe(id),
                           lost.size(), RangeText({lost.front(), lost.back()}));
}

void Inventory::Take() {
  for (const NodeId id : cluster_.replicas()) {
    Look(id);
    const Versions& owed = AccountOf(id).owed;
    if (owed.empty()) continue;
    const std::string name = cluster_.genesis().Describe(id);
    const std::unique_ptr<Disk> copy = CopyOf(id);
    const Result<Inspection> found = Inspect(*copy);
    if (!found.ok()) {
      return cluster_.oracle().Report("H1: {} cannot be read: {}", name, found.status().ToString());
    }
    ReadWarnings(id);
    // Such a resync begins by emptying the logs, and nothing opens until it goes on.
    if (AccountOf(id).lacks_room && found->recovery.phase == Phase::kDamaged) continue;
    Expire(id, ListedIn(*found));
    Failures left = Read(id, *copy, *found, owed);
    std::erase_if(AccountOf(id).excused, [&](Version version) {
      return !left.contains(version) && AccountOf(id).startless.erase(version) > 0;
    });
    std::erase_if(left, [&](const auto& failure) {
      return NeedsLostFile(id, failure.first, failure.second);
    });
    tallies_["held versions read back"] += owed.size();
    if (found->held.size() > 1) ++tallies_["inventories beside a gap"];
    if (left.empty()) continue;
    cluster_.oracle().Report("H1: {} can neither read nor back up {} of {}: {}", name, left.size(),
                             RangeText({left.begin()->first, left.rbegin()->first}),
                             left.begin()->second.ToString());
  }
}

void Inventory::Expire(NodeId id) {
  const Result<Inspection> found = Inspect(*CopyOf(id));
  Expire(id, found.ok() ? ListedIn(*found) : Versions());
}

void Inventory::GiveUp(NodeId id, VersionSpan versions) {
  Versions& owed = AccountOf(id).owed;
  owed.erase(owed.lower_bound(versions.first), owed.upper_bound(versions.last));
}

void Inventory::Spare(NodeId id, const std::string& path) {
  AccountOf(id).spared[path] = {*ReadRawFile(cluster_.files(id), path),
                                cluster_.oracle().certified()};
}

Status Inventory::Verify(NodeId id) {
  const bool came_whole = AccountOf(id).came_whole;
  const Status verified = Verify(*CopyOf(id));
  return !came_whole && NamesAMissingFile(verified) ? Status() : verified;
}

Status Inventory::Verify(Disk& copy) {
  // This hands the cold folders over to the copy.
  TF_ASSIGN(const std::vector<std::string> files, ListFiles(copy, ParentOf(kPinPath)));
  for (const std::string& file : files) {
    if (file.ends_with("/stamp")) TF_TRY(RemoveFile(copy, file));
  }
  return VerifyDirectory(ReadingOptions(), copy, cluster_.runtime()).status();
}

Inventory::Account& Inventory::AccountOf(NodeId id) {
  Account& account = accounts_[id];
  if (account.disk == cluster_.replacements(id)) return account;
  account = {.disk = cluster_.replacements(id)};
  const std::unique_ptr<Disk> copy = CopyOf(id);
  const Result<Inspection> found = Inspect(*copy);
  if (!found.ok()) return account;
  account.came_whole = !found->identity || Verify(*copy).ok();
  account.owed = ListedIn(*found);
  for (const auto& [version, error] : Read(id, *copy, *found, account.owed)) {
    account.came_unreadable.insert(account.owed.extract(version));
  }
  return account;
}

void Inventory::Expire(NodeId id, const Versions& listed) {
  const EngineOptions options = cluster_.OptionsOf(id).engine;
  const std::uint64_t newest = Number(cluster_.oracle().certified());
  if (const auto window = options.retained_versions; window && *window <= newest) {
    GiveUp(id, {Version{0}, Version{newest - *window}});
  }
  ReadWarnings(id);
  // A size takes only the oldest versions. The model test checks that it takes none that fit.
  if (options.retained_bytes && !listed.empty()) GiveUp(id, {{}, Previous(*listed.begin())});
}

void Inventory::ReadWarnings(NodeId id) {
  static const std::regex kCost(R"(^(\w+): discarding, which may cost versions (\d+) to (\d+))");
  static const std::regex kLost(
      R"(^damage in the sealed records, versions (\d+) to (\d+): (\S+) is missing)");
  Account& account = AccountOf(id);
  for (const std::string& warning : cluster_.TakeWarnings(id)) {
    std::smatch named;
    const auto version = [&](int group) { return Version{std::stoull(named[group])}; };
    if (std::regex_search(warning, named, kLost) && account.spared.contains(named[3]))
      account.spared.at(named[3]).records = {version(1), version(2)};
    if (account.vouched_from && warning.starts_with("disk_full: emptying the logs"))
      account.lacks_room = true;
    if (!std::regex_search(warning, named, kCost)) continue;
    for (const LostFile& file : std::views::values(account.spared)) {
      if (!file.records) continue;
      const Version last = std::min(file.records->last, version(3));
      for (Version at = std::max(file.records->first, version(2)); at <= last; at = Next(at))
        account.startless.insert(at);
    }
    if (!account.vouched_from || (named[1] != "disk_full" && !account.lacks_room)) continue;
    account.lacks_room = true;
    GiveUp(id, {std::max(*account.vouched_from, version(2)), version(3)});
  }
}

// Until it is mended, its store may list a lost file by another name, which no copy can supply.
bool Inventory::NeedsLostFile(NodeId id, Version version, const Status& error) {
  if (error.message() == kUnlisted && AccountOf(id).startless.contains(version)) {
    ++tallies_["versions left with no start"];
    AccountOf(id).excused.insert(version);
    return true;
  }
  return NamesAMissingFile(error) &&
         std::ranges::any_of(AccountOf(id).spared, [&](const auto& lost) {
           const auto& [path, file] = lost;
           const std::string folder = ParentOf(path);
           return path.ends_with(".sealed") && version <= file.newest &&
                  error.message().find(folder.substr(folder.rfind('/')) + "/") != std::string::npos;
         });
}

std::unique_ptr<Disk> Inventory::CopyOf(NodeId id) {
  std::unique_ptr<Disk> copy = NewMemoryDisk();
  for (const std::string& path : {std::string(kDataDirectory), ParentOf(kPinPath)}) {
    const Status copied = CopyAll(cluster_.files(id), path, *copy, path);
    TF_CHECK(copied.ok() || copied.code() == Code::kNotFound);
  }
  std::erase_if(accounts_[id].spared,
                [&](const auto& lost) { return ReadRawFile(*copy, lost.first).ok(); });
  for (const auto& [path, file] : accounts_[id].spared) {
    TF_CHECK(CreateDirectories(*copy, ParentOf(path)).ok());
    TF_CHECK(WriteRawFile(*copy, path, file.bytes).ok());
  }
  return copy;
}

Result<Inspection> Inventory::Inspect(Disk& copy) {
  return InspectDirectory(ReadingOptions(), copy, cluster_.runtime());
}

Inventory::Failures Inventory::Read(NodeId id, Disk& copy, const Inspection& found,
                                    const Versions& wanted) {
  Failures left;
  for (const Version version : wanted) left[version] = {Code::kNotFound, std::string(kUnlisted)};
  const auto try_way = [&](VersionSpan span, const std::function<Status()>& way) {
    if (left.lower_bound(span.first) == left.upper_bound(span.last)) return;
    const Status status = way();
    for (auto at = left.lower_bound(span.first); at != left.upper_bound(span.last); ++at) {
      if (!status.ok()) at->second = status;
    }
  };
  for (const VersionSpan& span : found.held) {
    try_way(span, [&] { return ReadServed(id, copy, span, left); });
  }
  for (const VersionSpan& span : found.set_aside) {
    try_way(span, [&] { return BackUpSetAside(id, copy, span.last, left); });
  }
  return left;
}

Status Inventory::ReadServed(NodeId id, Disk& copy, VersionSpan span, Failures& left) {
  TF_ASSIGN(const auto engine, Engine::OpenReadOnly(ReadingOptions(), copy, cluster_.runtime()));
  if (engine->statistics().sealed.cold_bytes > 0) ++tallies_["inventories with cold files"];
  const std::vector<std::string> keys = OneInEachShard(cluster_.oracle().Keys());
  for (auto at = left.lower_bound(span.first); at != left.end() && at->first <= span.last;) {
    const auto snapshot = engine->ReadAt(at->first);
    at->second =
        snapshot.ok() ? cluster_.oracle().CheckContents(id, **snapshot, keys) : snapshot.status();
    at = at->second.ok() ? left.erase(at) : std::next(at);
  }
  return {};
}

// A backup proves all that it saves against its newest header, so the oracle need see only that.
Status Inventory::BackUpSetAside(NodeId id, Disk& copy, Version last, Failures& left) {
  EngineOptions options = ReadingOptions();
  options.set_aside_through = last;
  TF_ASSIGN(const auto engine, Engine::OpenReadOnly(options, copy, cluster_.runtime()));
  const std::unique_ptr<Disk> shelf = NewMemoryDisk();
  const Backups backups{shelf.get(), &cluster_.runtime(), "/backups",
                        [](const Committed&) { return Status(); }};
  // Beside a gap it fails, after it has saved the rest.
  Status created = CreateBackup(backups, *engine, {.since = engine->held().front().first}).status();
  const Result<std::vector<BackupSummary>> listed = ListBackups(backups);
  for (const BackupSummary& saved : listed.ok() ? *listed : std::vector<BackupSummary>()) {
    if (!saved.header || !saved.oldest || !saved.damage.ok()) continue;
    cluster_.oracle().CheckCommitted(id, *saved.header);
    left.erase(left.lower_bound(*saved.oldest), left.upper_bound(saved.version));
    ++tallies_["backups of what was set aside"];
  }
  return created;
}

}  // namespace tallyfold::sim
