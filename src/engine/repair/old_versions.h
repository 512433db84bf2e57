#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "engine/gate.h"
#include "sealed/sealing.h"

namespace tallyfold {

// Sealed versions, from the files of records where those can be read, and otherwise from peers.
// Ascending versions share their reads. For one thread.
class OldVersions {
 public:
  // `files` are files of records, oldest first, and `peers` may be null. With `given_up`, which
  // ends the wait, a large version is read on memory that the host lends.
  OldVersions(const Site& site, const sealed::Workshop& workshop,
              std::span<const sealed::ListedFile> files, RepairSource* peers,
              std::function<bool()> given_up = {});

  // Any memory that was lent lasts until the next call.
  Result<VersionRecords> Records(Version version);
  Result<sealed::ShardRoots> Roots(const Header& header);
  // For the next call of that, if no peer has the version. The node's own tables may.
  Status TakeRootsFromState(Gate& gate, const Header& header);
  // The header and the roots, with no frontier.
  Result<sealed::Boundary> StateAt(Version version);

 private:
  template <typename Query>
  std::invoke_result_t<Query, sealed::RecordsCursor&> FromFile(Version version, const Query& query);
  Status Borrow(std::uint64_t records_bytes);

  const Site& site_;
  const sealed::Workshop& workshop_;
  const std::span<const sealed::ListedFile> files_;
  RepairSource* const peers_;
  const std::function<bool()> given_up_;
  std::unique_ptr<Pin> loan_;

  const sealed::ListedFile* file_ = nullptr;  // These three are of one file.
  Result<std::shared_ptr<const sealed::Records>> opened_ = Status(Code::kNotFound, "");
  std::optional<sealed::RecordsCursor> cursor_;

  std::deque<VersionRecords> fetched_;  // These follow the version that was given last.
  std::deque<std::pair<Version, sealed::ShardRoots>> fetched_roots_;
};

// Engine::ShardRoots, which is the other end of that.
Result<ByteList> ReadShardRoots(const Gate& gate, const View& view, Version first,
                                std::size_t count);

}  // namespace tallyfold
