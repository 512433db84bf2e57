#include "node/monitor/monitor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "node/config/network.h"
#include "node/monitor/metrics.h"
#include "rpc/net/connection.h"
#include "rpc/net/listener.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostConnections = 256;
constexpr std::size_t kMaxRequestBytes = 16 << 10;
constexpr std::string_view kPlainText = "text/plain; charset=utf-8";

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

struct Page {
  std::string_view status = "200 OK";
  std::string_view type = kPlainText;
  std::string body;
};

// Those that need nothing of the node, and so are answered even when it is stuck.
std::optional<Page> FixedPage(std::string_view method, std::string_view path) {
  if (method != "GET" && method != "HEAD") return Page{.status = "405 Method Not Allowed"};
  if (path == "/") return Page{.type = "text/html; charset=utf-8", .body = std::string(kPage)};
  if (path == "/status.js") {
    return Page{.type = "text/javascript; charset=utf-8", .body = std::string(kScript)};
  }
  if (path == "/livez") return Page{.body = "live\n"};
  if (path == "/status.json" || path == "/metrics" || path == "/readyz" || path == "/timeline")
    return std::nullopt;
  return Page{.status = "404 Not Found"};
}

struct Sources {
  std::function<v1::NodeStatus()> describe;
  const Timeline& timeline;
};

Page TimelinePage(std::string_view query, const Timeline& timeline) {
  constexpr std::string_view kAfter = "after=";
  std::uint64_t after = 0;
  if (!query.empty() && !(query.starts_with(kAfter) &&
                          absl::SimpleAtoi(std::string(query.substr(kAfter.size())), &after))) {
    return {.status = "400 Bad Request", .body = "the only query is after=VERSION\n"};
  }
  return {.type = "text/csv", .body = timeline.Table(Version{after})};
}

Page LivePage(std::string_view path, std::string_view query, const Sources& sources) {
  if (path == "/timeline") return TimelinePage(query, sources.timeline);
  const v1::NodeStatus status = sources.describe();
  if (path == "/status.json") return {.type = "application/json", .body = StatusJson(status)};
  if (path == "/metrics")
    return {.type = "text/plain; version=0.0.4", .body = MetricsText(status, sources.timeline)};
  const bool ready =
      (status.state() == "serving" && status.stall().empty()) || status.role() == "stub";
  const char* separator = status.reason().empty() ? "" : ": ";
  return {.status = ready ? "200 OK" : "503 Service Unavailable",
          .body = status.state() + separator + status.reason() + "\n"};
}

// One request and its response. Nothing but the request's first line is used.
class Exchange final : public Connection {
 public:
  Exchange(IoLoop& loop, Socket socket, IoLoop& describer, const Sources& sources)
      : Connection(loop, std::move(socket)), describer_(describer), sources_(sources) {}

  bool is_busy() const override { return asked_; }

 private:
  void OnBytes(std::string_view bytes) override {
    if (asked_) return;
    request_.append(bytes);
    if (request_.find("\r\n\r\n") != std::string::npos) {
      Answer();
    } else if (request_.size() > kMaxRequestBytes) {
      Close(Error(Code::kInvalid, "the request is too long"));
    }
  }

  void Answer() {
    asked_ = true;
    SetReading(false);
    const std::vector<std::string> words = absl::StrSplit(request_, absl::MaxSplits(' ', 2));
    const std::pair<std::string, std::string> target =
        absl::StrSplit(words.size() < 2 ? words[0] : words[1], absl::MaxSplits('?', 1));
    wants_body_ = words[0] != "HEAD";
    if (const std::optional<Page> page = FixedPage(words[0], target.first)) return Respond(*page);
    describer_.Post([weak = weak_from_this(), &loop = loop(), &sources = sources_, target] {
      if (weak.expired()) return;
      loop.Post([weak, page = LivePage(target.first, target.second, sources)] {
        if (const auto self = weak.lock()) static_cast<Exchange&>(*self).Respond(page);
      });
    });
  }

  void Respond(const Page& page) {
    response_ = fmt::format(
        "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n"
        "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
        "Content-Security-Policy: default-src 'self'; style-src 'unsafe-inline'; img-src data:\r\n"
        "\r\n{}",
        page.status, page.type, page.body.size(), wants_body_ ? page.body : "");
    Flush();
  }

  bool Produce(std::string& output) override {
    if (!response_) return false;
    output = std::exchange(*response_, {});
    if (output.empty()) Close({});
    return !output.empty();
  }

  IoLoop& describer_;
  const Sources& sources_;
  std::string request_;
  bool asked_ = false;
  bool wants_body_ = true;
  std::optional<std::string> response_;  // Empty text once it has been produced.
};

// A connection costs no thread, so idle ones keep nobody out.
class HttpMonitor final : public Monitor {
 public:
  HttpMonitor(const std::optional<TlsIdentity>& identity, Sources sources)
      : sources_(std::move(sources)),
        loop_("monitor", *runtime_),
        describer_("describe", *runtime_),
        exchanges_(WithinFileLimit(kMostConnections, 16)),
        listener_(loop_, [this](Descriptor accepted) {
          Socket socket(std::move(accepted), tls_ ? &*tls_ : nullptr);
          exchanges_.Admit(
              std::make_shared<Exchange>(loop_, std::move(socket), describer_, sources_));
        }) {
    if (identity) {
      tls_.emplace(TlsContext::Side::kAccepting, *identity, std::span<const std::string_view>());
    }
  }

  ~HttpMonitor() override {
    describer_.Stop();
    loop_.Stop();
  }

  Status Listen(std::string_view address) { return listener_.Listen(address); }

 private:
  const Sources sources_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  std::optional<TlsContext> tls_;
  IoLoop loop_;
  IoLoop describer_;  // It has no sockets, so its tasks may wait for the disk.
  Crowd exchanges_;
  Listener listener_;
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
                                              std::function<v1::NodeStatus()> describe,
                                              const Timeline& timeline) {
  TF_TRY(CheckMonitorOptions(options));
  std::optional<TlsIdentity> identity;
  if (!options.key.empty()) {
    identity.emplace();
    TF_ASSIGN(identity->certificate, ReadLocalFile(options.certificate));
    TF_ASSIGN(identity->private_key, ReadLocalFile(options.key, Secrecy::kPrivate));
    TF_TRY(CheckTlsIdentity(*identity).During(options.key));
  }
  auto monitor = std::make_unique<HttpMonitor>(identity, Sources{std::move(describe), timeline});
  TF_TRY(monitor->Listen(options.listen).During("the monitor"));
  return monitor;
}

}  // namespace tallyfold
