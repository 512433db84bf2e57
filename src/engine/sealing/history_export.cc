#include "engine/sealing/history_export.h"

#include <algorithm>

#include "base/check.h"
#include "engine/accumulator_nodes.h"
#include "engine/sealing/seal_marks.h"

namespace tallyfold {
namespace {

using sealed::ExcerptRequest;
using sealed::Kind;
using sealed::MarksPiece;

// On a slow disk a full reply would come too late.
constexpr Duration kReplyTime = std::chrono::milliseconds(200);
// Logs are read in runs of this size, and a larger version by the transaction.
constexpr std::uint64_t kRunVersions = 64;
constexpr std::size_t kRunBytes = 1 << 20;
constexpr std::size_t kMostBytesPerReplyByte = 8;

// Encodes logged versions, until it has the limit or the time is up.
class LogEncoder {
 public:
  LogEncoder(const View& view, AccumulatorNodes& nodes, const ExcerptRequest& request)
      : view_(view),
        stores_(*view.stores),
        nodes_(nodes),
        request_(request),
        compressor_(stores_.sealed().WorkshopOn(stores_.site().disk).compressor),
        deadline_(stores_.site().runtime.Now() + kReplyTime) {}

  Result<sealed::PieceRun> Run() {
    Version next = request_.first;
    TF_TRY(Begin());
    while (next <= request_.last && !IsFull()) {
      const Version last = std::min(request_.last, Version{Number(next) + kRunVersions - 1});
      const std::size_t most_bytes =
          kRunBytes + kMostBytesPerReplyByte * std::min(request_.limit_bytes, kRunBytes);
      TF_ASSIGN(const auto run, stores_.ledger().RecordsOfRun(next, last, kRunBytes, most_bytes));
      // A large version begins a reply, since only there has it been given its memory.
      if (run.empty() && next == request_.first) TF_TRY(AddLarge());
      if (run.empty()) break;
      TF_ASSIGN(const std::vector<sealed::ShardRoots> roots, RootsFrom(next, run.size()));
      for (std::size_t i = 0; i < run.size() && !IsFull(); ++i, next = Next(next)) {
        const auto& [transactions, outcomes, events, write_sets] = run[i].records;
        const auto add = [&](std::size_t index) {
          return Add({transactions[index], outcomes[index], events[index], write_sets[index]});
        };
        TF_TRY(AddVersion(run[i].header, roots[i], transactions.size(), add));
      }
    }
    EndPiece();
    return std::move(out_);
  }

 private:
  Result<std::vector<sealed::ShardRoots>> RootsFrom(Version first, std::size_t count) {
    std::vector<sealed::ShardRoots> roots(count);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const std::unique_ptr<ShardHistory> history = stores_.state().HistoryOf(shard);
      if (history == nullptr) return Error(Code::kPruned, "this state layout has no shard roots");
      TF_ASSIGN(const std::vector<Subtree> own,
                stores_.Watch(history->ReadChanges(first, count, [](Version, const Write&) {})));
      for (std::size_t i = 0; i < count; ++i) roots[i][shard] = own[i];
    }
    return roots;
  }

  Status Begin() {
    TF_ASSIGN(const AccumulatorLead* const lead, nodes_.Open(request_.first));
    if (!lead->parent) return NoRecordsOf(request_.first);
    at_ = {.header = *lead->parent, .frontier = lead->start};
    index_ = request_.index;
    const Version parent = at_.header.version;
    if (parent >= view_.marker->log_floor()) {
      // A reader that starts at the next version can do without them.
      const Result<std::vector<sealed::ShardRoots>> roots = RootsFrom(parent, 1);
      if (roots.ok()) at_.shard_roots = roots->front();
      if (roots.status().code() != Code::kCorrupt) return roots.status();
    }
    return {};
  }

  Status AddLarge() {
    const Version version = request_.first;
    TF_ASSIGN(const VersionSummary summary, SummaryAt(view_, version));
    TF_ASSIGN(const std::vector<sealed::ShardRoots> roots, RootsFrom(version, 1));
    const auto add = [&](std::size_t index) -> Status {
      TF_ASSIGN(const StoredTransaction one, stores_.ledger().RecordsOf(version, index));
      return Add({one.transaction, one.outcome, one.events, one.write_set});
    };
    return AddVersion(summary.header, roots.front(), summary.transaction_count, add);
  }

  Status AddVersion(const Header& header, const sealed::ShardRoots& roots, std::size_t count,
                    const std::function<Status(std::size_t)>& add) {
    if (index_ > count) return Error(Code::kInvalid, "there is no transaction {}", index_);
    while (index_ < count) {
      TF_TRY(add(index_));
      out_.end_leaf = at_.header.accumulator_size + 1 + ++index_;
      out_.ends_version = false;
      if (index_ == count) break;
      EndPieceIfFull();
      if (IsFull()) return {};
    }
    TF_TRY(BeginPiece());
    sealed::VersionEnd end{header.block, roots};
    if (header.validators != at_.header.validators) end.validators = header.validators;
    encoder_->EndVersion(end);
    at_.header = header;
    at_.shard_roots = roots;
    index_ = 0;
    out_.end_leaf = header.accumulator_size;
    out_.ends_version = true;
    EndPieceIfFull();
    return {};
  }

  Status Add(const TransactionRecords& transaction) {
    TF_TRY(BeginPiece());
    encoder_->Add(transaction);
    return {};
  }

  // A reader hashes its way on from the start of the first version, so later peaks are left blank.
  Status BeginPiece() {
    if (encoder_) return {};
    const std::uint64_t size = at_.header.accumulator_size + (index_ == 0 ? 0 : 1 + index_);
    if (size != at_.frontier.size()) {
      TF_ASSIGN(at_.frontier, Frontier::FromPeaks(size, std::vector<Hash>(std::popcount(size))));
    }
    encoder_.emplace(at_);
    return {};
  }

  void EndPiece() {
    if (encoder_) out_.pieces.Add(encoder_->Finish(compressor_));
    encoder_.reset();
    is_full_ = out_.pieces.bytes().size() >= request_.limit_bytes ||
               out_.pieces.size() == sealed::Excerpt::kMostPieces ||
               stores_.site().runtime.Now() >= deadline_;
  }

  void EndPieceIfFull() {
    if (encoder_->plain_bytes() >= sealed::kRecordsPieceBytes) EndPiece();
  }

  bool IsFull() const { return is_full_; }

  const View& view_;
  StoreSet& stores_;
  AccumulatorNodes& nodes_;
  const ExcerptRequest& request_;
  sealed::Compressor& compressor_;
  const Time deadline_;
  sealed::Boundary at_;  // Its frontier is that of the last piece's start.
  std::size_t index_ = 0;
  std::optional<sealed::RecordsPieceEncoder> encoder_;
  sealed::PieceRun out_;
  bool is_full_ = false;
};

// Nothing if there is no file. It tells the sealer of any damage.
template <typename Opened, typename Read>
std::optional<std::invoke_result_t<Read, const Opened&>> FromFile(SealedFiles& files,
                                                                  const sealed::ListedFile* file,
                                                                  const Read& read) {
  if (file == nullptr) return std::nullopt;
  const auto opened = files.Open<Opened>(*file);
  auto result = opened.ok() ? read(**opened) : opened.status();
  if (IsSealedDamage(result.status())) files.Suspect(file->identity);
  return result;
}

// No pass is held while it waits. A turn to serve is, which the memory's holder may be waiting for.
Result<std::unique_ptr<Pin>> BorrowForOneTransaction(const Site& site, Gate& gate,
                                                     Version version) {
  if (!site.options.lend) return std::unique_ptr<Pin>();
  std::uint64_t bytes = 0;
  {
    TF_ASSIGN(const Gate::Pass pass, gate.EnterAt(version));
    bytes = SealedLedger(*pass).LargeTransactionBytes(version);
    if (pass->IsLogged(version)) {
      const auto reading = pass->stores->ledger().BytesToRead(version);
      if (reading.ok()) bytes = reading->one_transaction;
    }
  }
  const Time deadline = site.runtime.Now() + kReplyTime;
  Result<std::unique_ptr<Pin>> loan =
      site.options.lend({.bytes = 2 * bytes,
                         .given_up = [&] { return site.runtime.Now() > deadline; },
                         .to_send = true});
  if (loan.ok()) return loan;
  return Error(Code::kOverloaded, "the memory to read version {} is in use", Number(version));
}

MarksPiece NoMarks(Version first, Version last) {
  return {.first = first, .ends = std::vector<std::uint32_t>(Number(last) - Number(first) + 1)};
}

}  // namespace

Result<sealed::Excerpt> ExportExcerpt(const Site& site, Gate& gate, const ExcerptRequest& request) {
  if (request.first == Version{0} || request.first > request.last ||
      request.last > request.anchor) {
    return Error(Code::kInvalid, "no records lie from version {} to {} under anchor {}",
                 Number(request.first), Number(request.last), Number(request.anchor));
  }
  TF_TRY(gate.EnterAt(request.anchor).status());
  TF_ASSIGN(const auto loan, BorrowForOneTransaction(site, gate, request.first));
  TF_ASSIGN(const Gate::Pass pass, gate.EnterAt(request.first));
  const std::lock_guard turn(pass->stores->sealed().read_turns());
  TF_ASSIGN(const VersionSummary anchor, SummaryAt(*pass, request.anchor));
  AccumulatorNodes nodes(*pass, anchor.header);

  // Where two parts are joined, only the older has the shard roots that the version starts from.
  const Part part = pass->PartAt(std::max(Previous(request.first), pass->FloorAt(request.first)));
  const std::shared_ptr<const sealed::Catalog> catalog = pass->stores->sealed().catalog().Pin();
  auto run = FromFile<sealed::Records>(
      pass->stores->sealed(), catalog->Part(part.id).Find(Kind::kRecords, 0, request.first),
      [&](const sealed::Records& records) { return records.CopyExcerpt(request); });
  if (!run || (!run->ok() && pass->IsLogged(request.first))) {
    run = LogEncoder(*pass, nodes, request).Run();
  }
  TF_ASSIGN(sealed::PieceRun pieces, *std::move(run));
  if (pieces.passes_last) {
    TF_ASSIGN(const VersionSummary last, SummaryAt(*pass, request.last));
    pieces.end_leaf = last.header.accumulator_size;
    pieces.ends_version = true;
  }

  sealed::Excerpt excerpt{.pieces = std::move(pieces.pieces)};
  const std::uint64_t size = anchor.header.accumulator_size;
  if (pieces.end_leaf == size) return excerpt;
  TF_TRY(nodes.StartAt(pieces.end_leaf));
  const auto prove = pieces.ends_version ? ProveInclusion : ProveConsistency;
  TF_ASSIGN(excerpt.proof,
            prove(pieces.end_leaf, size, std::bind_front(&AccumulatorNodes::Node, &nodes)));
  return excerpt;
}

Result<std::string> ExportMarks(const Site& site, Gate& gate, const sealed::MarksRequest& request) {
  const auto [shard, first, last, limit_bytes] = request;
  if (shard >= kShardCount || first == Version{0} || first > last ||
      Number(last) - Number(first) >= sealed::MarksRequest::kMostVersions) {
    return Error(Code::kInvalid, "there are no marks of shard {} from version {} to {}", shard,
                 Number(first), Number(last));
  }
  std::optional<sealed::Workshop> workshop;
  Version newest = last;
  {
    TF_TRY(gate.EnterAt(first).status());
    TF_ASSIGN(const Gate::Pass pass, gate.EnterAt(Previous(first)));
    const std::shared_ptr<const sealed::Catalog> catalog = pass->stores->sealed().catalog().Pin();
    const sealed::Catalog& part = catalog->Part(pass->PartAt(Previous(first)).id);
    const auto stored = FromFile<sealed::Marks>(
        pass->stores->sealed(), part.Find(Kind::kMarks, shard, first),
        [&](const sealed::Marks& marks) { return marks.PieceAt(request.first); });
    if (stored && stored->ok()) return (*stored)->Within(first, last, limit_bytes).Encode();
    const Version logged_after = pass->marker->LogFloorOf(kStoreCount - kShardCount + shard);
    newest = std::min(last, first > logged_after ? pass->marker->version() : logged_after);
    for (const sealed::ListedFile& file : part.Series(Kind::kMarks, shard)) {
      const Version begins = file.description.first;
      if (begins > first) newest = std::min(newest, Previous(begins));
    }
    if (first <= logged_after || pass->stores->state().HistoryOf(shard) == nullptr) {
      return NoMarks(first, newest).Encode();
    }
    workshop.emplace(pass->stores->sealed().WorkshopOn(site.disk));
  }
  workshop->marks_piece_bytes = std::min(workshop->marks_piece_bytes, limit_bytes);
  BackgroundPace pace(site, gate, [] { return Duration(); });
  MarksSealer logs(gate, *workshop, pace);
  TF_ASSIGN(const std::optional<Version> start, logs.FindStart(shard, Previous(first), newest));
  if (start != Previous(first)) return NoMarks(first, start.value_or(newest)).Encode();
  TF_ASSIGN(const MarksPiece piece, logs.PieceAt(shard, first, newest));
  return piece.Encode();
}

}  // namespace tallyfold
