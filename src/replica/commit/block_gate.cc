#include "replica/commit/block_gate.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallyfold::replica {
namespace {

// In takeover times. A wrong clock makes it refuse every block for a moment.
constexpr int kWarningRest = 60;

}  // namespace

void BlockGate::Admit(Chain& chain, const Excuses& excuses) {
  const std::optional<Refusal> earlier = std::exchange(refusal_, std::nullopt);
  ConfirmReading(chain);
  const BlockLimit limit = context_.options.network_limit.value_or(context_.genesis.block_limit);
  for (Version version = Next(chain.base().version); version <= chain.tip().version;
       version = Next(version)) {
    Chain::Link& link = *chain.At(version);
    if (link.is_admitted) continue;
    if (!link.findings) link.findings = ExamineBlock(link.block->transactions, limit);
    const Status cause = link.findings->Judge(
        context_.is_validator() ? std::optional(ReadClock(link)) : std::nullopt);
    const BlockId id = wire::IdOf(*link.block);
    if (cause.ok() ||
        (link.findings->decodes && (excuses.is_logged(id) || IsBacked(chain, version))) ||
        excuses.is_certified(version)) {
      link.is_admitted = true;
      continue;
    }
    const Time now = context_.runtime.Now();
    // A certificate usually comes first, if the fault is this node's.
    const bool is_same = earlier && earlier->block == id;
    refusal_ = {id, cause, is_same ? earlier->object_at : now + context_.timing.retry};
    if (now < warn_at_) return;
    warn_at_ = now + kWarningRest * context_.timing.takeover;
    return context_.Log(Severity::kWarning, "{}", *DescribeRefusal(version));
  }
}

std::int64_t BlockGate::MonotonicMs() const {
  return context_.runtime.Now().time_since_epoch() / std::chrono::milliseconds(1);
}

// Only its own clock's readings are kept, so a stub cannot lead it ahead by steps.
std::uint64_t BlockGate::ReadClock(const Chain::Link& link) {
  const std::uint64_t wall_ms = context_.options.wall_clock_ms();
  const std::uint64_t tick_ms = link.findings->latest_tick_ms;
  const std::int64_t offset_ms = static_cast<std::int64_t>(wall_ms) - MonotonicMs();
  if (!unconfirmed_ && std::max(wall_ms, tick_ms) - std::min(wall_ms, tick_ms) <= kMostTickLeadMs)
    unconfirmed_ = {wire::IdOf(*link.block), offset_ms};
  return wall_ms + std::max<std::int64_t>(offset_ms_.value_or(offset_ms) - offset_ms, 0);
}

void BlockGate::ConfirmReading(const Chain& chain) {
  if (!unconfirmed_ || unconfirmed_->block.version > chain.base().version) return;
  const auto [block, offset_ms] = *std::exchange(unconfirmed_, std::nullopt);
  const Chain::Link* const link = chain.At(block.version);
  if (link != nullptr && link->block->hash == block.hash)
    offset_ms_ = std::max(offset_ms_.value_or(offset_ms), offset_ms);
}

bool BlockGate::IsBacked(const Chain& chain, Version version) const {
  const Chain::Link* const link = backed_.version >= version ? chain.At(backed_.version) : nullptr;
  return link != nullptr && link->block->hash == backed_.hash;
}

void BlockGate::OnBacking(const Certificate& votes) {
  const BlockId id = wire::IdOf(votes.header);
  if (!refusal_ || id.version < refusal_->block.version || id == backed_) return;
  if (CheckVotes(context_.genesis, votes, BlockingCount(context_.genesis), context_.workers).ok())
    backed_ = id;
}

void BlockGate::Object(Term term, Version followed, Time now) {
  if (!refusal_ || refusal_->block.version > followed || now < refusal_->object_at) return;
  refusal_->object_at = now + context_.timing.retry;
  const wire::Bytes bytes =
      wire::Encode(wire::Objection{term, refusal_->block, followed}, context_.epoch());
  for (const NodeId stub : context_.genesis.ListedStubs()) context_.messenger.Send(stub, bytes);
}

std::optional<std::string> BlockGate::DescribeRefusal(Version version) const {
  if (!refusal_ || refusal_->block.version != version) return std::nullopt;
  return fmt::format("it refuses the stub's block for version {}, unless others vote for it: {}",
                     Number(version), refusal_->cause.message());
}

}  // namespace tallyfold::replica
