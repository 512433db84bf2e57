// How the submitter finds what became of a submission, and whose request it was.

#include <algorithm>
#include <utility>

#include "protocol/window.h"
#include "replica/clients/receipts.h"
#include "replica/clients/submitter.h"

namespace tallyfold::replica {
namespace {

// How long validators are asked whose request a version holds, in takeover times.
constexpr int kLongestTrace = 2;
constexpr std::size_t kMostVersionsTraced = 4096;

// To a client, "pruned" says that its transactions ran. Here that is not known, because another
// block may have taken the version.
Result<std::optional<Acknowledgement>> ReadPlace(const Engine& engine,
                                                 const wire::Placements::Placement& placement,
                                                 const ByteList& transactions) {
  auto stored = ReadReceipts(engine, placement.block, placement.first_index, transactions);
  if (stored.status().code() != Code::kPruned) return stored;
  return Error(Code::kUnavailable,
               "this node no longer holds version {}, so it cannot tell whether the transactions "
               "were committed",
               Number(placement.block.version));
}

}  // namespace

// A block that is fetched, or is held from an earlier term, comes without its origin. If every
// voter came by it in that way, only the stub would know, and only until its term ended.
void Submitter::AskForMissedOrigins(const wire::Bulletin& bulletin) {
  if (bulletin.term != committer_.order().term) return;
  if (const Time now = context_.runtime.Now(); now >= check_origins_at_) {
    check_origins_at_ = now + 2 * context_.timing.retry;
    origins_checked_ = {};
  }
  const Version head = bulletin.head.version;
  for (Version version = head;
       version > committer_.order().certified && Number(head) - Number(version) < kWindowVersions &&
       std::pair(bulletin.term, version) > origins_checked_;
       version = Previous(version)) {
    if (!context_.origins.HasOrigin(bulletin.term, version)) {
      context_.messenger.Send(bulletin.stub, wire::Trace{version});
    }
  }
  origins_checked_ = std::max(origins_checked_, {bulletin.term, head});
}

void Submitter::OnTrace(NodeId from, const wire::Trace& trace) {
  context_.messenger.Send(from, wire::Traced{context_.origins.FactsAbout(trace.version)});
}

void Submitter::OnTraced(NodeId from, const wire::Traced& traced) {
  if (context_.genesis.IsFollower(from)) return;
  context_.origins.Learn(traced.facts);
  const Origins answer = context_.origins.Weigh(traced.facts);
  for (Candidate& candidate : untraced_) {
    const auto learn = [&](const Receipt& receipt) {
      const std::optional<RequestId> request = answer.RequestOf(receipt.version, receipt.index);
      if (request &&
          candidate.told.try_emplace({receipt.version, receipt.index}, *request).second) {
        candidate.ask_at = Time::min();
      }
    };
    learn(candidate.place());
    std::ranges::for_each(candidate.acknowledgement.receipts, learn);
  }
}

bool Submitter::AnswerRepeatedChange(const EntryPointer& entry) {
  if (!IsLoneChange(entry->transactions())) return false;
  const Result<SignedChange> change = DecodeChange(entry->transactions()[0]);
  const Epoch epoch = change.ok() ? change->record.epoch : Epoch{0};
  if (epoch == Epoch{0} || epoch > context_.epoch()) return false;
  const Handover& handover = context_.view->chain().HandoverInto(epoch);
  if (handover.record != change->record) return false;
  unsent_.erase(entry->serial);
  entry->stage = Entry::Stage::kPlaced;
  Consider({.entry = entry}, {handover.version(), {{handover.version()}}, {Credit::kUntraced}});
  return true;
}

void Submitter::Resolve(const Placed& placed, const Engine& engine) {
  const auto& [entry, placement, term, offer] = placed;
  if (!entry->open()) return;
  // Another block took the version. What is safe to repeat is offered again by the new term.
  const auto displaced = [this, entry = entry](std::optional<Version> /*taken*/) {
    if (entry->request.safe_to_repeat || !entry->open()) return;
    if (entry->serial == newest_offered_) return Requeue(entry);
    Finish(entry, Error(Code::kUnavailable,
                        "the ordering stub changed, and these unnumbered transactions lost their "
                        "place ahead of later ones"));
  };
  const std::size_t count = entry->transactions().size();
  const bool as_written = entry->is_whole();

  Candidate candidate{entry, placement.shared ? std::nullopt : std::optional(term), displaced,
                      offer, placement.first_index};
  std::optional<Acknowledgement> known;
  if (const Chain::Link* link = committer_.chain().At(placement.block.version);
      link != nullptr && link->header) {
    if (link->block->hash != placement.block.hash) return displaced(std::nullopt);
    const Status is_there =
        CheckPlace(link->block->transactions, placement.first_index, entry->transactions());
    if (!is_there.ok()) return Finish(entry, is_there);
    Result<Acknowledgement> receipts =
        ReceiptsOf(placement.block.version, link->outcomes, placement.first_index, count);
    if (!receipts.ok()) return Finish(entry, receipts.status());
    if (as_written || !HasOutcome(*receipts, Outcome::kDuplicate)) {
      return Consider(std::move(candidate), *std::move(receipts));
    }
    known = *std::move(receipts);
  }
  const auto originals = std::make_shared<std::optional<OriginalsSearch>>();
  AskClerk(std::move(candidate),
           [this, &engine, placed, as_written, originals,
            known = std::move(known)]() mutable -> std::optional<Found> {
             std::optional<OriginalsSearch>& search = *originals;
             if (!search) {
               Found found =
                   known ? Found(std::exchange(known, {}))
                         : ReadPlace(engine, placed.placement, placed.entry->transactions());
               if (!found.ok() || !*found || as_written) return found;
               search.emplace(engine, placed.entry->transactions(), found_originals_,
                              **std::move(found));
             }
             if (search->done()) return Found(search->acknowledgement());
             if (Status status = search->Step(); !status.ok()) return Found(std::move(status));
             // Most searches end with one step, and must not push the long ones out.
             if (!search->done() || placed.entry->answered) search->KeepFindings();
             return std::nullopt;
           });
}

void Submitter::AskClerk(Candidate candidate, Search search) {
  if (!std::exchange(clerk_started_, true)) clerk_.Start("receipts");
  ++candidate.entry->inquiries;
  PostStep(std::move(candidate), std::move(search));
}

// Searches take turns, so a long one delays each of the others by a step at a time.
void Submitter::PostStep(Candidate candidate, Search search) {
  clerk_.Post([this, candidate = std::move(candidate), search = std::move(search)]() mutable {
    if (candidate.entry->answered) return;
    std::optional<Found> found = search();
    if (!found) return PostStep(std::move(candidate), std::move(search));
    context_.loop.Post(
        [this, candidate = std::move(candidate), found = *std::move(found)]() mutable {
          const EntryPointer entry = candidate.entry;
          --entry->inquiries;
          if (found.ok() && !*found) return candidate.otherwise(std::nullopt);
          if (!entry->open()) return;
          if (!found.ok()) return Finish(entry, found.status().During("looking up an outcome"));
          Consider(std::move(candidate), **std::move(found));
        });
  });
}

void Submitter::Consider(Candidate candidate, Acknowledgement acknowledgement) {
  const Time now = context_.runtime.Now();
  candidate.acknowledgement = std::move(acknowledgement);
  candidate.traced_since = now;
  Trace(std::move(candidate), now);
}

// A numbered transaction has one outcome whoever sent it, so its sender is told whose it was. Any
// other submission is acknowledged only with a place that is surely its own.
void Submitter::Trace(Candidate candidate, Time now) {
  const EntryPointer entry = candidate.entry;
  if (!entry->open()) return;
  Acknowledgement& acknowledgement = candidate.acknowledgement;
  const Version version = acknowledgement.version;
  const bool is_numbered = entry->request.safe_to_repeat && !entry->is_whole();
  // These outcomes use no number up, so a later offer may yet run it. That one will answer.
  if (is_numbered && candidate.offer < entry->offers &&
      (HasOutcome(acknowledgement, Outcome::kOutOfOrder) ||
       HasOutcome(acknowledgement, Outcome::kUnsigned))) {
    return;
  }

  const Credit credit = CreditOf(candidate, candidate.place(), false);
  if (!is_numbered) {
    if (credit == Credit::kOtherRequest) return candidate.otherwise(version);
    if (credit == Credit::kThisRequest && entry->anonymous) {
      return Finish(entry, Error(Code::kUnavailable,
                                 "version {} holds these transactions, and without a request id "
                                 "nobody can say whether they are this sender's or another's",
                                 Number(version)));
    }
  }
  const bool lacks_place = !is_numbered && credit == Credit::kUntraced;
  std::optional<Version> unknown;
  std::vector<Credit> credits = acknowledgement.credits;
  for (std::size_t i = 0; i < credits.size(); ++i) {
    if (credits[i] == Credit::kConflict) continue;
    const Receipt& receipt = acknowledgement.receipts[i];
    const bool is_original = credits[i] == Credit::kUntraced;
    credits[i] = is_numbered || is_original ? CreditOf(candidate, receipt, is_original) : credit;
    if (credits[i] == Credit::kUntraced && !entry->anonymous) unknown = receipt.version;
  }
  if (lacks_place) unknown = version;

  if (unknown && MayGoOnAsking(candidate, *unknown, now)) {
    if (now >= candidate.ask_at) {
      AskValidators(*unknown);
      candidate.ask_at = now + 2 * context_.timing.retry;
    }
    ++entry->inquiries;
    return untraced_.push_back(std::move(candidate));
  }
  if (lacks_place) {
    return Finish(entry, Error(Code::kUnavailable,
                               "version {} holds these transactions, and no validator can say "
                               "whether they are this request's or another sender's",
                               Number(version)));
  }
  acknowledgement.credits = std::move(credits);
  Decide(entry, std::move(acknowledgement));
}

// Each call asks for the full time if its deadline allows. One that cannot wait so long counts the
// time since an earlier call first asked, or no retry of it would ever be answered.
bool Submitter::MayGoOnAsking(const Candidate& candidate, Version version, Time now) {
  if (first_asked_.size() >= kMostVersionsTraced) first_asked_.clear();
  const Time first_asked = first_asked_.try_emplace(version, now).first->second;
  const bool is_pressed = candidate.entry->request.deadline - now <= now - candidate.traced_since;
  const Time since =
      is_pressed ? std::min(first_asked, candidate.traced_since) : candidate.traced_since;
  return now < since + kLongestTrace * context_.timing.takeover;
}

// `is_original` says that the receipt stands in for a duplicate's. All anonymous whole blocks count
// as one request here.
Credit Submitter::CreditOf(const Candidate& candidate, const Receipt& receipt,
                           bool is_original) const {
  const Origins& origins = context_.origins;
  if (!is_original && candidate.placed_in &&
      origins.IsCertified(*candidate.placed_in, receipt.version)) {
    return Credit::kThisCall;
  }
  const Entry& entry = *candidate.entry;
  const auto told = candidate.told.find({receipt.version, receipt.index});
  const std::optional<RequestId> request = told != candidate.told.end()
                                               ? told->second
                                               : origins.RequestOf(receipt.version, receipt.index);
  if (!request) return Credit::kUntraced;
  const bool drew_id = entry.anonymous && !entry.is_whole();
  if (*request != entry.request.submission.request) {
    // A retry of anonymous numbered transactions gets a new id, so it looks like another's.
    const bool may_be_retry = drew_id && (is_original || entry.request.safe_to_repeat);
    return may_be_retry ? Credit::kUntraced : Credit::kOtherRequest;
  }
  if (!drew_id) return Credit::kThisRequest;
  // This node drew the id for this call, which may have been offered in several terms.
  const bool repeats_itself = is_original && receipt.version == candidate.acknowledgement.version;
  return repeats_itself ? Credit::kUntraced : Credit::kThisCall;
}

void Submitter::AskValidators(Version version) {
  for (std::size_t i = 0; i < context_.genesis.validators.size(); ++i) {
    const NodeId validator = Genesis::Validator(i);
    if (validator != context_.self()) context_.messenger.Send(validator, wire::Trace{version});
  }
}

}  // namespace tallyfold::replica
