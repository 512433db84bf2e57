#include "rpc/client.h"

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "rpc/channel.h"
#include "rpc/errors.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kRestartAllowance = 2s;

enum class Prospect : std::uint8_t {
  kFinal,      // Every node would say the same.
  kElsewhere,  // Another node may do better, but this one will not.
  kLater,      // This node or another may do better in a moment.
};

Prospect ProspectOf(Code code) {
  switch (code) {
    case Code::kOk:
    case Code::kInvalid:
    case Code::kNotFound:
    case Code::kExists:
      return Prospect::kFinal;
    case Code::kNotReady:
    case Code::kUnavailable:
    case Code::kOverloaded:
    case Code::kCancelled:
    case Code::kDiskFull:
    case Code::kIo:
      return Prospect::kLater;
    default:
      return Prospect::kElsewhere;
  }
}

// Waiting would not change these, and no other node's error would say more.
bool IsAboutTheLedger(Code code) {
  return code == Code::kNotYetCommitted || code == Code::kPruned || code == Code::kDenied;
}

}  // namespace

Client::Client(ClientOptions options) : options_(std::move(options)) {
  TF_CHECK(!options_.nodes.empty());
  current_ = options_.first_node % options_.nodes.size();
}

Status Client::FailOver(const Attempt& attempt) {
  const Clock::time_point start = Clock::now();
  const Clock::time_point give_up = start + options_.patience;
  const bool patient = options_.patience > 0s;
  Duration timeout = options_.attempt_timeout;
  for (Duration pause = 10ms;; pause = std::min<Duration>(2 * pause, 250ms)) {
    Answer verdict;  // The error of this round that says the most.
    bool worth_waiting = false;
    for (std::size_t tried = 0; tried < options_.nodes.size(); ++tried) {
      const Clock::time_point began = Clock::now();
      const Duration left = std::max<Duration>(give_up - began, options_.attempt_timeout / 4);
      Answer answer = AskCurrentNode(attempt, patient ? std::min(timeout, left) : timeout);
      const Prospect prospect = ProspectOf(answer.status.code());
      if (prospect == Prospect::kFinal) return answer.status;
      worth_waiting = worth_waiting || prospect == Prospect::kLater;
      if (Clock::now() - began > timeout * 3 / 4) timeout = std::min<Duration>(2 * timeout, 30s);
      if (!IsAboutTheLedger(verdict.status.code()) && (answer.connected || !verdict.connected)) {
        verdict = std::move(answer);
      }

      ++retries_;
      current_ = (current_ + 1) % options_.nodes.size();
      channel_.reset();
      if (patient && Clock::now() > give_up) return verdict.status;
    }
    const bool all_down = !verdict.connected && Clock::now() - start > kRestartAllowance;
    if (!worth_waiting || IsAboutTheLedger(verdict.status.code()) ||
        (all_down && !options_.outlast_outages) || Clock::now() + pause > give_up) {
      return verdict.status;
    }
    std::this_thread::sleep_for(pause);
  }
}

Client::Answer Client::AskCurrentNode(const Attempt& attempt, Duration timeout) {
  const Endpoint& node = options_.nodes[current_];
  if (!channel_) channel_ = OpenChannel(node, options_.identity);
  grpc::ClientContext context;
  context.set_deadline(DeadlineAfter(timeout));
  const Status status = FromGrpc(attempt(channel_, context));
  if (!status.message().starts_with("failed to connect")) return {status.During(node.name), true};
  // gRPC's account is a chain of causes, of which only the last is of use.
  const std::size_t last = status.message().rfind(": ");
  return {Error(Code::kUnavailable, "cannot reach {} at {}{}", node.name, node.address,
                last == std::string::npos ? "" : status.message().substr(last)),
          false};
}

}  // namespace tallyfold
