#include "node/monitor/monitor.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include "node/monitor/timeline.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using testing::HasSubstr;

v1::NodeStatus StatusIn(const std::string& state) {
  v1::NodeStatus status;
  status.set_role("validator");
  status.set_state(state);
  (*status.mutable_counters())["rollbacks"] = 3;
  return status;
}

int FreePort() {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  EXPECT_EQ(bind(listener, reinterpret_cast<sockaddr*>(&address), size), 0);
  getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size);
  close(listener);
  return ntohs(address.sin_port);
}

MonitorOptions At(int port) { return {.listen = "127.0.0.1:" + std::to_string(port)}; }

TEST(Monitor, IsAlwaysLiveAndReadyOnlyWhileServing) {
  const Timeline timeline;
  for (const std::string state : {"starting", "syncing", "serving", "disk_full", "halted"}) {
    const int port = FreePort();
    const auto monitor = *StartMonitor(At(port), [&] { return StatusIn(state); }, timeline);
    httplib::Client client("127.0.0.1", port);
    EXPECT_EQ(client.Get("/livez")->status, 200);
    EXPECT_EQ(client.Get("/readyz")->status, state == "serving" ? 200 : 503);
    const std::string metrics = client.Get("/metrics")->body;
    EXPECT_THAT(metrics, HasSubstr("tallyfold_state{state=\"" + state + "\"} 1\n"));
    EXPECT_THAT(metrics, HasSubstr("tallyfold_rollbacks_total 3\n"));
  }
}

TEST(Monitor, ShowsWhenVersionsEndedEachStage) {
  Timeline timeline;
  timeline.Note(BlockStage::kReceived, Version{7}, Time(std::chrono::seconds(1)));
  timeline.Note(BlockStage::kMarker, Version{7}, Time(std::chrono::seconds(3)));
  const int port = FreePort();
  const auto monitor = *StartMonitor(At(port), [] { return StatusIn("serving"); }, timeline);
  httplib::Client client("127.0.0.1", port);
  EXPECT_THAT(client.Get("/timeline")->body, HasSubstr("\n7,"));
  EXPECT_THAT(client.Get("/timeline?after=7")->body, testing::Not(HasSubstr("\n7,")));
  EXPECT_EQ(client.Get("/timeline?after=-1")->status, 400);
  EXPECT_THAT(client.Get("/metrics")->body,
              HasSubstr("tallyfold_stage_reached_seconds_sum{stage=\"marked\"} 2\n"));
}

TEST(Monitor, RefusesAPortThatIsInUse) {
  const auto describe = [] { return StatusIn("serving"); };
  const Timeline timeline;
  const MonitorOptions same = At(FreePort());
  const auto first = *StartMonitor(same, describe, timeline);
  EXPECT_TRUE(HasCode(StartMonitor(same, describe, timeline), Code::kUnavailable));
}

TEST(Monitor, NeedsTlsBeyondLoopback) {
  for (const char* listen :
       {"0.0.0.0:80", "[::]:80", "127.example:80", "127.0.0.1", "localhost:70000"}) {
    EXPECT_TRUE(HasCode(CheckMonitorOptions({.listen = listen}), Code::kInvalid)) << listen;
  }
  EXPECT_OK(CheckMonitorOptions({.listen = "[::1]:80"}));
  EXPECT_OK(CheckMonitorOptions({.listen = "0.0.0.0:80", .certificate = "a.pem", .key = "b.pem"}));
}

}  // namespace
}  // namespace tallyfold
