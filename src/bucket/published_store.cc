// Backups that a web server publishes. The server is not trusted: the index bounds how much of each
// file is read, and the backup code proves what it holds.

#include <algorithm>

#include "base/check.h"
#include "bucket/checked_stream.h"
#include "bucket/http_client.h"
#include "bucket/remote_store.h"
#include "sync/backup/contents.h"
#include "sync/backup/index.h"

namespace tallyfold::bucket {
namespace {

using backup::StoredFile;

class PublishedStore final : public backup::Store {
 public:
  PublishedStore(std::unique_ptr<HttpClient> http, std::string url, ReplyRoom room)
      : http_(std::move(http)), url_(std::move(url)), room_(room) {}

  Status ReadIndex() {
    const std::string path = JoinPath(url_, backup::kIndexFile);
    std::string bytes;
    const Status fetched = Get(path, [&](std::string_view more, auto) {
      return bytes.append(more).size() <= room_.most_bytes();
    });
    if (fetched.code() == Code::kNotFound) {
      return Error(Code::kNotFound, "{} is missing: `backup create --publish` writes it", path);
    }
    TF_TRY(fetched);
    if (bytes.size() > room_.most_bytes())
      return Error(Code::kInvalid, "{} is too large for this --memory", path);
    std::string contents;
    const backup::PieceVisitor keep = [&](std::string_view piece, auto) { contents += piece; };
    CheckedStream stream(keep);
    stream.Add(bytes, bytes.size());
    TF_TRY(stream.Finish(path));
    TF_ASSIGN(files_, backup::DecodeIndex(contents));
    for (StoredFile& file : files_) file.path = JoinPath(url_, file.path);
    return {};
  }

  std::size_t width() const override { return kRemoteWidth; }
  Status Check() override { return http_->Check(); }

  Result<std::vector<std::string>> List(const std::string& directory) override {
    TF_ASSIGN(const std::vector<StoredFile> files, ListAll(directory));
    if (files.empty()) return Error(Code::kNotFound, "{} holds nothing", directory);
    std::vector<std::string> names;
    for (const StoredFile& file : files) {
      std::string name = file.path.substr(0, file.path.find('/'));
      if (names.empty() || names.back() != name) names.push_back(std::move(name));
    }
    std::ranges::sort(names);
    return names;
  }

  Result<std::vector<StoredFile>> ListAll(const std::string& directory) override {
    const std::string prefix = JoinPath(directory, "");
    std::vector<StoredFile> files;
    for (auto file = From(prefix); file != files_.end() && file->path.starts_with(prefix); ++file)
      files.push_back({file->path.substr(prefix.size()), file->bytes});
    return files;
  }

  Result<std::uint64_t> Size(const std::string& path) override {
    const auto file = From(path);
    if (file != files_.end() && file->path == path) return file->bytes;
    return Error(Code::kNotFound, "{} is missing", path);
  }

  Status Read(const std::string& path, const backup::PieceVisitor& visit) override {
    TF_ASSIGN(const std::uint64_t file_bytes, Size(path));
    if (file_bytes > backup::kOrdinaryFileBytes) TF_TRY(room_.Check(file_bytes).During(path));
    CheckedStream stream(visit);
    TF_TRY(Get(path, [&](std::string_view bytes, auto) { return stream.Add(bytes, file_bytes); }));
    return stream.Finish(path);
  }

  Result<std::unique_ptr<DirectoryLock>> Hold(const std::string&) override { return ReadOnly(); }
  Status Settle(const std::string&) override { return ReadOnly(); }
  Status Write(const std::string&, std::string_view) override { return ReadOnly(); }
  Status Begin(const std::string&, std::string_view) override { return ReadOnly(); }
  Status Finish(const std::string&, std::string_view) override { return ReadOnly(); }
  Result<std::string> SetAside(const std::string&) override { return ReadOnly(); }
  Status Remove(const std::string&, const NameTest&) override { return ReadOnly(); }
  Status Discard(const std::string&) override { return ReadOnly(); }

 private:
  Status ReadOnly() const { return Error(Code::kInvalid, "{} can only be read", url_); }

  std::vector<StoredFile>::const_iterator From(const std::string& path) const {
    return std::ranges::lower_bound(files_, path, {}, &StoredFile::path);
  }

  Status Get(const std::string& path, BodySink sink) {
    const std::string what = "reading " + path;
    TF_ASSIGN(const HttpReply reply, http_->Send({.url = path, .sink = std::move(sink)}, what));
    if (reply.status == 404) return Error(Code::kNotFound, "{} is missing", path);
    return reply.ok() ? Status() : http_->Refused(reply, what);
  }

  const std::unique_ptr<HttpClient> http_;
  const std::string url_;
  const ReplyRoom room_;
  std::vector<StoredFile> files_;  // Sorted, by their whole URLs.
};

}  // namespace

Result<std::unique_ptr<backup::Store>> OpenPublished(Runtime& runtime, const RemoteOptions& options,
                                                     ReplyRoom room) {
  TF_TRY(CheckWebAddress(options.url));
  TF_ASSIGN(auto http,
            HttpClient::Open(runtime, {.authority = options.settings.authority}, options.patience));
  auto store = std::make_unique<PublishedStore>(std::move(http), options.url, room);
  TF_TRY(store->ReadIndex());
  return store;
}

}  // namespace tallyfold::bucket
