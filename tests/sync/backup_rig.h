#pragma once

// Backups that lie on a test node's own disk, so that one fault can strike either.

#include <map>
#include <optional>
#include <string>

#include "sync/backup/backup.h"
#include "sync/fixture.h"

namespace tallyfold {

inline constexpr const char* kBackups = "/backups";

BackupContext ContextOf(TestNode& node);

Status Create(TestNode& node, ServingLedger& ledger, const CreateOptions& options = {});

// Unless told to overwrite, it answers any question with kExists and the question's text.
RestoreOptions RestoreOptionsOf(TestNode& node, std::optional<Version> version = {},
                                bool overwrite = false);
// Closes the node's engine first.
Status Restore(TestNode& node, std::optional<Version> version = {}, bool overwrite = false);

// A restore over whatever the node holds leaves the model's version, through a power cut.
testing::AssertionResult Restores(TestNode& node, const Model& model, Version version);
testing::AssertionResult RestoresBelowAGap(TestNode& node, const Model& model, Version version);

// The bytes of every file, by path.
std::map<std::string, std::string> Contents(Disk& disk, const std::string& directory);

}  // namespace tallyfold
