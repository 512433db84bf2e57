#include "cli/operator/backup_place.h"

#include "base/check.h"
#include "base/local_path.h"
#include "bucket/remote_store.h"
#include "node/host/local_files.h"

namespace tallyfold {
namespace {

// The file takes the place of the whole environment, so that no key goes to another's endpoint.
Result<bucket::Settings> SettingsFrom(const std::string& file) {
  constexpr std::size_t kMostBytes = 64 << 10;
  if (file.empty()) return bucket::SettingsOfEnvironment();
  TF_ASSIGN(const std::string text, ReadLocalFile(file, Secrecy::kPrivate, kMostBytes));
  Result<bucket::Settings> settings = bucket::ParseSettings(text);
  TF_TRY(settings.status().During(file));
  return settings;
}

}  // namespace

void BackupPlace::AddOptions(Command& command, const std::string& name, const std::string& help) {
  Option option = command.Add(name, directory, help).Required();
  if (name.starts_with("--")) option.Named("PLACE");
  command.Add("--credentials", credentials, "A bucket's AWS_* settings, if not the environment's")
      .Named("FILE");
}

bool BackupPlace::is_published() const { return bucket::IsPublished(directory); }

std::string BackupPlace::name() const {
  if (!bucket::IsBucket(directory) && !is_published()) return directory;
  const std::size_t scheme_bytes = directory.find("//") + 2;
  return directory.substr(0, std::max(directory.find_last_not_of('/') + 1, scheme_bytes));
}

Result<std::unique_ptr<backup::Store>> BackupPlace::OpenRemote(Runtime& runtime, Duration patience,
                                                               ReplyRoom room) const {
  if (!bucket::IsBucket(directory) && !is_published()) {
    if (CheckLocalPath(directory).ok()) return std::unique_ptr<backup::Store>();
    return Error(Code::kInvalid,
                 "the backups' place looks like a URL, but not s3:// or https://. If a name here "
                 "really has a colon, start the path with ./ and use single slashes");
  }
  bucket::RemoteOptions options{.url = name(), .patience = patience};
  TF_ASSIGN(options.settings, SettingsFrom(credentials));
  return is_published() ? bucket::OpenPublished(runtime, options, room)
                        : bucket::OpenBucket(runtime, options);
}

}  // namespace tallyfold
