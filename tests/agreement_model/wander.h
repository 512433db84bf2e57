#pragma once

// Random schedules, for bounds at which a complete search would not get past its first steps.

#include <cstdint>

#include "agreement_model/search.h"

namespace tallyfold::agreement_model {

// Single steps drawn at random almost never finish a round. So a walk draws whole errands, such as
// winning a term from some quorum, and breaks them off and resumes them at random. It looks for no
// deadlock. `states` counts the steps taken, and a schedule that it finds has no step to spare.
Finding Wander(const Model& model, std::uint64_t walks);

}  // namespace tallyfold::agreement_model
