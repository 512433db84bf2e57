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

// The SHA instructions are slower than sixteen vector lanes, and faster than eight. So they also
// take the jobs that would leave too many of the sixteen idle.
class Kernels {
 public:
  Kernels() {
    if (rest_.lanes == 0) return;
    if (widest_.lanes == kMaxLanes) {
      widest_.least_jobs = kJobsWorthAPass;
    } else {
      widest_ = rest_;
    }
  }

  // The most jobs that one call takes.
  std::size_t lanes() const { return std::max<std::size_t>(widest_.lanes, 1); }

  void Run(std::uint8_t tag, std::span<const NodeJob> jobs) const {
    if (const Kernel& kernel = For(jobs.size()); kernel.lanes != 0) {
      return kernel.hash_nodes(tag, jobs);
    }
    for (const NodeJob& job : jobs) *job.out = Sha256Node(tag, *job.left, *job.right);
  }
  void Run(std::span<const MessageJob> jobs) const {
    if (const Kernel& kernel = For(jobs.size()); kernel.lanes != 0) {
      return kernel.hash_messages(jobs);
    }
    for (const MessageJob& job : jobs) *job.out = Sha256({job.data, job.size});
  }

 private:
  static constexpr std::size_t kJobsWorthAPass = 10;

  const Kernel& For(std::size_t count) const {
    return count >= widest_.least_jobs ? widest_ : rest_;
  }

  Kernel widest_ = sha256_kernel::VectorKernel();
  const Kernel rest_ = sha256_kernel::InstructionKernel();
};

// Longer messages seldom find others of their length to share a pass with.
constexpr std::size_t kMaxLaneBlocks = 32;

// Sorts messages by their number of blocks, and hashes each sort whenever it can fill the lanes.
class MessageBatcher {
 public:
  void Add(std::string_view message, Hash& out) {
    const std::size_t blocks = sha256_kernel::BlockCount(message.size());
    if (blocks > kMaxLaneBlocks) {
      out = Sha256(message);
      return;
    }
    const std::size_t sort = blocks - 1;
    waiting_[sort][counts_[sort]++] = {message.data(), message.size(), &out};
    if (counts_[sort] == kernels_.lanes()) Run(sort);
  }

  void Finish() {
    for (std::size_t sort = 0; sort < kMaxLaneBlocks; ++sort) {
      if (counts_[sort] != 0) Run(sort);
    }
  }

 private:
  void Run(std::size_t sort) {
    kernels_.Run({waiting_[sort].data(), counts_[sort]});
    counts_[sort] = 0;
  }

  const Kernels kernels_;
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
  const Kernels kernels;
  std::array<NodeJob, kMaxLanes> jobs;
  for (std::size_t done = 0; done < count;) {
    const std::size_t busy = std::min(kernels.lanes(), count - done);
    for (std::size_t lane = 0; lane < busy; ++lane) jobs[lane] = job_at(done++);
    kernels.Run(tag, {jobs.data(), busy});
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
  const Kernels kernels;
  for (std::size_t done = 0; done < jobs.size(); done += kernels.lanes()) {
    kernels.Run(tag, jobs.subspan(done, std::min(kernels.lanes(), jobs.size() - done)));
  }
}

}  // namespace tallyfold
