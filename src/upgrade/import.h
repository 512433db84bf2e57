#pragma once

// Moves the archives of an earlier release (archives.h) into the engine's own sealed
// files. An archive may be the last copy of its versions. It is the filler's source, and so needs
// no peer if it shares a version with the engine. Only its own repair or pruning writes to it.
//
//   crash during   the next call
//   filling        resumes after the last batch that was published
//   deleting       finds that the engine holds every version, reads them back, and deletes the rest

#include <functional>
#include <memory>

#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

using SessionMaker = std::function<std::shared_ptr<SyncSession>(Sources)>;

// `options` are the engine's. Success means that no archive is left. Otherwise all are kept, and
// the error says why. The thread rules are FillHistory's.
Status ImportArchives(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime,
                      const SessionMaker& new_session);

// Has the engine refuse the archives' versions that it lacks as kUnavailable, and not as kPruned.
// ImportArchives does this too.
void AwaitArchives(Engine& engine, const EngineOptions& options, Disk& disk, Runtime& runtime);

}  // namespace tallyfold
