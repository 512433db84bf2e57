#pragma once

// Reads history for a node that lacks it, in one form whether it is sealed or not. What is sealed
// is copied as it is stored, and the rest is encoded from the logs.

#include "engine/gate.h"
#include "sealed/records/excerpt.h"

namespace tallyfold {

// These are as in Engine.
Result<sealed::Excerpt> ExportExcerpt(const Site& site, Gate& gate,
                                      const sealed::ExcerptRequest& request);
Result<std::string> ExportMarks(const Site& site, Gate& gate, const sealed::MarksRequest& request);

}  // namespace tallyfold
