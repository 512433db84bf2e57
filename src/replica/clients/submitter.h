#pragma once

// Carries clients' transactions to the stub, and acknowledges them (A6).
//
//   unsent -> offered -> placed in a block -> committed here -> held by a quorum -> acknowledged
//
// Within a term, offers are numbered, so the stub orders each once and in order however often it
// is sent. A new term starts from nothing, and what was offered to the old one may or may not
// commit. Whole blocks are simply offered again, and so are numbered transactions unless the new
// term has already ordered their block. Any other submission waits for the block that it was placed
// in, or fails if nobody said which that was. If that block is lost, it is offered again only if no
// later one has been, which keeps their order.
//
// A committed block that holds the right transactions may still be another sender's. So each is
// traced to its request (origins.h) before it is acknowledged, by asking validators if need be.
//
// Nothing passes a whole block. One that cannot be offered yet, because history must be searched
// for it or its `after` version is unknown here, is refused once it has held up others for long.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "replica/clients/offer_window.h"
#include "replica/clients/search_marks.h"
#include "replica/commit/committer.h"
#include "replica/commit/lag_meter.h"
#include "replica/commit/relay.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Runs on the replica's loop. A thread of its own, started when first needed, reads the stores.
class Submitter {
 public:
  Submitter(Context& context, const Committer& committer, const Relay& relay);
  void Stop() { clerk_.Stop(); }

  struct Request {
    Submission submission;
    bool safe_to_repeat = false;
    Time deadline;
    Replica::SubmitCallback done;
    bool keeps_time = false;  // As in an offer.
  };
  void Submit(Request request);

  void OnPlacements(NodeId from, const wire::Placements& message);
  void OnBulletin(const wire::Bulletin& bulletin);
  void OnTrace(NodeId from, const wire::Trace& trace);
  void OnTraced(NodeId from, const wire::Traced& traced);
  // `engine` is null unless the node is serving, and nothing is acknowledged without it.
  // `term` is the node's own.
  void Drive(Time now, const Engine* engine, Term term);
  void FailAll(const Status& error);
  // What waits goes to the new epoch's stub, which also acknowledges the change (M6).
  void Enter();
  // These are for a history that was given up with no fence.
  void ForgetStub() {
    stream_id_ = context_.runtime.Random();  // It may meet the same term again.
    BeginStream(Term{0}, NodeId{});
  }
  void ForgetAcknowledged();

  Version acknowledged() const { return acknowledged_; }
  std::size_t pending() const { return live_.size(); }
  // Of the oldest offer that the stub has yet to place.
  std::optional<std::size_t> unplaced_bytes() const {
    return offered_.empty() ? std::nullopt : std::optional(offered_.front().entry->bytes);
  }

 private:
  struct Entry {
    std::uint64_t serial = 0;
    Request request;
    std::size_t bytes = 0;
    bool anonymous = false;  // Its sender gave no request id.
    enum class Stage : std::uint8_t { kUnsent, kOffered, kPlaced, kDecided } stage = Stage::kUnsent;
    std::uint32_t offers = 0;     // Those that a stub may have ordered.
    std::uint32_t inquiries = 0;  // Candidates that are with the clerk, or being traced.
    bool searched = false;        // For a whole block: its history was searched a moment ago.
    bool has_read = false;        // For a whole block: the clerk has searched history for it.
    Version given_after{};  // For a whole block: its `after` version, before any search raised it.
    std::optional<Time> held_since;  // For a whole block that must wait, or was sent back.
    Time queued_at;
    Time offer_at = Time::min();
    BlockPointer block = nullptr;  // If set, it holds the transactions in the request's stead.
    std::atomic<bool> answered = false;  // The clerk reads it, and stops working for the entry.

    const ByteList& transactions() const {
      return block ? block->transactions : request.submission.transactions;
    }
    bool is_whole() const { return request.submission.whole_block_after.has_value(); }
    bool open() const { return stage != Stage::kDecided; }
  };
  using EntryPointer = std::shared_ptr<Entry>;
  struct Offered {
    EntryPointer entry;
    Time offered_at;
    bool placed = false;
  };
  struct Placed {
    EntryPointer entry;
    wire::Placements::Placement placement;
    Term term{};
    std::uint32_t offer = 0;  // Which of the entry's offers it was.
  };
  // Committed transactions that may be the entry's.
  struct Candidate {
    EntryPointer entry;
    std::optional<Term> placed_in;  // The term that gave this very call the place.
    // Gets the version if it holds another sender's transactions, and nothing if it holds none.
    std::function<void(std::optional<Version>)> otherwise;
    std::uint32_t offer = 0;
    // Where they begin in the acknowledged version. A duplicate's receipt names another place.
    std::uint32_t first_index = 0;
    Acknowledgement acknowledgement;
    // What validators have told it, by version and index. The node's own table may have no room.
    std::map<std::pair<Version, std::uint32_t>, RequestId> told;
    Time ask_at = Time::min();
    Time traced_since;

    Receipt place() const { return {acknowledgement.version, first_index}; }
  };
  using Found = Result<std::optional<Acknowledgement>>;
  // One step of the clerk's work, which gives nothing if it must be called again.
  using Search = std::function<std::optional<Found>()>;

  bool IsLarge(std::size_t bytes) const;
  bool IsBacklogged(Time now) const;
  void AskForMissedOrigins(const wire::Bulletin& bulletin);
  void BeginStream(Term term, NodeId stub);
  bool KeepsPlace(const Placed& placed) const;
  void OfferUnsent(Time now, const Engine& engine);
  void ShedStale(Time now);
  bool AnswerRepeatedChange(const EntryPointer& entry);
  bool RefuseIfHeldTooLong(const EntryPointer& entry, Time now);
  bool MustWait(const EntryPointer& entry, const Engine& engine);
  bool SearchHistoryFirst(const EntryPointer& entry, const Engine& engine);
  void ForgetSearches();
  void MarkSearch(const Entry& entry);
  void ShareBlocks();
  void SendOffer(std::uint64_t number);
  wire::Stream stream() const { return {term_, stream_id_, first_unplaced_}; }
  void Requeue(const EntryPointer& entry);

  void Resolve(const Placed& placed, const Engine& engine);
  void AskClerk(Candidate candidate, Search search);
  void PostStep(Candidate candidate, Search search);
  void Consider(Candidate candidate, Acknowledgement acknowledgement);
  void Trace(Candidate candidate, Time now);
  bool MayGoOnAsking(const Candidate& candidate, Version version, Time now);
  Credit CreditOf(const Candidate& candidate, const Receipt& receipt, bool is_original) const;
  void AskValidators(Version version);
  void Decide(const EntryPointer& entry, Acknowledgement acknowledgement);
  void Finish(const EntryPointer& entry, Result<Acknowledgement> result);
  void Expire(Time now);

  Context& context_;
  const Committer& committer_;
  const Relay& relay_;
  std::uint64_t stream_id_;

  std::map<std::uint64_t, EntryPointer> live_;  // All that await an answer, by serial.
  std::map<std::uint64_t, EntryPointer> unsent_;
  std::multimap<Version, Placed> placed_;
  std::vector<Candidate> untraced_;
  std::multimap<Version, std::pair<EntryPointer, Acknowledgement>> decided_;
  std::uint64_t serials_ = 0;
  std::uint64_t newest_offered_ = 0;  // A serial, in any term.
  std::size_t live_bytes_ = 0;        // Of all but a large one.
  std::size_t large_bytes_ = 0;
  Version acknowledged_{};
  Fence fence_;  // The last that it has heeded.
  SearchMarks marks_;
  std::uint64_t jumps_ = 0;  // The committer's, when searches last began afresh.
  LagMeter lag_;
  OfferWindow window_{context_.timing};
  Time expire_at_ = Time::min();
  std::map<Version, Time> first_asked_;  // Of validators, whose requests it holds.
  std::pair<Term, Version> origins_checked_;
  Time check_origins_at_ = Time::min();  // From the certified version again.

  // The stream to the current term's stub.
  Term term_{};
  NodeId stub_{};
  bool epoch_ends_ = false;      // That stub takes no more.
  std::deque<Offered> offered_;  // From first_unplaced_ on.
  std::uint64_t first_unplaced_ = 0;
  std::size_t offered_bytes_ = 0;
  Time recall_at_ = Time::min();
  std::uint64_t recalled_below_ = 0;  // The offers that went before the last recall.

  FoundOriginals found_originals_;  // Only the clerk uses it.
  bool clerk_started_ = false;
  EventLoop clerk_;
};

}  // namespace tallyfold::replica
