#pragma once

// While each log is still one large segment, pruning frees bytes and no inodes, and needs some
// itself. So a node holds empty files in DIR/spare-inodes. One that prunes gives them up if it
// starts with fewer than as many again to spare.

#include "tallyfold/engine.h"

namespace tallyfold {

bool HasSpareInodes(const EngineOptions& options, Disk& disk);
// Makes or removes them. Nothing depends on either being complete or durable.
Status SettleSpareInodes(const EngineOptions& options, Disk& disk);

}  // namespace tallyfold
