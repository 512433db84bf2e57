#pragma once

// Who counts where, when validators change by rules M1 to M8 of
// journal/decisions/changing-members.md. A model with no changes has one epoch, which lists
// everyone.
//
// - Each epoch but the last has one version at which a stub may order its change, which is block 1
//   there. Block 0 is an ordinary block or an invalid change, which the rules treat alike.
// - Terms are numbered in the order of M4, and a validator enters an epoch below all of its terms.
// - A newcomer holds nothing until it enters, and a removed validator never has to stop.
// - Nobody has to enter, so any validator, stub or reader may sleep through every change.
// - Anyone may get a handover at any time, so it makes no difference whether it was asked for.

#include <algorithm>
#include <cstdint>

#include "agreement_model/model.h"

namespace tallyfold::agreement_model {

Options WithBoundsOfChanges(Options options);

// A bit for each certified version whose block is in the log.
std::uint8_t LoggedVersions(const State& state, const Log& log);

class Epochs {
 public:
  explicit Epochs(const Options& options) : options_(options), changes_(options.changes) {}

  int count() const { return std::max(1, static_cast<int>(changes_.lists.size())); }
  int Quorum(int epoch) const { return 2 * Size(epoch) / 3 + 1; }
  int Spare(int epoch) const { return Size(epoch) - Quorum(epoch); }
  int OfTerm(int term) const {
    return changes_.epochs.empty() ? 0 : changes_.epochs[term - 1] - '0';
  }

  // The last epoch's is beyond every version.
  int ChangeVersion(int epoch) const {
    return epoch + 1 < count() ? changes_.first + epoch : kMostVersions + 1;
  }
  // The version of the change that began the epoch.
  int Floor(int epoch) const { return epoch == 0 ? 0 : ChangeVersion(epoch - 1); }
  bool Ends(int epoch, Chain chain) const { return (chain >> (ChangeVersion(epoch) - 1) & 1) != 0; }
  // The epoch of the version after this certified one.
  int After(const State& state, int version) const;

  // A bit for each epoch whose list lacks this validator.
  std::uint8_t Lacking(int who) const;
  static bool Lists(int epoch, const Validator& one) { return (one.absent >> epoch & 1) == 0; }
  static bool WasListed(const Validator& one) { return Prefix(~one.absent, one.epoch + 1) != 0; }
  static bool HasForgotten(const Validator& one, int epoch) {
    return one.had_left > epoch && one.epoch + (one.closed ? 1 : 0) <= epoch;
  }

  // M3, M4: whether its grants, votes, reports and answers count in the epoch.
  bool Counts(const Validator& one, int epoch) const {
    return Lists(epoch, one) && (one.epoch == epoch || !Has(Clause::kOwnEpoch)) &&
           (!one.closed || !Has(Clause::kSilentOnceClosed));
  }
  // Whether it is a validator that knows the keys of this version's certificate.
  bool CanCheck(const State& state, const Validator& one, int version) const;

  // M2.
  int LastVersion(int epoch, Chain chain) const;
  bool MayOrder(const State& state, int term, int version) const;

  // Leaves a validator in the epoch that its pin or its new disk shows. Returns false if it can
  // never have had that disk. An earlier epoch's disk is the same as one with no term or votes.
  bool PutBack(State& state, Validator& one, const Step& disk) const;

  // Once a change is acknowledged and no more pins can be lost, those that have closed or left
  // its epoch never count there again. What they were in it would only multiply the states.
  void ForgetThePast(State& state) const;

 private:
  bool Has(Clause clause) const { return options_.without != clause; }
  int Size(int epoch) const {
    return changes_.lists.empty() ? options_.validators
                                  : static_cast<int>(changes_.lists[epoch].size());
  }

  const Options& options_;
  const Changes& changes_;
};

}  // namespace tallyfold::agreement_model
