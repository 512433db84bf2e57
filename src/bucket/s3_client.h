#pragma once

// The four calls of the S3 protocol that backups need, on one bucket.

#include <string>
#include <string_view>
#include <vector>

#include "bucket/http_client.h"
#include "sync/backup/store.h"

namespace tallyfold::bucket {

// Any thread may call it. Only kNotFound for a key and kExists leave the client usable.
class S3Client {
 public:
  S3Client(HttpClient& http, std::string_view endpoint, std::string_view bucket);

  // "s3://bucket/key", as errors name it.
  std::string NameOf(std::string_view key) const;

  Status Get(std::string_view key, const BodySink& sink);

  enum class If : std::uint8_t { kAlways, kAbsent };
  // The store checks the bytes against two digests. kExists if the condition fails, which it may
  // for an earlier try of the same call.
  Status Put(std::string_view key, std::string_view head, std::string_view body, If condition);

  Status Delete(std::string_view key);

  enum class Depth : std::uint8_t { kOne, kAll };
  // The keys that follow the prefix, sorted and without it. At depth one, a folder is its name and
  // a slash.
  Result<std::vector<backup::StoredFile>> List(const std::string& prefix, Depth depth);

 private:
  HttpRequest RequestFor(HttpRequest::Method method, std::string_view key,
                         std::string_view head = {}, std::string_view body = {}) const;

  HttpClient& http_;
  const std::string bucket_;
  const std::string url_;
};

}  // namespace tallyfold::bucket
