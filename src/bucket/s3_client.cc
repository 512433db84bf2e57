#include "bucket/s3_client.h"

#include <absl/strings/ascii.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <pugixml.hpp>
#include <set>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"

namespace tallyfold::bucket {
namespace {

using Method = HttpRequest::Method;

// As a signature wants it, since libcurl signs a URL as it is given.
std::string Encoded(std::string_view text, std::string_view kept = "") {
  std::string out;
  for (const char c : text) {
    const auto byte = static_cast<unsigned char>(c);
    const bool is_plain = absl::ascii_isalnum(byte) || c == '-' || c == '.' || c == '_' ||
                          c == '~' || kept.find(c) != std::string_view::npos;
    out += is_plain ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return out;
}

// Every store checks this one, and a bucket with locked objects demands it.
Result<std::string> Md5Of(std::string_view head, std::string_view body) {
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context(EVP_MD_CTX_new(),
                                                                   EVP_MD_CTX_free);
  std::array<unsigned char, 16> digest{};
  if (!context || EVP_DigestInit(context.get(), EVP_md5()) != 1 ||
      EVP_DigestUpdate(context.get(), head.data(), head.size()) != 1 ||
      EVP_DigestUpdate(context.get(), body.data(), body.size()) != 1 ||
      EVP_DigestFinal(context.get(), digest.data(), nullptr) != 1) {
    return Error(Code::kInternal, "OpenSSL gives no MD5");
  }
  return std::string(digest.begin(), digest.end());
}

// Adds a page's keys, and gives the token of the next page, which is empty after the last.
Result<std::string> ReadPage(const std::string& text, std::string_view prefix,
                             std::vector<backup::StoredFile>& files) {
  pugi::xml_document document;
  const bool parsed = document.load_buffer(text.data(), text.size());
  const pugi::xml_node page = document.child("ListBucketResult");
  const std::string token = page.child_value("NextContinuationToken");
  const bool has_more = page.child("IsTruncated").text().as_bool();
  if (!parsed || !page || (has_more && token.empty()))
    return Error(Code::kInvalid, "the reply is not an S3 store's listing");
  const auto add = [&](std::string_view key, std::uint64_t bytes) {
    if (key.starts_with(prefix) && key != prefix)
      files.push_back({std::string(key.substr(prefix.size())), bytes});
  };
  for (const pugi::xml_node object : page.children("Contents"))
    add(object.child_value("Key"), object.child("Size").text().as_ullong());
  for (const pugi::xml_node folder : page.children("CommonPrefixes"))
    add(folder.child_value("Prefix"), 0);
  return has_more ? token : "";
}

}  // namespace

S3Client::S3Client(HttpClient& http, std::string_view endpoint, std::string_view bucket)
    : http_(http), bucket_(bucket), url_(JoinPath(endpoint, Encoded(bucket))) {}

std::string S3Client::NameOf(std::string_view key) const {
  return fmt::format("s3://{}/{}", bucket_, key);
}

HttpRequest S3Client::RequestFor(Method method, std::string_view key, std::string_view head,
                                 std::string_view body) const {
  return {
      .method = method,
      .url = key.empty() ? url_ : JoinPath(url_, Encoded(key, "/")),
      .headers = {"x-amz-content-sha256: " + ToHex(Sha256Stream().Add(head).Add(body).Finish())},
      .head = head,
      .body = body};
}

Status S3Client::Get(std::string_view key, const BodySink& sink) {
  HttpRequest request = RequestFor(Method::kGet, key);
  request.sink = sink;
  const std::string what = "reading " + NameOf(key);
  TF_ASSIGN(const HttpReply reply, http_.Send(request, what));
  if (reply.ok()) return {};
  if (reply.status == 404 && reply.error_name() == "NoSuchKey")
    return Error(Code::kNotFound, "{} is missing", NameOf(key));
  return http_.Refused(reply, what);
}

Status S3Client::Put(std::string_view key, std::string_view head, std::string_view body,
                     If condition) {
  HttpRequest request = RequestFor(Method::kPut, key, head, body);
  TF_ASSIGN(const std::string md5, Md5Of(head, body));
  request.headers.push_back("Content-MD5: " + ToBase64(md5));
  if (condition == If::kAbsent) request.headers.emplace_back("If-None-Match: *");
  const std::string what = "writing " + NameOf(key);
  TF_ASSIGN(const HttpReply reply, http_.Send(request, what));
  if (reply.ok()) return {};
  if (condition == If::kAbsent && reply.status == 501) {
    // This store has no conditions, so it is safe for one job at a time.
    const Status found = Get(key, [](std::string_view, auto) { return false; });
    if (found.code() == Code::kNotFound) return Put(key, head, body, If::kAlways);
    TF_TRY(found);
  } else if (condition != If::kAbsent || reply.status != 412) {
    return http_.Refused(reply, what);
  }
  return Error(Code::kExists, "{} exists", NameOf(key));
}

Status S3Client::Delete(std::string_view key) {
  const std::string what = "deleting " + NameOf(key);
  TF_ASSIGN(const HttpReply reply, http_.Send(RequestFor(Method::kDelete, key), what));
  return reply.ok() || reply.error_name() == "NoSuchKey" ? Status() : http_.Refused(reply, what);
}

Result<std::vector<backup::StoredFile>> S3Client::List(const std::string& prefix, Depth depth) {
  const std::string what = "listing " + NameOf(prefix);
  std::vector<backup::StoredFile> files;
  std::set<std::string> tokens;
  std::string token;
  do {
    HttpRequest request = RequestFor(Method::kGet, "");
    // A signature needs the names in order.
    request.url += fmt::format("?{}{}list-type=2&prefix={}",
                               token.empty() ? "" : "continuation-token=" + Encoded(token) + "&",
                               depth == Depth::kOne ? "delimiter=%2F&" : "", Encoded(prefix));
    TF_ASSIGN(const HttpReply reply, http_.Send(request, what));
    if (!reply.ok()) return http_.Refused(reply, what);
    const Result<std::string> next = ReadPage(reply.body, prefix, files);
    if (!next.ok()) return http_.Fail(next.status().During(what));
    token = *next;
    if (!tokens.insert(token).second)
      return http_.Fail(Error(Code::kInvalid, "{}: the store repeats a page", what));
  } while (!token.empty());
  std::ranges::sort(files, {}, &backup::StoredFile::path);
  return files;
}

}  // namespace tallyfold::bucket
