#include "cli/monitor/monitor.h"

#include <arpa/inet.h>
#include <httplib.h>

#include <atomic>
#include <thread>

#include "base/check.h"
#include "base/text.h"
#include "cli/config/network.h"
#include "cli/monitor/metrics.h"

namespace tallyfold {
namespace {

constexpr std::size_t kThreads = 2;
constexpr const char* kPlainText = "text/plain; charset=utf-8";

constexpr std::string_view kPage =
#include "status_page.html.inc"
    ;
constexpr std::string_view kScript =
#include "status_page.js.inc"
    ;

bool IsLoopback(const std::string& host) {
  in_addr number{};
  return host == "localhost" || host == "[::1]" ||
         (inet_pton(AF_INET, host.c_str(), &number) == 1 && ntohl(number.s_addr) >> 24 == 127);
}

class HttpMonitor final : public Monitor {
 public:
  HttpMonitor(std::unique_ptr<httplib::Server> server, std::function<v1::NodeStatus()> describe)
      : server_(std::move(server)), describe_(std::move(describe)) {
    server_->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
    // With so few threads, no connection may hold one for long.
    server_->set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1);
    server_->set_payload_max_length(0);
    // The library's default would share the port silently with another process.
    server_->set_socket_options([](int socket) {
      const int yes = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof(yes));
    });
    server_->set_default_headers(
        {{"Cache-Control", "no-store"},
         {"X-Content-Type-Options", "nosniff"},
         {"Content-Security-Policy",
          "default-src 'self'; style-src 'unsafe-inline'; img-src data:"}});

    Route("/", "text/html; charset=utf-8", [] { return std::string(kPage); });
    Route("/status.js", "text/javascript; charset=utf-8", [] { return std::string(kScript); });
    Route("/status.json", "application/json", [this] { return StatusJson(describe_()); });
    Route("/metrics", "text/plain; version=0.0.4", [this] { return MetricsText(describe_()); });
    Route("/livez", kPlainText, [] { return "live\n"; });
    server_->Get("/readyz", [this](const httplib::Request&, httplib::Response& response) {
      const v1::NodeStatus status = describe_();
      if (status.state() != "serving" && status.role() != "stub") response.status = 503;
      const char* separator = status.reason().empty() ? "" : ": ";
      response.set_content(status.state() + separator + status.reason() + "\n", kPlainText);
    });
  }

  ~HttpMonitor() override {
    if (!thread_.joinable()) return;
    // Stopping does nothing until the server's loop has begun.
    while (!server_->is_running() && !ended_) std::this_thread::yield();
    server_->stop();
  }

  Status Listen(const HostAndPort& address) {
    const bool is_bracketed = address.host.starts_with('[');
    const std::string host =
        is_bracketed ? address.host.substr(1, address.host.size() - 2) : address.host;
    if (!server_->bind_to_port(host, address.port)) {
      return Error(Code::kUnavailable, "the monitor cannot listen on port {} of {}: is it in use?",
                   address.port, Quote(address.host));
    }
    thread_ = std::jthread([this] {
      server_->listen_after_bind();
      ended_ = true;
    });
    return {};
  }

 private:
  void Route(const std::string& path, const char* type, std::function<std::string()> body) {
    server_->Get(
        path, [type, body = std::move(body)](const httplib::Request&, httplib::Response& response) {
          response.set_content(body(), type);
        });
  }

  const std::unique_ptr<httplib::Server> server_;
  const std::function<v1::NodeStatus()> describe_;
  std::atomic<bool> ended_ = false;
  std::jthread thread_;
};

}  // namespace

Status CheckMonitorOptions(const MonitorOptions& options) {
  TF_ASSIGN(const HostAndPort address, ParseAddress(options.listen));
  if (options.certificate.empty() != options.key.empty()) {
    return Error(Code::kInvalid, "the monitor needs both a certificate and a key, or neither");
  }
  if (options.key.empty() && !IsLoopback(address.host)) {
    return Error(Code::kInvalid, "a monitor beyond loopback needs a certificate and a key");
  }
  return {};
}

Result<std::unique_ptr<Monitor>> StartMonitor(const MonitorOptions& options,
                                              std::function<v1::NodeStatus()> describe) {
  TF_TRY(CheckMonitorOptions(options));
  std::unique_ptr<httplib::Server> server =
      options.key.empty()
          ? std::make_unique<httplib::Server>()
          : std::make_unique<httplib::SSLServer>(options.certificate.c_str(), options.key.c_str());
  if (!server->is_valid()) {
    return Error(Code::kInvalid, "{} and {} are not a PEM certificate and its key",
                 Quote(options.certificate), Quote(options.key));
  }
  auto monitor = std::make_unique<HttpMonitor>(std::move(server), std::move(describe));
  TF_TRY(monitor->Listen(*ParseAddress(options.listen)));
  return monitor;
}

}  // namespace tallyfold
