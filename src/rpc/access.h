#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/transport.h"
#include "rpc/identity.h"
#include "rpc/membership.h"
#include "tallyfold/status.h"

namespace tallyfold {

enum class Right : std::uint8_t { kNone, kRead, kSubmit, kAdminister };

// What the far end of a connection may do on this member. A refusal is kDenied.
class Caller {
 public:
  // The certificate's dates are checked each time, since a connection may outlast them.
  Status Require(Right right) const;
  Result<NodeId> RequireMember() const;
  // The same, but a guest or a validator that has just left will do.
  Result<NodeId> RequirePeer() const;

  // kUnavailable on a validator that has been removed, which will hear of nothing new.
  Status RequirePresentNode() const;

  // Whether any list names its certificate.
  bool is_listed() const { return listed_; }
  // Null unless it is confined to some prefixes.
  const Scope* scope() const { return scope_.get(); }
  bool HasSameRights(const Caller& other) const;

 private:
  friend class AccessList;

  Status CheckDates() const;

  std::optional<NodeId> member_;
  bool only_links_ = false;
  bool listed_ = false;
  bool submits_ = false;
  bool administers_ = false;
  bool anyone_reads_ = false;
  bool node_takes_submissions_ = false;
  bool node_has_retired_ = false;
  std::shared_ptr<const Scope> scope_;
  Validity validity_;
};

// Knows a caller by the certificate whose key it proved in the TLS handshake. It is immutable, so
// any thread may call it.
class AccessList {
 public:
  AccessList(const Membership& membership, NodeId self);

  Caller Identify(const ShownCertificate& certificate) const;

 private:
  Caller stranger_;
  std::map<std::string, Caller> listed_;
};

}  // namespace tallyfold
