// Backups in a bucket, with the same names and bytes as in a folder.
//
// A bucket has no lock and no rename. In their place:
//
//   1. A plan or a manifest is written only if the folder has none. So all jobs that add to a
//   folder
//      have one plan, and only the first to write its manifest ends it.
//   2. A job gives a folder up by writing a manifest that says so. That name is never used again.
//   3. A job deletes only what the manifest that it has written does not need.
//
// So a job may be killed or paused at any point, and none ever waits for another.

#include <algorithm>
#include <map>
#include <mutex>

#include "base/check.h"
#include "base/coding.h"
#include "base/text.h"
#include "bucket/checked_stream.h"
#include "bucket/remote_store.h"
#include "bucket/s3_client.h"
#include "sync/backup/contents.h"
#include "sync/backup/layout.h"

namespace tallyfold::bucket {
namespace {

using backup::kManifestFile;
using backup::kPlanFile;
using backup::StoredFile;

constexpr std::string_view kScheme = "s3://";

class BucketStore final : public backup::Store {
 public:
  BucketStore(std::unique_ptr<HttpClient> http, std::string_view endpoint, std::string_view bucket)
      : http_(std::move(http)), s3_(*http_, endpoint, bucket) {}

  std::size_t width() const override { return kRemoteWidth; }
  Status Check() override { return http_->Check(); }

  Result<std::vector<std::string>> List(const std::string& directory) override {
    TF_ASSIGN(const auto files, s3_.List(KeyOf(JoinPath(directory, "")), S3Client::Depth::kOne));
    std::vector<std::string> names;
    const std::lock_guard lock(mutex_);
    if (files.empty() && directory != held_)
      return Error(Code::kNotFound, "{} holds nothing", directory);
    for (const StoredFile& file : files) {
      names.push_back(file.path.substr(0, file.path.find('/')));
      sizes_[JoinPath(directory, file.path)] = file.bytes;
    }
    std::ranges::sort(names);
    names.erase(std::ranges::unique(names).begin(), names.end());
    return names;
  }

  Result<std::vector<StoredFile>> ListAll(const std::string& directory) override {
    return s3_.List(KeyOf(JoinPath(directory, "")), S3Client::Depth::kAll);
  }

  Result<std::uint64_t> Size(const std::string& path) override {
    if (const std::optional<std::uint64_t> bytes = ListedSize(path)) return *bytes;
    TF_TRY(List(ParentOf(path)).status());
    if (const std::optional<std::uint64_t> bytes = ListedSize(path)) return *bytes;
    return Error(Code::kNotFound, "{} is missing", path);
  }

  Status Read(const std::string& path, const backup::PieceVisitor& visit) override {
    CheckedStream stream(visit);
    TF_TRY(s3_.Get(KeyOf(path), [&](std::string_view bytes, std::optional<std::uint64_t> length) {
      return stream.Add(bytes, length ? *length : ListedSize(path).value_or(0));
    }));
    return stream.Finish(path);
  }

  Result<std::unique_ptr<DirectoryLock>> Hold(const std::string& directory) override {
    const std::lock_guard lock(mutex_);
    held_ = directory;
    return std::make_unique<DirectoryLock>();
  }

  Status Settle(const std::string& /*directory*/) override { return Check(); }

  Status Write(const std::string& path, std::string_view contents) override {
    if (!path.ends_with(kManifestFile)) return Put(path, contents, S3Client::If::kAlways);
    Status written = WriteOnce(path, contents);
    if (written.code() != Code::kExists) return written;
    return Error(Code::kLocked, "another job has ended {} in another way: run this one again",
                 ParentOf(path));
  }

  // A plan goes only once there is a manifest, so the folder is looked at after the plan is
  // written.
  Status Begin(const std::string& folder, std::string_view plan) override {
    TF_TRY(WriteOnce(JoinPath(folder, kPlanFile), plan));
    TF_ASSIGN(const std::vector<std::string> names, List(folder));
    if (std::ranges::count(names, kManifestFile) == 0) return {};
    TF_TRY(s3_.Delete(KeyOf(JoinPath(folder, kPlanFile))));
    return Error(Code::kExists, "{} is taken", folder);
  }

  // With its plan left, a backup that lost its manifest would pass for one that never finished.
  Status Finish(const std::string& folder, std::string_view plan) override {
    TF_TRY(Write(JoinPath(folder, kManifestFile), plan));
    return s3_.Delete(KeyOf(JoinPath(folder, kPlanFile)));
  }

  Result<std::string> SetAside(const std::string& folder) override {
    TF_TRY(Write(JoinPath(folder, kManifestFile), backup::kGivenUpManifest));
    return folder;
  }

  Status Remove(const std::string& folder, const NameTest& is_unwanted) override {
    TF_ASSIGN(const std::vector<std::string> names, List(folder));
    for (const std::string& name : names) {
      if (is_unwanted(name)) TF_TRY(s3_.Delete(KeyOf(JoinPath(folder, name))));
    }
    return {};
  }

  Status Discard(const std::string& folder) override {
    TF_TRY(SetAside(folder).status());
    return Remove(folder, backup::IsContents);
  }

 private:
  static std::string KeyOf(std::string_view path) {
    return std::string(path.substr(path.find('/', kScheme.size()) + 1));
  }

  std::optional<std::uint64_t> ListedSize(const std::string& path) {
    const std::lock_guard lock(mutex_);
    const auto found = sizes_.find(path);
    return found == sizes_.end() ? std::nullopt : std::optional(found->second);
  }

  Status Put(const std::string& path, std::string_view contents, S3Client::If condition) {
    std::string seal;
    PutFixed64(seal, Checksum(contents));
    return s3_.Put(KeyOf(path), seal, contents, condition);
  }

  // kExists if it has other contents. The same ones may be from a try whose reply was lost.
  Status WriteOnce(const std::string& path, std::string_view contents) {
    Status written = Put(path, contents, S3Client::If::kAbsent);
    if (written.code() != Code::kExists) return written;
    const Result<std::string> found = backup::ReadContents(*this, path);
    TF_TRY(Check());
    return found.ok() && *found == contents ? Status() : written;
  }

  const std::unique_ptr<HttpClient> http_;
  S3Client s3_;

  std::mutex mutex_;
  std::string held_;                            // Guarded by mutex_. It may be empty.
  std::map<std::string, std::uint64_t> sizes_;  // Guarded by mutex_. As they were last listed.
};

// Stores differ on what these mean in a key.
Status CheckBucketUrl(std::string_view url) {
  const std::string path = fmt::format("/{}/", url.substr(kScheme.size()));
  if (url.find_first_of("@?#") != std::string_view::npos)
    return Error(Code::kInvalid, "a bucket's URL may have no password or query");
  for (const std::string_view odd : {"//", "/./", "/../"}) {
    if (path.find(odd) != std::string::npos || Escape(url) != url)
      return Error(Code::kInvalid, "{} is not s3://BUCKET/PREFIX", Quote(url));
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<backup::Store>> OpenBucket(Runtime& runtime, const RemoteOptions& options) {
  TF_TRY(CheckBucketUrl(options.url));
  TF_TRY(CheckForBucket(options.settings));
  TF_ASSIGN(auto http, HttpClient::Open(runtime, options.settings, options.patience));
  const std::string_view rest = std::string_view(options.url).substr(kScheme.size());
  return std::make_unique<BucketStore>(std::move(http), options.settings.endpoint,
                                       rest.substr(0, rest.find('/')));
}

}  // namespace tallyfold::bucket
