#include "replica/custody/history_drop.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "engine/history/unproved.h"

namespace tallyfold::replica {
namespace {

Stake StakeIn(const FoundArchive& archive) {
  if (!archive.marker) return {Stake::Kind::kUnknown};
  if (!archive.marker->commit_point()) return {Stake::Kind::kNothing};
  return StakeOf(archive.marker->floor, archive.marker->committed);
}

std::string ContentsOf(const FoundArchive& archive) {
  if (!archive.marker) return "versions that cannot be told";
  if (!archive.marker->commit_point()) return "an unfinished snapshot";
  return RangeText({archive.marker->floor, archive.marker->version()});
}

}  // namespace

void HistoryDrop::Begin(const DropRequest& request, Done done) {
  if (request.dry_run) {
    jobs_.Post([this, request, done = std::move(done)] {
      const Result<Plan> plan = Survey(request);
      done(plan.ok() ? Result<std::string>(plan->description) : plan.status());
    });
    return;
  }
  // A check may take hours, and must not stand in the way of a request that needs none.
  if (request.last_copy) Cancel(Error(Code::kCancelled, "another drop replaced it"));
  if (under_way_) return done(Error(Code::kOverloaded, "another drop is under way"));
  under_way_ = true;
  jobs_.Post([this, request, done = std::move(done)] {
    storage_.StopBackfill();
    const Result<Plan> plan = Survey(request);
    if (!plan.ok()) return End(done, plan.status());
    const bool posted = context_.loop.Post([this, plan = *plan, done] {
      checking_.emplace(
          plan, done,
          DiscardCheck(context_, census_, plan.stakes, DiscardCheck::Patience::kOfACommand));
    });
    if (!posted) done(Error(Code::kCancelled, "the node is stopping"));
  });
}

void HistoryDrop::Drive(Time now) {
  const std::optional<Status> verdict = checking_ ? checking_->check.Drive(now) : std::nullopt;
  if (!verdict) return;
  if (!verdict->ok()) return Cancel(*verdict);
  jobs_.Post([this, plan = std::move(checking_->plan), done = std::move(checking_->done)] {
    if (const Status dropped = CarryOut(plan); !dropped.ok()) return End(done, dropped);
    context_.Log(Severity::kWarning, "an operator has dropped {}", plan.description);
    End(done, plan.description);
  });
  checking_.reset();
}

// The peers may have taken hours, in which a resync has run or another volume has been mounted.
Status HistoryDrop::CarryOut(const Plan& plan) {
  TF_ASSIGN(const Plan now, Survey(plan.request));
  const auto same_header = [](const Stake& a, const Stake& b) {
    return a.header == b.header && a.header_hash == b.header_hash;
  };
  if (now.description != plan.description ||
      !std::ranges::equal(now.stakes, plan.stakes, same_header)) {
    return Error(Code::kCancelled, "its history changed meanwhile, so it has dropped nothing");
  }
  if (now.has_unproved) {
    TF_TRY(
        RemoveUnprovedBelow(context_.disk, context_.options.engine.directory, Version{UINT64_MAX}));
    if (!now.archive && !now.ranges_below) return {};
  }
  if (!now.ends_wait_for_room) return storage_.DropHistory(now.archive, now.ranges_below);
  storage_.GiveUpWhatLacksRoom();
  return {};
}

void HistoryDrop::Cancel(const Status& cause) {
  if (!checking_) return;
  const Done done = std::move(checking_->done);
  checking_.reset();
  under_way_ = false;
  done(cause);
}

void HistoryDrop::End(const Done& done, Result<std::string> outcome) {
  const bool posted = context_.loop.Post([this, done, outcome] {
    under_way_ = false;
    done(outcome);
  });
  if (!posted) done(std::move(outcome));
}

Result<HistoryDrop::Plan> HistoryDrop::Survey(const DropRequest& request) const {
  TF_TRY(storage_.CheckDirectory());
  Plan plan{.request = request};
  if (storage_.lacks_room_to_keep()) TF_TRY(AddWhatLacksRoom(plan));
  if (!plan.ends_wait_for_room) {
    TF_TRY(AddArchives(plan));
    TF_TRY(AddRanges(plan));
    if (request.last_copy) TF_TRY(AddUnproved(plan));
  }
  if (plan.stakes.empty()) {
    return Error(Code::kNotFound, "{} has no older history{}", context_.options.engine.directory,
                 request.attached ? "" : " but any that joins the rest, which takes --attached");
  }
  TF_TRY(CheckIsConfirmed(request.confirmed, plan.description));
  if (request.last_copy) plan.stakes = {Stake{Stake::Kind::kNothing}};
  return plan;
}

Status HistoryDrop::AddWhatLacksRoom(Plan& plan) const {
  TF_ASSIGN(const MarkerFiles files,
            MarkerFiles::Read(context_.disk, context_.options.engine.directory));
  if (!files.found() || !files.found()->commit_point()) return {};
  const OverallMarker& marker = *files.found();
  plan.ends_wait_for_room = true;
  plan.stakes.push_back(StakeOf(marker.floor, marker.committed));
  plan.description = fmt::format("those of {} that the resync has no room to keep",
                                 RangeText({marker.floor, marker.version()}));
  return {};
}

Status HistoryDrop::AddRanges(Plan& plan) const {
  TF_ASSIGN(const MarkerFiles files,
            MarkerFiles::Read(context_.disk, context_.options.engine.directory));
  if (!files.found()) return {};
  const OverallMarker& marker = *files.found();
  const Version below = plan.request.attached || !marker.commit_point()
                            ? Version{UINT64_MAX}
                            : marker.held().back().first;
  for (const auto* const ranges : {&marker.older, &marker.set_aside}) {
    for (const OlderRange& range : *ranges) {
      if (ranges == &marker.older && range.last >= below) continue;
      plan.ranges_below = below;
      plan.stakes.push_back({.kind = Stake::Kind::kVersions,
                             .versions = {range.first, range.last},
                             .header = {.version = range.last},
                             .header_hash = range.last_header});
      if (!plan.description.empty()) plan.description += " and ";
      plan.description += RangeText(plan.stakes.back().versions);
    }
  }
  return {};
}

// No peer can vouch for records that have no header.
Status HistoryDrop::AddUnproved(Plan& plan) const {
  TF_ASSIGN(const auto span, FindUnproved(context_.disk, context_.options.engine.directory));
  if (!span) return {};
  plan.has_unproved = true;
  plan.stakes.push_back({Stake::Kind::kUnknown});
  if (!plan.description.empty()) plan.description += " and ";
  plan.description += "the unproved records of " + RangeText({span->first, span->last});
  return {};
}

Status HistoryDrop::AddArchives(Plan& plan) const {
  const DropRequest& request = plan.request;
  Disk& disk = context_.disk;
  const std::string& directory = context_.options.engine.directory;
  TF_ASSIGN(const std::vector<FoundArchive> archives,
            (request.attached ? FindArchives : FindUnattachedArchives)(disk, directory));
  if (archives.empty()) return {};
  if (request.attached) {
    const auto empty_volume = request.last_copy ? EmptyVolume::kIsNew : EmptyVolume::kMayBeAway;
    TF_TRY(CheckArchivesArePresent(disk, directory, empty_volume));
  }
  const Genesis& genesis = context_.options.genesis;
  TF_TRY(CheckArchivesAreOwn(archives, {genesis.LedgerHash(), genesis.ValidatorsHash()}));

  plan.archive = archives.front();
  std::vector<std::string> contents;
  for (const FoundArchive& archive : archives) {
    plan.stakes.push_back(StakeIn(archive));
    contents.push_back(ContentsOf(archive));
  }
  const Result<std::uint64_t> bytes = ArchiveBytes(disk, plan.archive->directory);
  plan.description =
      fmt::format("{} in {}{}", fmt::join(contents, " and "), plan.archive->directory,
                  bytes.ok() ? fmt::format(" ({})", FormatSize(*bytes)) : "");
  return {};
}

}  // namespace tallyfold::replica
