#pragma once

// Reads and writes the TOML files. The first mistake in a file latches with its line, so a loader
// reads straight through and checks once at the end. A key that nobody read is a mistake too.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "node/host/local_files.h"
#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// The tables of one file share that state, so one thread at a time may use them.
class TomlTable {
 public:
  static Result<TomlTable> Load(const Path& path);
  // `path` names the text in errors, and anchors the relative paths in it.
  static Result<TomlTable> Parse(std::string_view text, const Path& path);

  // Each leaves its value as it is if the key is absent.
  void Read(std::string_view key, std::string& value);
  void Read(std::string_view key, bool& value);
  void Read(std::string_view key, std::uint64_t& value);
  void Read(std::string_view key, std::optional<std::uint64_t>& value);
  void Read(std::string_view key, Duration& value);
  void Read(std::string_view key, Path& value);
  void Read(std::string_view key, std::vector<Path>& values);
  void Read(std::string_view key, std::vector<std::string>& values);
  void ReadSize(std::string_view key, std::uint64_t& bytes);
  // Follows no links, so it does not touch a volume that may hang.
  void ReadUnresolved(std::string_view key, Path& value);

  template <typename T>
  void Require(std::string_view key, T& value) {
    Read(key, value);
    if (!Has(key)) Missing(key);
  }

  // An absent table reads as an empty one.
  TomlTable Table(std::string_view key);
  std::vector<TomlTable> Tables(std::string_view key);
  bool Has(std::string_view key) const;
  bool HasText(std::string_view key) const;
  std::vector<std::string> Keys() const;

  // Latches an error, if it is one, at the key's line.
  void Check(std::string_view key, const Status& status);
  // The first mistake in the whole file. Call it on the top table, after reading everything.
  Status Finish() const;

 private:
  struct File;
  struct Place;

  explicit TomlTable(std::shared_ptr<Place> place) : place_(std::move(place)) {}

  void Missing(std::string_view key);

  std::shared_ptr<Place> place_;
};

// The text as a TOML string, quotes included.
std::string TomlString(std::string_view text);
// The size as a TOML value that ReadSize reads back exactly.
std::string SizeText(std::uint64_t bytes);

}  // namespace tallyfold
