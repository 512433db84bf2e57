#pragma once

// A member's HTTP port, which is read-only:
//
//   /             the status page
//   /status.json  what the page shows
//   /metrics      Prometheus metrics
//   /timeline     when the latest versions ended each stage, or with ?after=V those after that one
//   /livez        200 for as long as the process answers, even while it is syncing or halted
//   /readyz       200 only while a node is serving, and otherwise 503 with the reason

#include <functional>
#include <memory>
#include <string>

#include "tallyfold/status.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

class Timeline;

struct MonitorOptions {
  std::string listen;  // "host:port".
  // Paths of PEM files. With them it speaks HTTPS, which it must beyond loopback.
  std::string certificate;
  std::string key;
};

Status CheckMonitorOptions(const MonitorOptions& options);

// Destroying it closes the port and every connection.
class Monitor {
 public:
  virtual ~Monitor() = default;
};

// `describe` is called from a thread of the monitor's own. The timeline must outlive it.
Result<std::unique_ptr<Monitor>> StartMonitor(const MonitorOptions& options,
                                              std::function<v1::NodeStatus()> describe,
                                              const Timeline& timeline);

}  // namespace tallyfold
