#pragma once

// While each log is still one large segment, pruning frees bytes and no inodes, and needs some
// itself. So a node that keeps every version holds empty files in DIR/spare-inodes, and gives them
// up once retention is set.

#include "tallyfold/engine.h"

namespace tallyfold {

// Makes or removes them. Nothing depends on either being complete or durable.
Status SettleSpareInodes(const EngineOptions& options, Disk& disk);

}  // namespace tallyfold
