#include "rpc/calls/call_server.h"

#include <algorithm>
#include <utility>

#include "rpc/calls/call_connection.h"
#include "rpc/net/listener.h"

namespace tallyfold {
namespace {

// An idle connection takes about a 16th of these.
constexpr std::uint64_t kMemoryPerListedConnection = 512 << 10;
constexpr std::uint64_t kMemoryPerStrangersConnection = 1 << 20;
// Each is more than its services let in. They bound the threads.
constexpr std::uint64_t kMostReads = 512;
constexpr std::uint64_t kMostSubmissions = 640;
constexpr std::uint64_t kMostAdminCalls = 128;
constexpr std::uint64_t kMostStrangersCalls = 400;
constexpr std::uint64_t kMostCalls =
    kMostReads + kMostSubmissions + kMostAdminCalls + kMostStrangersCalls;
// Of a limit on tasks, calls leave this many to the rest of the node, or half of a low one.
constexpr std::uint64_t kOwnTasks = 128;

// Where the system allows few threads, each kind of call gets its share of them.
Lobby::Options LobbyOf(std::string_view work, std::uint64_t calls,
                       const CallServer::Options& options) {
  const std::uint64_t tasks = options.tasks.value_or(UINT64_MAX);
  const std::uint64_t threads = std::min(tasks - std::min(kOwnTasks, tasks / 2), kMostCalls);
  return {work, std::max<std::uint64_t>(calls * threads / kMostCalls, 1),
          options.memory_bytes / 64};
}

Gallery::Options ForListedCallers(const CallServer::Options& options) {
  Gallery::Options gallery{
      .name = "calls",
      .connections = WithinFileLimit(options.memory_bytes / kMemoryPerListedConnection, 4),
      .memory_bytes = options.memory_bytes,
      .reads = LobbyOf("calls that read", kMostReads, options),
      .submissions = LobbyOf("calls that submit", kMostSubmissions, options),
      .administration = LobbyOf("calls of admins", kMostAdminCalls, options)};
  // A backup asks for several large replies at once.
  gallery.administration.reply_bytes = UINT64_MAX;
  return gallery;
}

// They can have no right but to read.
Gallery::Options ForStrangers(const CallServer::Options& options) {
  return {.name = "strangers",
          .connections = WithinFileLimit(options.memory_bytes / kMemoryPerStrangersConnection, 8),
          .memory_bytes = options.memory_bytes,
          .reads = LobbyOf("calls without a listed certificate", kMostStrangersCalls, options)};
}

}  // namespace

Gallery::Gallery(const Options& options, Runtime& runtime)
    : admission(options.memory_bytes),
      connections(options.connections),
      reads(options.reads),
      submissions(options.submissions),
      administration(options.administration),
      loop(options.name, runtime) {}

Lobby& Gallery::LobbyFor(Right right) {
  if (right == Right::kSubmit) return submissions;
  return right == Right::kAdminister ? administration : reads;
}

CallServer::CallServer(const Options& options, Runtime& runtime)
    : context_{.on_arrival = options.on_arrival},
      listed_(ForListedCallers(options), runtime),
      strangers_(ForStrangers(options), runtime) {
  context_.threads.emplace();
}

void CallServer::Start(std::vector<std::unique_ptr<Service>> services) {
  services_ = std::move(services);
  for (const auto& service : services_) {
    for (const auto& [path, route] : service->routes()) context_.routes.emplace(path, &route);
  }
}

void CallServer::Adopt(const Caller& caller, Socket socket) {
  Gallery& gallery = caller.is_listed() ? listed_ : strangers_;
  gallery.loop.Post([this, &gallery, caller, socket = std::make_shared<Socket>(std::move(socket))] {
    gallery.connections.Admit(
        std::make_shared<CallConnection>(context_, gallery, caller, std::move(*socket)));
  });
}

void CallServer::Stop() {
  for (Gallery* gallery : {&listed_, &strangers_}) {
    gallery->loop.Run([gallery] { gallery->connections.CloseAll(); });
  }
  context_.threads.reset();
  listed_.loop.Stop();
  strangers_.loop.Stop();
}

}  // namespace tallyfold
