#pragma once

// Looks for deadlock in a model with changes. From a given state everyone restarts, every message
// is lost, and any validators stay down that leave a quorum of each list that is still needed.
// The rest then take the model's own steps in a fair order, fetching only what one of them holds.
// A quorum of one epoch must heal, with every acknowledged version.
//
// One wait is excused, as it is with no change: A9's, when one validator is down and another is
// blank that the last change did not add.

#include <absl/container/flat_hash_set.h>

#include <string>

#include "agreement_model/model.h"

namespace tallyfold::agreement_model {

class Progress {
 public:
  explicit Progress(const Model& model) : model_(model) {}

  // The state's own violation, or else any deadlock.
  Violation Judge(const State& state);

 private:
  const Model& model_;
  absl::flat_hash_set<std::string> sound_;  // Disks from which every recovery has succeeded.
};

}  // namespace tallyfold::agreement_model
