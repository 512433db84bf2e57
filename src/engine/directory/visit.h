#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

// A directory as a tool finds it, perhaps while a node is writing to it.
struct Visit {
  std::unique_ptr<Site> site;  // With the marker's identity, and its stores' directories.
  OverallMarker marker;        // Empty, and not `written`, if the directory is new.
  bool written = false;
  bool marker_copy_lost = false;
};

// Writes nothing and takes no lock.
Result<Visit> VisitDirectory(EngineOptions options, Disk& disk, Runtime& runtime);

// A running node may replace the files that `look` lands on. So if it fails as damage or loss while
// one of the directories is locked, it is tried again, and in the end the error is kLocked.
Status LookBesideWriters(Disk& disk, const std::vector<std::string>& directories,
                         const std::function<Status()>& look);

}  // namespace tallyfold
