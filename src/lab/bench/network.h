#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "lab/bench/stand_in.h"
#include "protocol/wire.h"
#include "replica/replica.h"

namespace tallyfold::bench {

// Plays the stub and the other 119 validators around one real replica. It orders the blocks that
// it is given, and turns the replica's votes into certificates of 81 signatures. Any thread may
// call it.
class Network final : public Transport {
 public:
  explicit Network(Runtime& runtime);
  ~Network() override { Disconnect(); }

  // The replica's part in this network, to which the caller adds the ledger and the engine.
  ReplicaOptions MemberOptions() const;

  // Starts answering the replica, which must outlive the call of Disconnect.
  void Connect(Replica& replica, std::string ledger_id);
  void Disconnect();

  // Takes the term after the replica's. Called once the replica serves.
  void StartOrdering(const ReplicaStatus& status);

  // Signing and packing a block is a stub's work, so it is done before the block is due.
  struct Prepared {
    wire::BlockId head;
    wire::Bytes bulletin;
  };
  Prepared Prepare(const BlockPointer& block);
  void Order(Prepared block);

  void Send(NodeId to, std::shared_ptr<const std::string> message) override;
  Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) override;

 private:
  struct Sent {
    NodeId to{};
    wire::Bytes message;
  };

  void Serve();
  void Answer(const std::deque<Sent>& batch);
  Certificate Certify(const wire::Ballot::Signed& vote, Term term) const;
  void Announce(const std::optional<Certificate>& certificate);

  Runtime& runtime_;
  std::vector<StandIn> validators_;
  const SigningKey stub_key_;
  Genesis genesis_;
  Replica* replica_ = nullptr;

  std::mutex mutex_;
  const std::unique_ptr<Condition> has_mail_;
  std::deque<Sent> mail_;   // Guarded by mutex_.
  bool connected_ = false;  // Guarded by mutex_.

  std::mutex bulletin_mutex_;
  std::optional<wire::Bulletin> bulletin_;  // The last one, bare. Guarded by bulletin_mutex_.

  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold::bench
