#pragma once

// Who a running process knows, and what each may do. Three things change that: its operator's
// files, when they are reloaded, cards and handovers. All end in Apply, which tells the protocol,
// the transport and the door.

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "node/config/member_setup.h"
#include "node/host/member_table.h"
#include "replica/voting/pin_writer.h"
#include "tallyfold/v1/status.pb.h"

namespace tallyfold {

// Any thread may call it.
class LiveMembers {
 public:
  // The replica or the orderer.
  struct Protocol {
    std::function<void(MemberChain)> learn;
    // Whether the change at that version is known to be acknowledged.
    std::function<bool(Version)> has_settled;
  };

  // The setup is the one that the process started with. It and the server must outlive this.
  LiveMembers(const MemberSetup& setup, Path config_path, Server& server, Runtime& runtime);

  // Call it before any reload or card is followed.
  void Serve(Protocol protocol) { protocol_ = std::move(protocol); }

  std::shared_ptr<const PeerList> peers() const { return table_.peers(); }
  // Indexed by NodeId.
  std::vector<Member> Members() const;
  // What it tells those that it asks about cards: its own, and a validator's list of followers.
  std::vector<Card> CardsToOffer() const;

  // Of its own card, when this member last ran.
  std::uint64_t own_serial_saved() const { return own_serial_saved_; }

  // Destroying it would wait for that.
  bool IsSaving() { return !writer_.idle(); }

  // Reads the files again. If it fails, nothing has changed.
  Status Reload();
  // Saves and applies what the book has learnt. Those of the refused certificates that a validator
  // has introduced become guests.
  void FollowCards(const std::set<std::string>& refused);
  // Takes a chain that the protocol has verified, and numbers its newest validators. It does not
  // wait, so they are linked only by the next FollowCards.
  std::vector<NodeId> Enter(const MemberChain& chain);
  // Nothing changes afterwards, so the server can stop.
  void Stop();

  void Describe(v1::NodeStatus& status);

 private:
  // These need `changing_`.
  Result<std::string> TakeFiles();
  void Apply();
  bool NeedsLeavers();
  void IntroduceFollowers();
  void SaveCardsIfNew();
  void NoteFounding();
  const Member& OwnEntry() const;
  Status CheckOwnCard() const;
  void NoteProblem(std::string& slot, const Status& status);

  const MemberSetup& setup_;
  const Path config_path_;
  Server& server_;
  Runtime& runtime_;
  CardBook& book_;
  std::uint64_t own_serial_saved_ = 0;
  Protocol protocol_;
  const std::unique_ptr<Disk> disk_ = NewRealDisk();
  replica::PinWriter writer_{*disk_, runtime_};

  std::mutex changing_;           // Held through each change, and guards the next group.
  ServerOptions files_;           // As they were last taken.
  std::set<std::string> guests_;  // Their certificates.
  std::uint64_t applied_changes_ = 0;
  Epoch applied_epoch_{};
  std::vector<Signature> saved_;
  std::size_t saved_handovers_ = 0;
  const Time started_;
  Time leavers_until_{};
  bool has_leavers_ = false;
  bool has_noted_founding_ = false;
  bool stopped_ = false;

  mutable std::mutex mutex_;  // Guards everything below, and is never held across a wait.
  MemberTable table_;
  std::map<Path, std::vector<std::string>> certificate_files_;
  std::map<std::string, std::chrono::sys_seconds>
      expiries_;  // By certificate, since parsing is slow.
  std::string reload_problem_, save_problem_, card_problem_;
};

}  // namespace tallyfold
