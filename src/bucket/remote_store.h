#pragma once

// Backups that are named by a URL.

#include <memory>
#include <string>
#include <string_view>

#include "bucket/settings.h"
#include "sync/backup/store.h"
#include "sync/reply_room.h"

namespace tallyfold::bucket {

// Requests at once. Each waits for a round trip, and for a store that is slow to begin.
inline constexpr std::size_t kRemoteWidth = 16;

inline bool IsBucket(std::string_view place) { return place.starts_with("s3://"); }
inline bool IsPublished(std::string_view place) {
  return place.starts_with("https://") || place.starts_with("http://");
}

struct RemoteOptions {
  std::string url;  // The directory, with no slash at its end.
  Settings settings;
  Duration patience{};  // How long to keep trying one request.
};

// For s3://BUCKET/PREFIX. The runtime must outlive either store.
Result<std::unique_ptr<backup::Store>> OpenBucket(Runtime& runtime, const RemoteOptions& options);

// For a copy that a web server publishes, with its index. It is only read, and is sent no
// credentials. A file that the room cannot hold is refused before it is fetched.
Result<std::unique_ptr<backup::Store>> OpenPublished(Runtime& runtime, const RemoteOptions& options,
                                                     ReplyRoom room);

}  // namespace tallyfold::bucket
