#pragma once

// How to reach a store, under the names that S3's own tools use. They come only from a file or the
// environment: there is no default address, and no metadata service is asked.

#include <string>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold::bucket {

struct Settings {
  std::string endpoint;   // AWS_ENDPOINT_URL
  std::string region;     // AWS_REGION
  std::string key;        // AWS_ACCESS_KEY_ID
  std::string secret;     // AWS_SECRET_ACCESS_KEY
  std::string token;      // AWS_SESSION_TOKEN
  std::string authority;  // AWS_CA_BUNDLE
};

// No error of these repeats a value, or a line of the file.

// Lines of NAME=VALUE, as systemd reads them.
Result<Settings> ParseSettings(std::string_view text);
Settings SettingsOfEnvironment();
// kInvalid unless they are enough for a bucket, and can go into a request as they are.
Status CheckForBucket(const Settings& settings);

// kInvalid unless it is an http:// or https:// URL with no name, password or query.
Status CheckWebAddress(std::string_view url);

}  // namespace tallyfold::bucket
