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
constexpr std::uint64_t kMostStreams = 128;
constexpr std::uint64_t kMostCalls =
    kMostReads + kMostSubmissions + kMostAdminCalls + kMostStrangersCalls;
// Of a limit on tasks, calls leave this many to the rest of the node, or half of a low one.
constexpr std::uint64_t kOwnTasks = 128;

std::uint64_t ThreadsForCalls(const CallServer::Options& options) {
  const std::uint64_t tasks = options.tasks.value_or(UINT64_MAX);
  return tasks - std::min(kOwnTasks, tasks / 2);
}

// A refused call can soon try again, but a stream's place may never come free. So streams get up
// to half of the threads.
std::uint64_t ThreadsForStreams(const CallServer::Options& options) {
  return std::min(kMostStreams, ThreadsForCalls(options) / 2);
}

Lobby::Options LobbyWith(std::string_view work, std::uint64_t places,
                         const CallServer::Options& options) {
  return {std::make_shared<Turnstile>(work, std::max<std::uint64_t>(places, 1)),
          options.memory_bytes / 64};
}

// Where the system allows few threads, each other kind of call gets its share of the rest.
Lobby::Options LobbyOf(std::string_view work, std::uint64_t calls,
                       const CallServer::Options& options) {
  const std::uint64_t threads =
      std::min(ThreadsForCalls(options) - ThreadsForStreams(options), kMostCalls);
  return LobbyWith(work, calls * threads / kMostCalls, options);
}

Gallery::Options ForListedCallers(const CallServer::Options& options,
                                  const Lobby::Options& streams) {
  Gallery::Options gallery{
      .name = "calls",
      .connections = WithinFileLimit(options.memory_bytes / kMemoryPerListedConnection, 4),
      .memory_bytes = options.memory_bytes,
      .reads = LobbyOf("calls that read", kMostReads, options),
      .streams = streams,
      .submissions = LobbyOf("calls that submit", kMostSubmissions, options),
      .administration = LobbyOf("calls of admins", kMostAdminCalls, options)};
  // A backup asks for several large replies at once.
  gallery.administration.reply_bytes = UINT64_MAX;
  return gallery;
}

// They can have no right but to read.
Gallery::Options ForStrangers(const CallServer::Options& options, const Lobby::Options& streams) {
  return {.name = "strangers",
          .connections = WithinFileLimit(options.memory_bytes / kMemoryPerStrangersConnection, 8),
          .memory_bytes = options.memory_bytes,
          .reads = LobbyOf("calls without a listed certificate", kMostStrangersCalls, options),
          .streams = streams};
}

void MakeRoomForStream(Gallery& gallery) {
  gallery.loop.Post([&gallery] { gallery.streams.MakeRoom(gallery.loop.Now()); });
}

}  // namespace

Gallery::Gallery(const Options& options, Runtime& runtime)
    : admission(options.memory_bytes),
      connections(options.connections),
      reads(options.reads),
      streams(options.streams),
      submissions(options.submissions),
      administration(options.administration),
      loop(options.name, runtime) {}

Lobby& Gallery::LobbyFor(const Service::Method& method) {
  if (method.kind == RequestKind::kSubscription) return streams;
  if (method.right == Right::kSubmit) return submissions;
  return method.right == Right::kAdminister ? administration : reads;
}

CallServer::CallServer(const Options& options, Runtime& runtime)
    : context_{.on_arrival = options.on_arrival},
      streams_(LobbyWith("streams", ThreadsForStreams(options), options)),
      listed_(ForListedCallers(options, streams_), runtime),
      strangers_(ForStrangers(options, streams_), runtime) {
  context_.threads.emplace();
  // A stalled stream of the other gallery makes way for the caller's next try.
  listed_.streams.OnFull(std::bind_front(MakeRoomForStream, std::ref(strangers_)));
  strangers_.streams.OnFull(std::bind_front(MakeRoomForStream, std::ref(listed_)));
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

void CallServer::Review(const AccessList& before, const AccessList& now) {
  const auto has_changed = [&](const Socket& socket) {
    const ShownCertificate certificate = socket.certificate();
    return !before.Identify(certificate).HasSameRights(now.Identify(certificate));
  };
  const auto is_unlisted = [&](const Socket& socket) {
    return has_changed(socket) && !now.Identify(socket.certificate()).Require(Right::kRead).ok();
  };
  for (Gallery* gallery : {&listed_, &strangers_}) {
    gallery->loop.Run([&] {
      Crowd& connections = gallery->connections;
      connections.CloseIf(is_unlisted, Error(Code::kDenied, "the caller may no longer read"));
      connections.CloseIf(has_changed,
                          Error(Code::kUnavailable, "the caller's rights have changed"));
    });
  }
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
