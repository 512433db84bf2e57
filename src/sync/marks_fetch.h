#pragma once

// Fetches marks, which only make old reads quicker. So a source that gives none is not known to
// lie.

#include "engine/sealing/intake.h"
#include "sync/session.h"

namespace tallyfold {

// A piece that `roots` prove. If it is shallower than `wanted`, other sources are asked too.
Result<sealed::MarksPiece> FetchMarksPiece(SyncSession& session, Intake& intake,
                                           const sealed::MarksRequest& request,
                                           sealed::MarksDepth wanted,
                                           const sealed::RootSource& roots);

// Publishes those that the engine lacks and some source has.
Status FetchMissingMarks(SyncSession& session, Engine& engine);

}  // namespace tallyfold
