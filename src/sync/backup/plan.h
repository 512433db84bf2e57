#pragma once

// What the next backup should hold. No I/O.

#include <optional>

#include "tallyfold/backup.h"

namespace tallyfold::backup {

// The version that the next backup follows.
struct Base {
  Version version{};
  std::optional<Header> header;  // Empty if it was lost with a manifest.
  bool restores = false;
};

struct Contents {
  Version after{};  // It holds the blocks after this version.
  std::optional<Version> snapshot;
};

// The source holds the versions from `floor` on, and the backup ends with `newest`.
Contents PlanContents(const std::optional<Base>& base, Version floor, Version newest,
                      const CreateOptions& options);

}  // namespace tallyfold::backup
