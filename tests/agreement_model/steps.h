#pragma once

#include <vector>

#include "agreement_model/model.h"

namespace tallyfold::agreement_model {

// Every step within the options' bounds.
std::vector<Step> StepsWithin(const Options& options);

}  // namespace tallyfold::agreement_model
