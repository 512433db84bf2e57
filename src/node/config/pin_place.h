#pragma once

// A pin belongs beside the path that the configuration gives for the key. If that is a link, its
// target may be in a folder that each deployment replaces. Releases up to 0.4.0 kept the pin there,
// with the saved cards and any halt record.

#include "node/config/node_config.h"

namespace tallyfold {

// For a configuration that sets no `keys.pin`. Files beside a link's target stay in use until
// MovePin has brought them over.
void PlacePin(const Path& key_as_written, NodeConfig& config);
// For the member's own process, before it uses them. After a crash the next call finishes the job.
Status MovePin(NodeConfig& config);

}  // namespace tallyfold
