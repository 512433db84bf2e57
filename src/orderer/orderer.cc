#include "orderer/orderer.h"

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "orderer/campaign.h"
#include "orderer/complaints.h"
#include "orderer/objections.h"
#include "orderer/retriever.h"
#include "orderer/sequencer.h"
#include "orderer/vigil.h"
#include "orderer/yielder.h"
#include "protocol/event_loop.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// How many takeover times a validator's word that it does not list this stub stands for.
constexpr int kUnlistedMemory = 3;
// After how many it says that nothing can commit. Nodes wait as long.
constexpr int kLongestBlock = 10;
// For how many heartbeats a stub that is stopping waits for a standby's claim, and for its pulse.
constexpr int kLongestResignation = 10;
constexpr int kSuccessorSilence = 2;

Status CheckOptions(const OrdererOptions& options) {
  const Genesis& genesis = options.genesis;
  TF_TRY(CheckGenesis(genesis));
  if (!genesis.IsStub(options.self)) {
    return Error(Code::kInvalid, "member {} is not an ordering stub", Number(options.self));
  }
  if (!options.key || options.key->public_key() != genesis.KeyOf(options.self)) {
    return Error(Code::kInvalid, "{} needs the signing key that the genesis names for it",
                 genesis.Describe(options.self));
  }
  if (options.block_transactions == 0 || options.block_transactions > kMaxBlockTransactions) {
    return Error(Code::kInvalid, "a block must be full at 1 to {} transactions",
                 kMaxBlockTransactions);
  }
  if (options.fan_out < 2 || options.threads == 0 || options.queue_bytes == 0) {
    return Error(Code::kInvalid, "a stub needs a fan-out of 2 or more, a thread and a queue");
  }
  return CheckTiming(options.timing);
}

// Holds either a campaign or a term, and passes each message to the one that it has.
class ThreadedOrderer final : public Orderer {
 public:
  ThreadedOrderer(OrdererOptions options, Runtime& runtime, Transport& transport)
      : context_(std::move(options), runtime, transport), pulse_(runtime), loop_(runtime) {
    campaign_.emplace(context_, runtime.Now());
    if (context_.rank() > 0) campaign_->StandBy(runtime.Now());
    loop_.Start("orderer", [this] { return Drive(); });
    pulse_.Start("pulse", [this, pulse = wire::Pulse{runtime.Random()}] { return Beat(pulse); });
  }

  void Resign() override {
    Await<bool>(context_.runtime, [this](std::function<void(bool)> done) {
      loop_.Post([this, done = std::move(done)] {
        const Time now = context_.runtime.Now();
        if (!resignation_) resignation_ = {now + kLongestResignation * context_.timing.heartbeat};
        resignation_->waiters.push_back(done);
      });
    });
  }

  void OnMessage(NodeId link, std::shared_ptr<const std::string> bytes) override {
    const std::shared_ptr<const EpochView> view = View();
    const NodeId from = view->MemberAt(link);
    Result<wire::Message> message =
        context_.messenger.Receive(view->genesis(), context_.runtime, from, *bytes);
    if (!message.ok()) return;
    // One malformed transaction in a block would stop every replica.
    if (const auto* offer = std::get_if<wire::Offer>(&*message);
        offer != nullptr &&
        (!view->genesis().MaySubmit(from) || !CheckBlock(offer->transactions).ok() ||
         !CheckSubmitted(offer->transactions, offer->whole_block_after.has_value()).ok())) {
      return;
    }
    const std::size_t size = wire::PlainSize(*bytes);
    const Epoch epoch = wire::EpochOf(*bytes);
    if (epoch != view->epoch()) {
      loop_.Offer(size, [this, link, epoch, bytes, message = *std::move(message)] {
        context_.handovers.OnStranger(link, epoch, message, bytes);
      });
      return;
    }
    loop_.Offer(size, [this, from, epoch, message = *std::move(message)]() mutable {
      if (epoch == context_.view->epoch()) Dispatch(from, message);
    });
  }

  MemberChain members() const override { return View()->chain(); }

  void LearnMembers(MemberChain chain) override {
    loop_.Post([this, chain = std::move(chain)] { context_.handovers.Learn(chain); });
  }

  Result<std::string> OnCall(NodeId /*from*/, std::string_view /*request*/) override {
    return Error(Code::kInvalid, "an ordering stub stores nothing");
  }

  OrdererStatus status() const override {
    const std::lock_guard lock(mutex_);
    OrdererStatus status = published_;
    status.bytes_sent = context_.messenger.bytes_sent;
    status.bytes_received = context_.messenger.bytes_received;
    return status;
  }

 private:
  struct Resignation {
    Time ends_at;
    Time appeal_at = Time::min();
    std::optional<NodeId> successor;
    std::vector<std::function<void(bool)>> waiters;
  };

  // Runs on the pulse's thread.
  Time Beat(const wire::Pulse& pulse) {
    const std::shared_ptr<const EpochView> view = View();
    for (const NodeId stub : view->genesis().ListedStubs()) {
      if (stub == view->self()) continue;
      context_.messenger.SendOnLink(view->LinkOf(stub), wire::Encode(pulse, view->epoch()));
    }
    return context_.runtime.Now() + context_.timing.heartbeat / orderer::Vigil::kPulsesPerHeartbeat;
  }

  std::shared_ptr<const EpochView> View() const {
    const std::lock_guard lock(mutex_);
    return published_view_;
  }

  void Dispatch(NodeId from, wire::Message& message) {
    if (const auto* bulletin = std::get_if<wire::Bulletin>(&message)) {
      OnBulletin(*bulletin);
    } else if (const auto* pulse = std::get_if<wire::Pulse>(&message)) {
      if (context_.genesis.IsStub(from))
        vigil_->OnPulse(from, pulse->process, context_.runtime.Now());
    } else if (const auto* echo = std::get_if<wire::Echo>(&message)) {
      yielder_->OnEcho(from, *echo);
    } else if (std::holds_alternative<wire::Unlisted>(message)) {
      if (context_.genesis.IsValidator(from)) unlisted_by_[from] = context_.runtime.Now();
    } else if (const auto* pace = std::get_if<wire::Pace>(&message)) {
      yielder_->OnPace(from, *pace, context_.runtime.Now());
    } else if (const auto* seated = std::get_if<wire::Seated>(&message)) {
      if (!context_.genesis.IsFollower(from)) context_.seats.Learn({&seated->seating, 1});
    } else if (const auto* supply = std::get_if<wire::Supply>(&message)) {
      retriever_->OnSupply(*supply, context_.runtime.Now());
    } else if (const auto* closing = std::get_if<wire::Closing>(&message)) {
      context_.handovers.AddClosing(closing->closing);
    } else if (const auto* objection = std::get_if<wire::Objection>(&message)) {
      OnObjection(from, *objection);
    } else if (sequencer_) {
      PassToSequencer(from, message);
    } else {
      PassToCampaign(from, message);
    }
  }

  void OnBulletin(const wire::Bulletin& bulletin) {
    OrdererStatus& status = context_.status;
    const std::pair id{bulletin.term, bulletin.serial};
    if (bulletin.stub == context_.self() || bulletin.term < status.term || id <= heard_) {
      return;
    }
    if (campaign_ && campaign_->Overrides(bulletin.term)) return;
    heard_ = id;
    watched_ = bulletin.stub;
    complaints_.NoteTerm(bulletin.term, context_.runtime.Now());
    if (bulletin.ready) ready_at_ = context_.runtime.Now();
    if (sequencer_) EndTerm(fmt::format("another stub has term {}", Number(bulletin.term)));
    campaign_->StandBy(context_.runtime.Now());
    unfinished_ = {};
    retriever_->ForgetThrough(bulletin.certified);
    status.term = bulletin.term;
    status.ordered = bulletin.head.version;
    status.certified = bulletin.certified;
    status.acknowledged = bulletin.acknowledged;
  }

  void OnObjection(NodeId from, const wire::Objection& objection) {
    const Time now = context_.runtime.Now();
    if (sequencer_) sequencer_->OnObjection(from, objection);
    const std::optional<wire::Objection> upheld = objections_.Note(from, objection, now);
    if (!upheld) return;
    context_.Log(Severity::kWarning, "too many validators refuse version {} of term {}",
                 Number(upheld->block.version), Number(upheld->term));
    if (sequencer_) {
      EndTerm("its block is refused");
      // The fault may be this stub's, so a standby goes first.
      campaign_.emplace(context_, now + 2 * context_.timing.takeover, upheld->block);
    } else {
      heard_ = {upheld->term, UINT64_MAX};  // That term's bulletins hold it back no longer.
      campaign_->OnRefused(*upheld, now);
    }
    unfinished_ = {};
  }

  void PassToSequencer(NodeId from, wire::Message& message) {
    if (const auto* ballot = std::get_if<wire::Ballot>(&message)) {
      if (context_.seats.Refuse(from, ballot->seat, context_.messenger)) return;
      if (context_.genesis.IsValidator(from))
        context_.clock.Note(from, ballot->clock_ms, context_.runtime.Now());
      sequencer_->OnBallot(from, *ballot);
    } else if (const auto* answer = std::get_if<wire::Answer>(&message)) {
      if (context_.seats.Refuse(from, answer->seat, context_.messenger)) return;
      sequencer_->OnAnswer(from, *answer);
    } else if (const auto* ask = std::get_if<wire::Ask>(&message)) {
      if (!ask->seating || !context_.genesis.IsValidator(from)) return;
      context_.seats.Learn({&*ask->seating, 1});
      if (context_.seats.Refuse(from, ask->seating->seat, context_.messenger)) return;
      context_.messenger.Send(from, wire::Answer{.nonce = ask->nonce, .term = sequencer_->term()});
    } else if (auto* offer = std::get_if<wire::Offer>(&message)) {
      sequencer_->OnOffer(from, std::move(*offer));
    } else if (const auto* recall = std::get_if<wire::Recall>(&message)) {
      sequencer_->OnRecall(from, *recall);
    } else if (const auto* want = std::get_if<wire::Want>(&message)) {
      sequencer_->OnWant(from, *want);
    } else if (const auto* trace = std::get_if<wire::Trace>(&message)) {
      sequencer_->OnTrace(from, *trace);
    } else if (const auto* mustered = std::get_if<wire::Mustered>(&message)) {
      if (context_.seats.Refuse(from, mustered->seat, context_.messenger)) return;
      sequencer_->OnMustered(from, *mustered);
    } else if (const auto* tick = std::get_if<wire::WantTick>(&message)) {
      sequencer_->OnWantTick(*tick);
    } else if (std::holds_alternative<wire::WantWarrant>(message)) {
      sequencer_->OnWantWarrant(from);
    }
  }

  void PassToCampaign(NodeId from, const wire::Message& message) {
    if (const auto* answer = std::get_if<wire::Answer>(&message)) {
      // A validator that serves under another stub watches that one itself.
      if (answer->can_vote &&
          answer->live_stub.value_or(context_.badge.key) != context_.badge.key) {
        ready_at_ = context_.runtime.Now();
      }
      campaign_->OnAnswer(from, *answer);
      yielder_->OnAnswer(from, *answer);
      if (const auto idle = complaints_.OnAnswer(from, *answer, context_.runtime.Now())) {
        context_.Log(Severity::kWarning, "takes over from a stub that orders nothing");
        heard_ = {*idle, UINT64_MAX};
        campaign_->ClaimAbove(*idle, context_.runtime.Now());
      }
    } else if (const auto* complaint = std::get_if<wire::Complaint>(&message)) {
      if (!resignation_) complaints_.OnComplaint(from, *complaint, context_.runtime.Now());
    } else if (const auto* grant = std::get_if<wire::Grant>(&message)) {
      campaign_->OnGrant(from, *grant);
    } else if (const auto* appeal = std::get_if<wire::Appeal>(&message);
               appeal != nullptr && context_.genesis.IsStub(from) &&
               appeal->term >= context_.status.term && !resignation_) {
      // That stub goes on ordering meanwhile.
      if (appeal->is_stopping) heard_ = {appeal->term, UINT64_MAX};
      campaign_->OnAppeal(*appeal, context_.runtime.Now());
    }
  }

  Time Drive() {
    const Time now = context_.runtime.Now();
    Time next = now + context_.timing.retry / 4;
    if (context_.handovers.chain().epoch() > context_.view->epoch() &&
        context_.options.epochs.link) {
      Enter(now);
    }
    if (sequencer_ && sequencer_->ended()) EndTerm(*sequencer_->ended());
    vigil_->Advance(now);
    if (resignation_) {
      DriveResignation(now);
    } else if (campaign_) {
      if (watched_) campaign_->NoteSilence(*watched_, vigil_->SilenceOf(*watched_));
      if (std::optional<orderer::Inheritance> won = campaign_->Drive(now)) {
        BeginTerm(*std::move(won));
      }
    }
    if (sequencer_) {
      next = sequencer_->Drive(now);
    } else {
      yielder_->DriveStandingBy(now);
    }
    Publish(now);
    return next;
  }

  void DriveResignation(Time now) {
    const Timing& timing = context_.timing;
    std::vector<NodeId> standbys = yielder_->Standbys();
    std::erase_if(standbys, [&](NodeId standby) {
      return vigil_->SilenceOf(standby).so_far > kSuccessorSilence * timing.heartbeat;
    });
    if (!sequencer_ || standbys.empty() || now >= resignation_->ends_at) {
      for (const auto& waiter : std::exchange(resignation_->waiters, {})) waiter(true);
      return;
    }
    // Two that were asked would contend.
    std::optional<NodeId>& successor = resignation_->successor;
    if (std::ranges::count(standbys, successor) == 0) {
      successor = standbys.front();
      context_.Log(Severity::kInfo, "asks {} to take over, since it is stopping",
                   context_.genesis.Describe(*successor));
    }
    if (now < resignation_->appeal_at) return;
    resignation_->appeal_at = now + timing.retry;
    context_.messenger.Send(*successor, wire::Appeal{sequencer_->term(), /*is_stopping=*/true});
  }

  // The stub that ordered the change tells everyone of the handover, and goes on at once.
  void Enter(Time now) {
    const bool was_ordering = sequencer_.has_value();
    if (was_ordering) EndTerm("its epoch has ended");
    campaign_.reset();
    const std::shared_ptr<const EpochView> earlier = context_.view;
    context_.Enter();
    const EpochView& view = *context_.view;
    context_.Log(Severity::kInfo, "entered epoch {} at version {}, with {} validators",
                 Number(view.epoch()), Number(view.floor()), context_.genesis.validators.size());
    context_.status.term = view.floor_term();
    heard_ = {};
    watched_.reset();
    vigil_.emplace(context_.timing);
    unfinished_ = {};
    unlisted_by_.clear();
    objections_.Forget();
    yielder_.emplace(context_);
    retriever_.emplace(context_);
    campaign_.emplace(context_, now);
    if (was_ordering) {
      std::set<NodeId> links;
      for (const EpochView* const one : {&view, earlier.get()}) {
        for (std::size_t i = 0; i < one->genesis().validators.size(); ++i) {
          links.insert(one->LinkOf(Genesis::Validator(i)));
        }
      }
      context_.handovers.Announce({links.begin(), links.end()});
    } else {
      campaign_->StandBy(now);
    }
    {
      const std::lock_guard lock(mutex_);
      published_view_ = context_.view;
    }
    for (const auto& [link, bytes] : context_.handovers.TakeKept()) OnMessage(link, bytes);
  }

  void Publish(Time now) {
    if (sequencer_ && sequencer_->ready()) ready_at_ = now;
    std::erase_if(unlisted_by_, [&](const auto& entry) {
      return now > entry.second + kUnlistedMemory * context_.timing.takeover;
    });
    OrdererStatus status = context_.status;
    status.epoch = context_.view->epoch();
    status.blocked_for = now - ready_at_;
    status.unlisted_by = unlisted_by_.size();
    if (status.obstacle.empty() && !unlisted_by_.empty()) {
      status.obstacle = fmt::format(
          "the genesis files of {} of the {} validators, such as {}, do not list this stub's key "
          "for this ledger, and a term needs {} that do",
          unlisted_by_.size(), context_.genesis.validators.size(),
          context_.genesis.Describe(unlisted_by_.begin()->first), context_.genesis.quorum());
    }
    if (status.obstacle.empty() && status.blocked_for > kLongestBlock * context_.timing.takeover) {
      status.obstacle =
          "it sees no stub that a quorum can vote for, and nothing commits without one";
    }
    if (status.obstacle.empty() && !context_.options.orphans.is_known()) {
      status.obstacle =
          "while it orders, it refuses every hold, since it has not read the genesis's opening "
          "file: give it that file, and restart it";
    }
    const std::lock_guard lock(mutex_);
    published_ = std::move(status);
  }

  void BeginTerm(orderer::Inheritance inheritance) {
    context_.Log(Severity::kInfo, "took term {} at version {}, with {} blocks to order again",
                 Number(inheritance.term), Number(inheritance.base.version),
                 inheritance.blocks.size());
    context_.status.ordering = true;
    context_.status.term = inheritance.term;
    ++context_.status.terms_taken;
    campaign_.reset();
    watched_.reset();
    sequencer_.emplace(context_, *yielder_, *retriever_, std::move(inheritance),
                       std::exchange(unfinished_, {}));
  }

  void EndTerm(const std::string& reason) {
    context_.Log(Severity::kInfo, "gave up term {}: {}", Number(sequencer_->term()), reason);
    context_.status.ordering = false;
    context_.status.queued_transactions = context_.status.validators_heard = 0;
    const std::optional<wire::BlockId> avoided = sequencer_->avoided();
    const bool goes_on = sequencer_->closed_for_healer() && !yielder_->gives_way() && !resignation_;
    unfinished_ = sequencer_->ListUnfinished();
    sequencer_.reset();
    // One that gave way must not win the term back before the standby has begun its own.
    const Time now = context_.runtime.Now();
    campaign_.emplace(context_, yielder_->gives_way() ? now + 2 * context_.timing.takeover : now,
                      avoided);
    if (goes_on) campaign_->ClaimAbove(Next(context_.status.term), now);
    yielder_->OnTermEnded(now);
  }

  // Only the loop uses these.
  orderer::StubContext context_;
  std::optional<orderer::Yielder> yielder_{std::in_place, context_};  // These three last an epoch.
  std::optional<orderer::Vigil> vigil_{std::in_place, context_.timing};
  std::optional<orderer::Retriever> retriever_{std::in_place, context_};
  orderer::Objections objections_{context_};
  orderer::Complaints complaints_{context_};
  std::optional<orderer::Campaign> campaign_;
  std::optional<orderer::Sequencer> sequencer_;
  orderer::Unfinished unfinished_;  // Of its last term, unless another stub has had one since.
  std::pair<Term, std::uint64_t> heard_;  // The newest bulletin of another stub.
  std::optional<NodeId> watched_;         // Whose that was, unless this one has ordered since.
  std::optional<Resignation> resignation_;
  Time ready_at_ = context_.runtime.Now();
  std::map<NodeId, Time> unlisted_by_;

  mutable std::mutex mutex_;
  OrdererStatus published_;                                          // Guarded by mutex_.
  std::shared_ptr<const EpochView> published_view_ = context_.view;  // Guarded by mutex_.
  EventLoop pulse_;
  EventLoop loop_;
};

}  // namespace

Result<std::unique_ptr<Orderer>> Orderer::Start(OrdererOptions options, Runtime& runtime,
                                                Transport& transport) {
  TF_TRY(CheckOptions(options));
  return std::make_unique<ThreadedOrderer>(std::move(options), runtime, transport);
}

}  // namespace tallyfold
