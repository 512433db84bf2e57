#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "sealed/file/description.h"

namespace tallyfold::sealed {

inline constexpr std::uint64_t kLiveRange = 0;

struct ListedFile {
  Identity identity;
  Description description;
  std::uint64_t file_bytes = 0;
  LogSpan log_span;         // Only for a table.
  std::string cold_folder;  // The catalog's, if the file lies there and not with its store.
  std::uint64_t range = kLiveRange;
  bool is_set_aside = false;  // Its range is not known to be of this history, and is never read.
  std::string
      certificate;  // Of its last version, if it ended the records when they were set aside.
  std::optional<Hash> digest;  // Of a table (file/pieces.h), unless release 0.4.0 wrote it.

  bool is_cold() const { return !cold_folder.empty(); }
  friend bool operator==(const ListedFile&, const ListedFile&) = default;
};

}  // namespace tallyfold::sealed
