#pragma once

// What a network gave up when it went on by permits, or went back (A11).
//
// Within the limits on faults, a stub inherits every block that an earlier term may have certified.
// So a certificate of an earlier term, above what it inherited, belongs to a history that was given
// up. The first stub of an era says so, once it has certified a version of its own.

#include <compare>
#include <cstdint>
#include <string>

#include "protocol/certificate.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// The one of the later term prevails, and within a term the one that voids more. The default voids
// nothing.
struct Fence {
  Term term{};
  Version version{};

  // For a vote or a certificate.
  bool Voids(Version of, Term in) const { return in < term && of > version; }
  bool Voids(const Certificate& certificate) const {
    return Voids(certificate.header.version, certificate.term);
  }
  bool Voids(const Committed& committed) const {
    return Voids(committed.header.version, TermOf(committed));
  }

  friend bool operator==(const Fence&, const Fence&) = default;
  friend std::strong_ordering operator<=>(const Fence& one, const Fence& other) {
    return one.term != other.term ? one.term <=> other.term : other.version <=> one.version;
  }
};

// What a certificate shows by itself: the eras before its own ended below its version.
Fence FenceOf(const Certificate& certificate);
Fence FenceOf(const Committed& committed);

namespace replica {

struct FenceRecord {
  Fence agreed;
  // From a restore that went back. It binds only this node, until a quorum has gone back too.
  Fence intended;
  // The pin as that restore found it. One that has changed since shows that the ledger went on
  // instead.
  std::uint64_t pin_mark = 0;
  Epoch epoch{};  // Of both fences. It is not kept if neither voids anything.

  friend bool operator==(const FenceRecord&, const FenceRecord&) = default;
};

// These take the data directory. A missing file voids nothing, and a damaged one is kCorrupt.
Result<FenceRecord> ReadFence(Disk& disk, const std::string& directory);
// Durable on return. The caller holds the directory's lock.
Status WriteFence(Disk& disk, const std::string& directory, const FenceRecord& record);

}  // namespace replica
}  // namespace tallyfold
