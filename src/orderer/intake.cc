#include "orderer/intake.h"

#include <algorithm>
#include <iterator>
#include <limits>

#include "protocol/era.h"
#include "protocol/window.h"
#include "settlement/block.h"
#include "settlement/transaction.h"

namespace tallyfold::orderer {
namespace {

// A replica starts a new stream when it restarts. A few old ones are kept, so that their delayed
// offers are not ordered twice.
constexpr std::ptrdiff_t kStreamsPerReplica = 4;
constexpr std::size_t kUnconfirmedOffers = 65'536;
constexpr std::size_t kUnconfirmedDenials = 256;
constexpr Duration kLongestWithoutTick = std::chrono::seconds(1);

std::size_t SizeOf(const Original& original) {
  return sizeof(original) + ListBytes(original.offer.transactions) +
         original.waiters.size() * sizeof(Original::Waiter);
}

}  // namespace

void Intake::OnOffer(NodeId from, wire::Offer offer) {
  Stream* const stream = StreamOf(from, offer.stream);
  if (stream == nullptr || offer.number != stream->expected) return;
  stream->found_no_room = bytes_ >= context_.options.queue_bytes;
  if (stream->found_no_room || stream->placements.size() >= kUnconfirmedOffers) return;
  ++stream->expected;
  const BlockCost cost = CostOf(offer.transactions);
  // Its replica has checked it too, but perhaps against another genesis file.
  const bool over_limit = !context_.genesis.block_limit.Check(cost).ok();
  const bool era_ended = offer.era && *offer.era < EraOf(term_);
  const Original::Waiter waiter{{from, offer.stream.id}, offer.number};
  if (over_limit || era_ended) {
    return Refuse(waiter, {.over_limit = over_limit, .era_ended = era_ended});
  }

  if (const std::shared_ptr<Original> original = originals_.Find(offer)) {
    ++context_.status.retries_shared;
    if (original->block) return Tell(waiter, *original, /*shared=*/true);
    original->waiters.push_back(waiter);
    bytes_ += sizeof(waiter);
    return;
  }
  if (epoch_ends_) return Refuse(waiter, {.deferred = true});
  if (IsLoneChange(offer.transactions)) {
    changes_.push_back(
        std::make_shared<Original>(Original{std::move(offer), {waiter}, cost.memory_bytes}));
    bytes_ += SizeOf(*changes_.back());
    return;
  }
  if (const Status usable = context_.options.orphans.CheckUnused(offer.transactions); !usable.ok())
    return Refuse(waiter, {.refusal = usable.message()});
  // Whatever its sender says, what can expire never runs by an old time.
  offer.keeps_time = offer.keeps_time || !CheckUnderRules(offer.transactions, 0).ok();
  // The sender may have admitted it before a change switched the rules on.
  if (context_.view->epoch() > Epoch{0} && context_.genesis.rules.number > 0)
    offer.keeps_time = true;
  transactions_ += offer.transactions.size();
  queue_.push_back(
      std::make_shared<Original>(Original{std::move(offer), {waiter}, cost.memory_bytes}));
  bytes_ += SizeOf(*queue_.back());
  originals_.Add(queue_.back());
}

void Intake::OnRecall(NodeId from, const wire::Recall& recall) {
  if (Stream* const stream = StreamOf(from, recall.stream)) {
    // Its offers are thrown away unread, so only a recall tells of them.
    while (!context_.view->genesis().MaySubmit(from) && stream->expected < recall.offered_below &&
           stream->placements.size() < kUnconfirmedDenials) {
      Refuse({{from, recall.stream.id}, stream->expected++}, {.denied = true});
    }
    const bool asks = stream->expected < recall.offered_below && MayInvite(*stream);
    Send({from, recall.stream.id}, *stream, stream->placements.size(),
         asks ? std::optional(stream->expected) : std::nullopt);
  }
}

// If all who were turned away sent again for the room of one block, nearly all would be again.
bool Intake::MayInvite(const Stream& stream) {
  if (bytes_ >= context_.options.queue_bytes) return false;
  return !stream.found_no_room || bytes_ <= context_.options.queue_bytes / 8 ||
         std::exchange(has_made_room_, false);
}

bool Intake::HasFullBlock() const {
  return transactions_ >= context_.options.block_transactions ||
         bytes_ >= context_.pacer.block_bytes() || (!empty() && front().whole_block_after);
}

Intake::NewBlock Intake::Cut(const wire::BlockId& parent) {
  const bool whole = front().whole_block_after.has_value();
  ByteList transactions;
  if (front().keeps_time && !whole) AddTick(transactions);
  if (front().keeps_time && whole && !front_has_tick_ && context_.runtime.Now() >= tick_due_at_) {
    front_has_tick_ = true;
    return CutTick(parent);
  }
  const std::size_t ticks = transactions.size();
  std::uint64_t cost_bytes = 0;
  const auto next_fits = [&] {
    return !whole && !empty() && !front().whole_block_after && (ticks > 0 || !front().keeps_time) &&
           transactions.size() - ticks + front().transactions.size() <=
               context_.options.block_transactions &&
           ListBytes(transactions) + ListBytes(front().transactions) <=
               context_.pacer.block_bytes() &&
           cost_bytes + front_cost_bytes() <= context_.genesis.block_limit.shared_cost_bytes();
  };
  std::vector<std::shared_ptr<Original>> taken;
  Origin origin{term_, Next(parent.version)};
  do {
    Original& original = *taken.emplace_back(Pop());
    original.first_index = static_cast<std::uint32_t>(transactions.size());
    transactions.Append(original.offer.transactions);
    Originals::Shrink(original);
    cost_bytes += original.cost_bytes;
    origin.parts.push_back({original.first_index, original.offer.request});
  } while (next_fits());
  // A search for a whole block passes over a version by who has its first place.
  origin.parts.front().first_index = 0;

  BlockPointer block = MakeBlock(Next(parent.version), parent.hash, std::move(transactions));
  for (const std::shared_ptr<Original>& original : taken) {
    Place(*original, wire::IdOf(*block), /*is_new=*/true);
    remembered_.push_back(original);
  }
  return {std::move(block), std::move(origin), cost_bytes};
}

std::optional<Intake::NewBlock> Intake::CutWantedTick(const wire::BlockId& parent,
                                                      std::uint64_t after_ms) {
  const Time now = context_.runtime.Now();
  if (epoch_ends_ || context_.genesis.rules.number == 0 || now < wanted_tick_due_at_ ||
      ticked_to_ms_ > after_ms || context_.clock.NowMs(now) <= after_ms) {
    return std::nullopt;
  }
  wanted_tick_due_at_ = now + kLongestWithoutTick;
  return CutTick(parent);
}

Intake::NewBlock Intake::CutTick(const wire::BlockId& parent) {
  ByteList transactions;
  AddTick(transactions);
  return {MakeBlock(Next(parent.version), parent.hash, std::move(transactions)),
          {term_, Next(parent.version), std::nullopt, {Origin::Part{}}}};
}

void Intake::PlaceFront(const wire::BlockId& block) { Place(*Pop(), block, /*is_new=*/false); }

void Intake::RefuseChange(std::string reason) {
  bytes_ -= SizeOf(*changes_.front());
  Refuse(changes_.front()->waiters.front(), {.refusal = std::move(reason)});
  changes_.pop_front();
}

Intake::NewBlock Intake::CutChange(const wire::BlockId& parent) {
  const std::shared_ptr<Original> change = std::move(changes_.front());
  changes_.pop_front();
  bytes_ -= SizeOf(*change);
  BlockPointer block = MakeBlock(Next(parent.version), parent.hash, change->offer.transactions);
  Place(*change, wire::IdOf(*block), /*is_new=*/true);
  Origin origin{term_, block->version, std::nullopt, {{0, change->offer.request}}};
  return {std::move(block), std::move(origin), change->cost_bytes};
}

void Intake::EndEpoch() {
  epoch_ends_ = true;
  for (auto* const waiting : {&queue_, &changes_}) {
    for (const std::shared_ptr<Original>& original : std::exchange(*waiting, {})) {
      originals_.Remove(*original);
      for (const Original::Waiter& waiter : original->waiters) Refuse(waiter, {.deferred = true});
    }
  }
  transactions_ = bytes_ = 0;
}

void Intake::Report(Version acknowledged) {
  if (!std::exchange(has_news_, false) && acknowledged == acknowledged_) return;
  acknowledged_ = acknowledged;
  for (auto& [id, stream] : streams_) {
    if (stream.unreported > 0 || stream.told < std::min(stream.awaited, acknowledged)) {
      Send(id, stream, stream.unreported, std::nullopt);
    }
  }
}

void Intake::RememberUntil(Version version, Time until) {
  const auto held = std::ranges::equal_range(
      remembered_, version, {}, [](const auto& original) { return original->block->version; });
  for (const std::shared_ptr<Original>& original : held) lingering_.emplace(until, original);
  remembered_.erase(held.begin(), held.end());
}

void Intake::ForgetThrough(Version version, Time now) {
  while (!lingering_.empty() && lingering_.begin()->first <= now) {
    originals_.Remove(*lingering_.begin()->second);
    lingering_.erase(lingering_.begin());
  }
  while (!remembered_.empty() && remembered_.front()->block->version <= version) {
    originals_.Remove(*remembered_.front());
    remembered_.pop_front();
  }
}

Intake::Stream* Intake::StreamOf(NodeId from, const wire::Stream& named) {
  if (named.term != term_) return nullptr;
  auto found = streams_.find({from, named.id});
  if (found == streams_.end()) {
    if (named.first_unplaced != 0) return nullptr;
    const auto first = streams_.lower_bound({from, 0});
    const auto end = streams_.upper_bound({from, std::numeric_limits<std::uint64_t>::max()});
    if (std::distance(first, end) >= kStreamsPerReplica) {
      streams_.erase(std::ranges::min_element(
          first, end, {}, [](const auto& entry) { return entry.second.opened; }));
    }
    found = streams_.emplace(StreamId{from, named.id}, Stream{++streams_opened_}).first;
  }
  Stream& stream = found->second;
  while (stream.placements.size() > stream.unreported &&
         stream.placements.front().number < named.first_unplaced) {
    stream.placements.pop_front();
  }
  return &stream;
}

void Intake::AddTick(ByteList& transactions) {
  const Time now = context_.runtime.Now();
  const std::uint64_t time_ms = context_.clock.NowMs(now);
  transactions.Add(EncodeTransaction({Tick{time_ms}}));
  ticked_to_ms_ = std::max(ticked_to_ms_, time_ms);
  tick_due_at_ = now + kLongestWithoutTick;
}

void Intake::Refuse(const Original::Waiter& waiter, Placement why) {
  const auto found = streams_.find(waiter.stream);
  if (found == streams_.end()) return;
  why.number = waiter.number;
  found->second.placements.push_back(std::move(why));
  ++found->second.unreported;
  has_news_ = true;
}

std::shared_ptr<Original> Intake::Pop() {
  front_has_tick_ = false;
  has_made_room_ = true;
  std::shared_ptr<Original> original = std::move(queue_.front());
  queue_.pop_front();
  transactions_ -= original->offer.transactions.size();
  bytes_ -= SizeOf(*original);
  return original;
}

void Intake::Place(Original& original, const wire::BlockId& block, bool is_new) {
  original.block = block;
  for (const Original::Waiter& waiter : original.waiters) {
    Tell(waiter, original, /*shared=*/!std::exchange(is_new, false));
  }
}

void Intake::Tell(const Original::Waiter& waiter, const Original& placed, bool shared) {
  const auto found = streams_.find(waiter.stream);
  if (found == streams_.end()) return;
  found->second.placements.push_back({waiter.number, *placed.block, placed.first_index, shared});
  ++found->second.unreported;
  found->second.awaited = std::max(found->second.awaited, placed.block->version);
  has_news_ = true;
}

void Intake::Send(const StreamId& id, Stream& stream, std::size_t placements,
                  std::optional<std::uint64_t> resend_from) {
  const auto end = stream.placements.end();
  context_.messenger.Send(id.first,
                          wire::Placements{term_,
                                           id.second,
                                           acknowledged_,
                                           resend_from,
                                           {end - static_cast<std::ptrdiff_t>(placements), end}});
  stream.unreported = 0;
  stream.told = acknowledged_;
}

}  // namespace tallyfold::orderer
