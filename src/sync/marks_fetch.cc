#include "sync/marks_fetch.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

using sealed::MarksPiece;

constexpr std::uint64_t kFileBytes = 64 << 20;

Result<MarksPiece> CheckMarks(std::string_view bytes, const sealed::MarksRequest& request,
                              const sealed::RootSource& roots) {
  const Status wrong = Error(Code::kCorrupt, "the marks of shard {} from version {} on are false",
                             request.shard, Number(request.first));
  if (bytes.size() > 2 * sealed::kMarksPieceBytes) return wrong;
  TF_ASSIGN(MarksPiece piece, MarksPiece::Decode(request.first, bytes));
  if (piece.last() > request.last) return wrong;
  if (piece.marks.empty()) return piece;
  std::vector<Hash> trusted;
  TF_TRY(roots(Previous(piece.first), piece.last(), [&](Version, const sealed::ShardRoots& all) {
    trusted.push_back(all[request.shard].hash);
  }));
  if (piece.Roots() != trusted) return wrong;
  return piece;
}

// Publishes one file from the first of the versions on, unless no source has that one's marks.
// Gives the last version that it has dealt with.
Result<Version> FetchFile(SyncSession& session, const Engine& engine, Intake& intake,
                          const MissingMarks& missing) {
  const sealed::Workshop& workshop = intake.workshop();
  TF_ASSIGN(const sealed::Catalog part, intake.FilesOf(missing.range));
  const sealed::RootSource roots = sealed::RootsIn(workshop, part);
  const auto fetch = [&](Version first) {
    const Version last = std::min(missing.versions.last,
                                  Version{Number(first) + sealed::MarksRequest::kMostVersions - 1});
    return FetchMarksPiece(session, intake,
                           {missing.shard, first, last, workshop.marks_piece_bytes},
                           sealed::MarksDepth::kShallow, roots);
  };
  TF_ASSIGN(MarksPiece piece, fetch(missing.versions.first));
  Version last = piece.last();
  if (piece.marks.empty()) return last;

  sealed::ListedFile file{.identity = sealed::Identity::Random(workshop.runtime),
                          .description = {.kind = sealed::Kind::kMarks, .shard = missing.shard},
                          .range = missing.range};
  TF_ASSIGN(auto sectors, sealed::SectorWriter::Create(workshop.disk, workshop.AddressOf(file)));
  sealed::MarksWriter writer(std::move(sectors), workshop.marks_piece_bytes);
  for (std::uint64_t bytes = 0; !piece.marks.empty();) {
    TF_TRY(intake.CheckRoom(piece.plain_bytes()));
    bytes += piece.plain_bytes();
    last = piece.last();
    TF_TRY(writer.Add(std::exchange(piece, {})));
    if (last == missing.versions.last || bytes >= kFileBytes) break;
    TF_ASSIGN(piece, fetch(Next(last)));
  }
  TF_ASSIGN(const Header before, engine.HeaderAt(Previous(missing.versions.first)));
  TF_ASSIGN(const Header after, engine.HeaderAt(last));
  file.description = sealed::DescribeMarks(missing.shard, before, after);
  TF_TRY(writer.Finish(file.description));
  TF_ASSIGN(file, sealed::ProveWrittenMarks(workshop, file, roots));
  TF_TRY(intake.PublishMarks(file));
  intake.HasWaited();
  return last;
}

}  // namespace

Result<MarksPiece> FetchMarksPiece(SyncSession& session, Intake& intake,
                                   const sealed::MarksRequest& request, sealed::MarksDepth wanted,
                                   const sealed::RootSource& roots) {
  std::optional<MarksPiece> deepest;
  const auto fetch = [&](Source& source, Duration timeout) -> Result<std::size_t> {
    TF_ASSIGN(const std::string bytes, source.ReadMarks(request, timeout));
    intake.HasWaited();
    TF_ASSIGN(MarksPiece piece, CheckMarks(bytes, request, roots));
    // A source whose lack ends sooner may have those that follow.
    if (!deepest || piece.depth > deepest->depth ||
        (deepest->marks.empty() && piece.last() < deepest->last()))
      deepest = std::move(piece);
    return bytes.size();
  };
  TF_TRY(intake.Yield());
  TF_TRY(session.pool().Ask(fetch));
  if (deepest->depth < wanted) {
    session.pool().AskInPassing([&](Source& source, Duration timeout) -> Result<std::size_t> {
      TF_ASSIGN(const std::size_t bytes, fetch(source, timeout));
      if (deepest->depth < wanted) return Error(Code::kNotFound, "its marks are shallow");
      return bytes;
    });
  }
  return *std::move(deepest);
}

Status FetchMissingMarks(SyncSession& session, Engine& engine) {
  if (!engine.statistics().sealed.lacks_marks) return {};
  SourcePool& pool = session.pool();
  TF_ASSIGN(const std::unique_ptr<Intake> intake,
            engine.OpenIntake([&pool] { return pool.cancelled(); }));
  TF_ASSIGN(const std::vector<MissingMarks> all, intake->FindMissingMarks());
  const auto survey = pool.AskForOffers([](const Offer&) { return Status(); },
                                        [](const std::vector<Offer>&) { return false; });
  std::vector<VersionSpan> offered;
  for (const Offer& offer : survey.offers)
    std::ranges::copy(offer.spans(), std::back_inserter(offered));
  std::ranges::sort(offered, {}, &VersionSpan::first);

  Status failure;
  for (const auto& [range, shard, versions] : all) {
    Version done = Previous(versions.first);
    for (const VersionSpan& span : offered) {
      const Version last = std::min(span.last, versions.last);
      for (done = std::max(done, span.first); done < last;) {
        pool.Reconsider();
        const Result<Version> fetched =
            FetchFile(session, engine, *intake, {range, shard, {Next(done), last}});
        intake->EndDrafts();
        done = fetched.ok() ? *fetched : last;
        if (fetched.ok()) continue;
        failure = fetched.status();
        if (failure.code() != Code::kPruned && !IsSealedDamage(failure)) return failure;
      }
    }
  }
  return failure;
}

}  // namespace tallyfold
