#pragma once

// Reads history for a node that lacks it, in one form whether it is sealed or not. What is sealed
// is copied as it is stored, and the rest is encoded from the logs.

#include "engine/gate.h"
#include "sealed/records/excerpt.h"

namespace tallyfold {

// These are as in Engine. `outer_anchor` is for an anchor that another engine holds.
Result<sealed::Excerpt> ExportExcerpt(const Site& site, Gate& gate,
                                      const sealed::ExcerptRequest& request,
                                      const Snapshot* outer_anchor = nullptr);
Result<std::string> ExportMarks(const Site& site, Gate& gate, const sealed::MarksRequest& request);

}  // namespace tallyfold
