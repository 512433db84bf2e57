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

// An answer about the ledger says more than a node that is down.
bool IsAboutTheLedger(Code code) {
  return code == Code::kNotYetCommitted || code == Code::kPruned || code == Code::kDenied;
}

}  // namespace

Client::Client(ClientOptions options) : options_(std::move(options)) {
  TF_CHECK(!options_.nodes.empty());
  current_ = options_.first_node % options_.nodes.size();
}

Status Client::FailOver(const Attempt& attempt) {
  const Clock::time_point give_up = Clock::now() + options_.patience;
  const bool patient = options_.patience > 0s;
  Duration timeout = options_.attempt_timeout;
  for (Duration pause = 10ms;; pause = std::min<Duration>(2 * pause, 250ms)) {
    Status verdict;
    bool worth_waiting = false;
    for (std::size_t tried = 0; tried < options_.nodes.size(); ++tried) {
      const Clock::time_point began = Clock::now();
      const Duration left = std::max<Duration>(give_up - began, options_.attempt_timeout / 4);
      Status status = TryCurrentNode(attempt, patient ? std::min(timeout, left) : timeout);
      const Prospect prospect = ProspectOf(status.code());
      if (prospect == Prospect::kFinal) return status;
      worth_waiting = worth_waiting || prospect == Prospect::kLater;
      if (Clock::now() - began > timeout * 3 / 4) timeout = std::min<Duration>(2 * timeout, 30s);
      if (!IsAboutTheLedger(verdict.code())) verdict = std::move(status);

      ++retries_;
      current_ = (current_ + 1) % options_.nodes.size();
      channel_.reset();
      if (patient && Clock::now() > give_up) return verdict;
    }
    if (!worth_waiting || IsAboutTheLedger(verdict.code()) || Clock::now() + pause > give_up) {
      return verdict;
    }
    std::this_thread::sleep_for(pause);
  }
}

Status Client::TryCurrentNode(const Attempt& attempt, Duration timeout) {
  const Endpoint& node = options_.nodes[current_];
  if (!channel_) channel_ = OpenChannel(node, options_.identity);
  grpc::ClientContext context;
  context.set_deadline(DeadlineAfter(timeout));
  return FromGrpc(attempt(channel_, context)).During(node.name);
}

}  // namespace tallyfold
