#include "sync/backup/origin.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "sync/backup/probes.h"

namespace tallyfold::backup {
namespace {

constexpr Duration kAskAgainAfter = std::chrono::milliseconds(250);

Status UnknownHistory(const Folder& folder) {
  return Error(
      Code::kMismatch,
      "nothing was backed up, since {} may hold a history that was given up, or the "
      "source may: permits lie between them, and the versions that would show it are pruned. Use "
      "another directory",
      folder.path);
}

}  // namespace

bool IsWorthAnotherPlan(const Status& error) {
  return error.code() == Code::kPruned || error.code() == Code::kCorrupt;
}

Origin::Origin(const BackupContext& context, Sources sources, const std::string& directory)
    : context_(context),
      directory_(directory),
      session_(context, std::move(sources), context.sync) {}

Status Origin::ChooseNewest(Version least) {
  if (!context_.read_current) {
    TF_ASSIGN(newest_, NewestOffer(least));
    return {};
  }
  TF_ASSIGN(newest_, ReadCurrent());
  return NewestOffer(version()).status();
}

Result<SnapshotHead> Origin::Lease(Version leased) {
  session_->pool().Reconsider();
  return LeaseSnapshot(*session_, leased, newest_.header);
}

// A map does not know how far the loss of a state reaches, so only a probe rules out a start there.
std::vector<VersionSpan> Origin::SpansOf(const Offer& offer, Version wanted, Start start) const {
  std::vector<VersionSpan> spans = offer.spans();
  for (const VersionSpan& span : unreadable_) spans = Without(spans, span);
  std::vector<VersionSpan> startless = startless_;
  for (const Hole& hole : offer.holes) {
    if (hole.kind == Hole::Kind::kStateless && hole.may_close) startless.push_back(hole.versions);
  }
  for (const VersionSpan& passed : Joined(std::move(startless))) {
    for (VersionSpan& span : spans) {
      if ((start == Start::kNeeded || span.first > wanted) &&
          passed.Has(std::max(span.first, wanted))) {
        span.first = Next(passed.last);
      }
    }
  }
  std::erase_if(spans, [](const VersionSpan& span) { return span.first > span.last; });
  return spans;
}

Result<VersionSpan> Origin::BestSpan(Version wanted, std::optional<Version> needed, Start start) {
  const auto rank = [&](const VersionSpan& span) {
    return std::tuple(std::max(span.first, wanted), ~Number(std::min(span.last, version())),
                      span.first);
  };
  const auto best_of = [&](const std::vector<Offer>& offers) {
    std::optional<VersionSpan> best;
    for (const Offer& offer : offers) {
      if (!CanServe(offer)) continue;
      for (const VersionSpan& span : SpansOf(offer, wanted, start)) {
        const bool reaches = span.last >= std::min(needed.value_or(wanted), version());
        if (reaches && (!best || rank(span) < rank(*best))) best = span;
      }
    }
    return best;
  };
  const auto enough = [&](const std::vector<Offer>& offers) {
    const std::optional<VersionSpan> span = best_of(offers);
    return span && span->first <= wanted && span->last >= version();
  };
  const auto is_behind = [&](const Offer& offer) {
    return offer.floor <= needed && (offer.newest.header.version < needed || !CanServe(offer));
  };
  const Time deadline = context_.runtime->Now() + context_.sync.pool.patience;
  while (true) {
    const SourcePool::Survey survey =
        session_->pool().AskForOffers([](const Offer&) { return Status(); }, enough);
    if (survey.offers.empty()) return survey.error;
    for (const Offer& offer : survey.offers) causes_.NoteDamage(offer.holes);
    std::optional<VersionSpan> span = best_of(survey.offers);
    if (!span && causes_.Of(version()) == Code::kCorrupt) span = {Next(version()), version()};
    const bool waited = context_.runtime->Now() >= deadline;
    if (span) {
      const Version least = needed.value_or(wanted);
      if (span->first <= least) return *span;
      const bool may_close = causes_.NoteLacking({least, Previous(span->first)}, survey.offers);
      const bool away = survey.silent > 0 || std::ranges::any_of(survey.offers, is_behind);
      if (!needed || (!away && !may_close)) return *span;
      if (has_waited_ || waited) {
        has_waited_ = true;
        if (away) causes_.NoteHolderAway();
        return *span;
      }
    } else if (waited) {
      return Error(Code::kUnavailable, "no source offers version {} any more", Number(version()));
    }
    context_.runtime->Sleep(kAskAgainAfter);
  }
}

Result<VersionSpan> Origin::SpanFor(const std::optional<Base>& base, std::optional<Version> since,
                                    bool outrun) {
  const auto best = [&] {
    // A snapshot of the version after the base leaves no gap.
    return base ? BestSpan(base->version, Next(base->version),
                           base->restores ? Start::kNotAtWanted : Start::kNeeded)
                : BestSpan(since.value_or(version()), std::nullopt, Start::kNeeded);
  };
  TF_ASSIGN(const VersionSpan span, best());
  const bool newest_only =
      std::exchange(skips_holder_, false) || (outrun && base && span.first > Next(base->version));
  if (!newest_only && (!context_.read_current || span.first <= version())) return span;
  if (context_.read_current) TF_TRY(ChooseLater());
  if (newest_only) return VersionSpan{version(), version()};
  return best();
}

Status Origin::AsTheRestSeeIt(const Status& error) {
  if (error.ok() || !session_->pool().gave_up_on_pruned()) return error;
  if (!IsWorthAnotherPlan(error)) {
    has_waited_ = true;
    causes_.NoteHolderAway();
  }
  return {Code::kPruned, error.message()};
}

bool Origin::PassOverDamage(const Contents& contents, Version last) {
  session_->pool().Reconsider();
  last = std::min(last, version());
  const bool starts = contents.snapshot == contents.after;
  const std::optional<VersionSpan> found =
      starts ? FindStartless(*session_, newest_.header, {contents.after, last}, failed_chunks_)
             : FindUnreadable(*session_, newest_.header, {contents.after, last}, !context_.execute);
  if (!found) return false;
  (starts ? startless_ : unreadable_).push_back(*found);
  causes_.NoteDamage(std::array{Hole{*found}});
  return true;
}

Status Origin::Continues(const Header& header) {
  TF_ASSIGN(const VersionSpan span, BestSpan(header.version, header.version));
  if (span.first > header.version) {
    return Error(Code::kPruned, "the source has pruned version {}", Number(header.version));
  }
  TF_ASSIGN(const SnapshotHead head, Lease(header.version));
  return head.header == header ? Status() : OtherHistory(header.version);
}

bool Origin::MayHaveParted(const Folder& folder) const {
  return context_.era_of && folder.version > Version{0} &&
         context_.era_of(folder.manifest->newest) != context_.era_of(newest_);
}

Status Origin::CheckKept(const Folder& folder) {
  const Header& header = folder.manifest->newest.header;
  if (header.version > version()) return SourceBehind(folder);
  if (header.version == version()) {
    return header == newest_.header ? Status() : OtherHistory(header.version);
  }
  const Version next = Next(header.version);
  TF_ASSIGN(const VersionSpan span, BestSpan(next, next));
  if (span.first > next) return UnknownHistory(folder);
  TF_ASSIGN(const SnapshotHead head, Lease(next));
  return head.header.parent == HeaderHash(header) ? Status() : OtherHistory(header.version);
}

Status Origin::SourceBehind(const Folder& folder) const {
  return Error(Code::kNotYetCommitted, "the source is at version {}, behind {}", Number(version()),
               folder.path);
}

Status Origin::OtherHistory(Version at) const {
  return Error(Code::kMismatch, "{} has another history than the source, at version {}", directory_,
               Number(at));
}

Result<Committed> Origin::NewestOffer(Version least) {
  return FindNewest(*session_,
                    {.check_certificate = context_.check_certificate, .minimum_version = least});
}

Result<Committed> Origin::ReadCurrent() const {
  TF_ASSIGN(Committed current, context_.read_current());
  TF_TRY(context_.check_certificate(current));
  return current;
}

Status Origin::ChooseLater() {
  TF_ASSIGN(Committed current, ReadCurrent());
  if (current.header.version <= version()) return {};
  newest_ = std::move(current);
  return Lease(version()).status();
}

bool Origin::CanServe(const Offer& offer) const {
  if (offer.newest.header.version <= version()) return offer.newest.header == newest_.header;
  return !(a_plan_failed_ && context_.gave_up && context_.gave_up(newest_, offer.newest));
}

}  // namespace tallyfold::backup
