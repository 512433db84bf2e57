// When a term orders a change of the validators (M2).

#include "orderer/sequencer.h"
#include "protocol/era.h"
#include "settlement/ledger_id.h"

namespace tallyfold::orderer {

void Sequencer::OnMustered(NodeId from, const wire::Mustered& answer) {
  if (muster_) muster_->OnMustered(from, answer);
}

bool Sequencer::EndsEpoch(const Block& block) const {
  return ValidChangeIn(context_.view->chain().newest(), block.transactions).has_value();
}

void Sequencer::DriveChange(Time now) {
  const auto refuse = [this](const Status& why) {
    context_.Log(Severity::kWarning, "refused a change: {}", why.message());
    intake_.RefuseChange(why.message());
    muster_.reset();
  };
  if (!muster_) {
    const Result<SignedChange> change = DecodeChange(intake_.change());
    const ValidatorSet& present = context_.view->chain().newest();
    Status valid = change.ok() ? CheckChange(present, *change) : change.status();
    if (valid.ok()) valid = CheckIdSuitsOwners(present, change->record);
    if (!valid.ok()) return refuse(valid);
    muster_.emplace(context_, change->record, acknowledged_, now);
  }
  const std::optional<Status> verdict = muster_->Drive(now);
  if (!verdict) return;
  if (!verdict->ok()) return refuse(*verdict);
  if (!WindowHasRoom(now)) return;
  // Once a quorum's pins hold this era, no earlier one's change can be closed (M2.2).
  const bool is_first_era = context_.view->epoch() == Epoch{0} && EraOf(term_) == 0;
  if (!is_first_era && acknowledged_ <= inherited_head_) {
    if (head_.version == inherited_head_) OrderEmptyBlock(now);
    return;
  }
  muster_.reset();
  Order(intake_.CutChange(head_), now);
  intake_.EndEpoch();
  context_.Log(Severity::kInfo, "ordered a change as version {}", Number(head_.version));
}

}  // namespace tallyfold::orderer
