#pragma once

// A member's status in the forms that programs read.

#include <string>

#include "node/monitor/timeline.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

// The Prometheus text format. docs/guide/monitoring.md lists the metrics.
std::string MetricsText(const v1::NodeStatus& status, const Timeline& timeline);

// Protobuf's JSON mapping, with the field names of status.proto and no field left out for being
// zero. In it, 64-bit numbers are strings.
std::string StatusJson(const v1::NodeStatus& status);

}  // namespace tallyfold
