#include "agreement_model/epochs.h"

#include "base/check.h"

namespace tallyfold::agreement_model {

using enum Clause;

Options WithBoundsOfChanges(Options options) {
  const Changes& changes = options.changes;
  const int epochs = static_cast<int>(changes.lists.size());
  for (const char epoch : changes.epochs) TF_CHECK(epoch >= '0' && epoch < '0' + epochs);
  if (epochs == 0) return options;
  TF_CHECK(changes.epochs.starts_with('0') && std::ranges::is_sorted(changes.epochs));
  options.validators = 0;
  for (const std::string& list : changes.lists) {
    TF_CHECK(!list.empty());
    options.validators = std::max(options.validators, std::ranges::max(list) - 'a' + 1);
  }
  options.terms = static_cast<int>(changes.epochs.size());
  options.versions = std::max(options.versions, changes.first + epochs - 1);
  options.pins = true;
  return options;
}

std::uint8_t LoggedVersions(const State& state, const Log& log) {
  int versions = 0;
  for (int i = 0; i < state.certified; ++i) {
    const int term = log[i];
    if (term != 0 && Agree(state.stubs[term - 1].chain, state.chain, i + 1)) versions |= 1 << i;
  }
  return static_cast<std::uint8_t>(versions);
}

int Epochs::After(const State& state, int version) const {
  int epoch = 0;
  while (ChangeVersion(epoch) <= version && Ends(epoch, state.chain)) ++epoch;
  return epoch;
}

std::uint8_t Epochs::Lacking(int who) const {
  int lacking = 0;
  for (std::size_t epoch = 0; epoch < changes_.lists.size(); ++epoch) {
    if (std::ranges::count(changes_.lists[epoch], 'a' + who) == 0) lacking |= 1 << epoch;
  }
  return static_cast<std::uint8_t>(lacking);
}

bool Epochs::CanCheck(const State& state, const Validator& one, int version) const {
  return Lists(one.epoch, one) &&
         (one.epoch == state.handovers || version <= ChangeVersion(one.epoch));
}

int Epochs::LastVersion(int epoch, Chain chain) const {
  const bool stops = Ends(epoch, chain) ? Has(kNothingAbove) : !changes_.onward;
  return stops ? ChangeVersion(epoch) : kMostVersions;
}

bool Epochs::MayOrder(const State& state, int term, int version) const {
  const int epoch = OfTerm(term);
  const Chain chain = state.stubs[term - 1].chain;
  if (version > LastVersion(epoch, chain)) return false;
  if (version != ChangeVersion(epoch) || !Ends(epoch, chain) || !Has(kReadyList)) return true;
  // A validator may lose its disk just after the stub has heard it.
  const auto seems_ready = [&](const Validator& one) {
    return Lists(epoch + 1, one) && (!one.blank || one.lost);
  };
  return std::count_if(state.validators.begin(), state.validators.begin() + options_.validators,
                       seems_ready) > 2 * Spare(epoch + 1);
}

bool Epochs::PutBack(State& state, Validator& one, const Step& disk) const {
  const int term = disk.number / 2;
  const int shown = std::max(After(state, disk.version - 1), term == 0 ? 0 : OfTerm(term));
  if (shown > one.epoch) return false;
  if (disk.loses_pin) {
    if (++state.pin_losses > changes_.pin_losses) return false;
    one.pin = 0;
  }
  if (disk.loses_pin || !Has(kClosingInPin)) one.closed = false;
  if (disk.loses_pin || !Has(kHandoverInPin)) one.epoch = static_cast<std::uint8_t>(shown);
  const auto is_of_epoch = [&](int any) { return any == 0 || OfTerm(any) == one.epoch; };
  const bool terms_matter = changes_.lingering || one.epoch == state.handovers;
  return (term == 0 || (terms_matter && Counts(one, one.epoch))) && is_of_epoch(term) &&
         std::ranges::all_of(disk.log, is_of_epoch);
}

void Epochs::ForgetThePast(State& state) const {
  const int present = After(state, state.acknowledged);
  const bool may_lose_pin =
      state.pin_losses < changes_.pin_losses && options_.losses != state.losses;
  if (present == 0 || may_lose_pin || changes_.lingering || options_.without) return;
  for (int who = 0; who < options_.validators; ++who) {
    Validator& one = state.validators[who];
    const bool is_removed = (one.absent | Prefix(~0, present)) == Prefix(~0, count());
    if (one.epoch + (one.closed && is_removed ? 1 : 0) < present) continue;
    one.absent |= Prefix(~0, present);
    if (is_removed) one = {.healed = false, .absent = one.absent, .epoch = state.handovers};
  }
}

}  // namespace tallyfold::agreement_model
