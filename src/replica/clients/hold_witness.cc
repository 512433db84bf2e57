#include "replica/clients/hold_witness.h"

#include <utility>

namespace tallyfold::replica {
namespace {

Result<std::vector<Funding>> Answer(const wire::JudgeHolds& question, const Engine& engine,
                                    const OpeningOrphans& own) {
  OpeningOrphans told;
  for (const auto& [key, opened_as] : question.holds) {
    if (opened_as) told.holds[key] = *opened_as;
  }
  const OpeningOrphans& orphans = own.is_whole || told.holds.empty() ? own : told;
  const std::optional<Committed> committed = engine.committed();
  if (!committed) return Error(Code::kNotReady, "it has no version");
  TF_ASSIGN(const auto snapshot, engine.ReadAt(committed->header.version));
  std::vector<Funding> fundings;
  for (const wire::JudgeHolds::Hold& hold : question.holds) {
    TF_ASSIGN(fundings.emplace_back(), FundingOf(engine, *snapshot, orphans, hold.key));
  }
  return fundings;
}

}  // namespace

void HoldWitness::OnQuestion(NodeId stub, const wire::JudgeHolds& question, const Engine& engine) {
  if (!context_.genesis.IsStub(stub)) return;
  if (!std::exchange(started_, true)) reader_.Start("holds");
  std::size_t bytes = 0;
  for (const wire::JudgeHolds::Hold& hold : question.holds) bytes += sizeof(hold) + hold.key.size();
  reader_.Offer(bytes, [this, stub, question, &engine, epoch = context_.epoch()] {
    Result<std::vector<Funding>> fundings = Answer(question, engine, context_.options.orphans);
    if (!fundings.ok()) return;
    context_.loop.Post(
        [this, stub, epoch, answer = wire::HoldsJudged{question.nonce, *std::move(fundings)}] {
          if (epoch == context_.epoch()) context_.messenger.Send(stub, answer);
        });
  });
}

}  // namespace tallyfold::replica
