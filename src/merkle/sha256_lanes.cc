#include "merkle/sha256_lanes.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "merkle/sha256.h"
#include "merkle/sha256_kernel.h"

namespace tallyfold {
namespace {

using sha256_kernel::Kernel;
using sha256_kernel::kMaxLanes;
using sha256_kernel::MessageJob;

// The SHA instructions are slower than sixteen vector lanes, and faster than eight.
Kernel FastestKernel() {
  const Kernel vectors = sha256_kernel::VectorKernel();
  if (vectors.lanes == kMaxLanes) return vectors;
  const Kernel instructions = sha256_kernel::InstructionKernel();
  return instructions.lanes != 0 ? instructions : vectors;
}

// Longer messages seldom find others of their length to share a pass with.
constexpr std::size_t kMaxLaneBlocks = 32;

// Sorts messages by their number of blocks, and hashes each sort whenever it can fill the lanes.
class MessageBatcher {
 public:
  void Add(std::string_view message, Hash& out) {
    const std::size_t blocks = sha256_kernel::BlockCount(message.size());
    if (blocks > kMaxLaneBlocks || kernel_.lanes == 0) {
      out = Sha256(message);
      return;
    }
    const std::size_t sort = blocks - 1;
    waiting_[sort][counts_[sort]++] = {message.data(), message.size(), &out};
    if (counts_[sort] == kernel_.lanes) Run(sort);
  }

  void Finish() {
    for (std::size_t sort = 0; sort < kMaxLaneBlocks; ++sort) {
      if (counts_[sort] != 0) Run(sort);
    }
  }

 private:
  void Run(std::size_t sort) {
    const std::span<const MessageJob> jobs(waiting_[sort].data(), counts_[sort]);
    if (jobs.size() >= kernel_.least_jobs) {
      kernel_.hash_messages(jobs);
    } else {
      for (const MessageJob& job : jobs) *job.out = Sha256({job.data, job.size});
    }
    counts_[sort] = 0;
  }

  const Kernel kernel_ = FastestKernel();
  std::array<std::uint8_t, kMaxLaneBlocks> counts_{};
  std::array<std::array<MessageJob, kMaxLanes>, kMaxLaneBlocks> waiting_;
};

template <typename Messages>
void HashMessages(const Messages& messages, std::span<Hash> out) {
  TF_CHECK(messages.size() == out.size());
  MessageBatcher batcher;
  for (std::size_t i = 0; i < out.size(); ++i) batcher.Add(messages[i], out[i]);
  batcher.Finish();
}

// Runs job_at(0) to job_at(count - 1), in order.
template <typename JobAt>
void HashNodes(std::uint8_t tag, std::size_t count, const JobAt& job_at) {
  const Kernel kernel = FastestKernel();
  std::array<NodeJob, kMaxLanes> jobs;
  std::size_t done = 0;
  while (kernel.lanes != 0 && count - done >= kernel.least_jobs) {
    const std::size_t busy = std::min(kernel.lanes, count - done);
    for (std::size_t lane = 0; lane < busy; ++lane) jobs[lane] = job_at(done++);
    kernel.hash_nodes(tag, {jobs.data(), busy});
  }
  for (; done < count; ++done) {
    const NodeJob job = job_at(done);
    *job.out = Sha256Node(tag, *job.left, *job.right);
  }
}

}  // namespace

void Sha256Many(std::span<const std::string_view> messages, std::span<Hash> out) {
  HashMessages(messages, out);
}

void Sha256Many(const ByteList& messages, std::span<Hash> out) { HashMessages(messages, out); }

void Sha256Nodes(std::uint8_t tag, std::span<const Hash> children, std::span<Hash> out) {
  TF_CHECK(children.size() == 2 * out.size());
  HashNodes(tag, out.size(), [&](std::size_t i) {
    return NodeJob{&children[2 * i], &children[2 * i + 1], &out[i]};
  });
}

void Sha256Nodes(std::uint8_t tag, std::span<const Hash> left, std::span<const Hash> right,
                 std::span<Hash> out) {
  TF_CHECK(left.size() == out.size() && right.size() == out.size());
  HashNodes(tag, out.size(), [&](std::size_t i) { return NodeJob{&left[i], &right[i], &out[i]}; });
}

void Sha256Nodes(std::uint8_t tag, std::span<const NodeJob> jobs) {
  HashNodes(tag, jobs.size(), [&](std::size_t i) { return jobs[i]; });
}

}  // namespace tallyfold
