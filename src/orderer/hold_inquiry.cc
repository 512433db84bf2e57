#include "orderer/hold_inquiry.h"

#include <algorithm>
#include <variant>

#include "base/text.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold::orderer {
namespace {

// An inquiry holds up every later offer, so it lasts two takeover times, and this for each hold.
constexpr Duration kTimePerHold = std::chrono::microseconds(200);

void AddEndedHolds(const Transaction& transaction, std::set<std::string>& keys) {
  const auto add = [&](const auto& operation) {
    if constexpr (OneOf<decltype(operation), PostHold, VoidHold>) {
      keys.insert(HoldKey(operation));
    } else if constexpr (OneOf<decltype(operation), StepGroup>) {
      for (const Transaction& step : operation.steps) AddEndedHolds(step, keys);
    }
  };
  std::visit(add, transaction.operation);
}

Status OrphanRefusal(std::string_view key) {
  TF_ASSIGN(const HoldName hold, DecodeHoldKey(key));
  return Error(Code::kInvalid,
               "the genesis lists the hold {} from {} to {} without two accounts of one asset, so "
               "it can never be used",
               Quote(hold.id), Quote(hold.from), Quote(hold.to));
}

}  // namespace

std::optional<HoldInquiry> HoldInquiry::For(StubContext& context, const ByteList& transactions) {
  const OpeningOrphans& orphans = context.options.orphans;
  if (orphans.is_whole && orphans.holds.empty()) return std::nullopt;
  std::set<std::string> keys;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (NeedsRules(transactions[i])) AddEndedHolds(*DecodeTransaction(transactions[i]), keys);
  }
  wire::JudgeHolds question{.nonce = context.runtime.Random()};
  for (const std::string& key : keys) {
    if (orphans.is_whole && !orphans.holds.contains(key)) continue;
    question.holds.push_back({key, orphans.is_whole ? Value(orphans.holds.at(key)) : std::nullopt});
  }
  if (question.holds.empty()) return std::nullopt;
  return HoldInquiry(context, std::move(question));
}

HoldInquiry::HoldInquiry(StubContext& context, wire::JudgeHolds question)
    : context_(context),
      question_(std::move(question)),
      began_(context.runtime.Now()),
      ask_at_(began_),
      findings_(question_.holds.size(), {.accused = context.options.orphans.is_whole}) {}

void HoldInquiry::OnAnswer(NodeId from, const wire::HoldsJudged& answer) {
  if (!context_.genesis.IsValidator(from) || answer.fundings.size() != findings_.size() ||
      !answered_.insert(from).second) {
    return;
  }
  for (std::size_t i = 0; i < findings_.size(); ++i) {
    if (answer.fundings[i] == Funding::kFunded) ++findings_[i].funded_by;
    if (answer.fundings[i] == Funding::kOrphan) findings_[i].accused = true;
  }
  if (answered_.size() == context_.genesis.quorum()) had_quorum_at_ = context_.runtime.Now();
}

std::optional<Status> HoldInquiry::Drive(Time now) {
  const std::size_t validators = context_.genesis.validators.size();
  const Duration takeover = context_.timing.takeover;
  const auto is_clear = [&](const Findings& hold) {
    return hold.funded_by > validators - context_.genesis.quorum();
  };
  if (std::ranges::all_of(findings_, is_clear)) return Status();

  // The only one that knows may be the slowest, since it has old versions to read.
  const bool has_waited = had_quorum_at_ && now >= *had_quorum_at_ + takeover;
  const std::size_t awaited = has_waited ? 0 : validators - answered_.size();
  for (std::size_t i = 0; i < findings_.size(); ++i) {
    if (findings_[i].accused && !is_clear({.funded_by = findings_[i].funded_by + awaited}))
      return OrphanRefusal(question_.holds[i].key);
  }
  if (answered_.size() == validators) return Status();
  if (has_waited) {
    if (std::ranges::count(findings_, 0U, &Findings::funded_by) == 0) return Status();
    return Error(Code::kOverloaded,
                 "only a validator that does not answer may know whether its holds are funded: "
                 "start or remove that one, or give any validator the opening file");
  }
  if (!had_quorum_at_ && now >= began_ + 2 * takeover + kTimePerHold * std::ssize(findings_))
    return Error(Code::kOverloaded, "too few validators said in time whether its holds are funded");

  if (now < ask_at_) return std::nullopt;
  ask_at_ = now + std::max(takeover / 4, now - began_);
  const wire::Bytes bytes = wire::Encode(question_, context_.view->epoch());
  for (std::size_t i = 0; i < validators; ++i) {
    const NodeId validator = Genesis::Validator(i);
    if (!answered_.contains(validator)) context_.messenger.Send(validator, bytes);
  }
  return std::nullopt;
}

}  // namespace tallyfold::orderer
