// Makes a second copy of a key_value store, by way of a backup. If it is killed, the copy does not
// open until the same command has been run again and has finished.
//
//   $ key_value_copy /tmp/store /tmp/backups /tmp/copy
//   backed up version 2
//   restored version 2

#include <tallyfold/backup.h>

#include <iostream>

namespace {

using tallyfold::Status;

// A replicated program would check its validators' signatures here. This one has none, so it
// trusts just the headers that its first copy has committed.
Status CheckAgainst(const tallyfold::Engine& first, const tallyfold::Committed& committed) {
  const auto header = first.HeaderAt(committed.header.version);
  if (!header.ok() || *header == committed.header) return header.status();
  return {tallyfold::Code::kMismatch, "the backup is of another store"};
}

Status Run(const std::string& from, const std::string& by_way_of, const std::string& to) {
  const auto disk = tallyfold::NewRealDisk();
  const auto runtime = tallyfold::NewRealRuntime();
  const auto first = tallyfold::Engine::OpenReadOnly({.directory = from}, *disk, *runtime);
  if (!first.ok()) return first.status();
  const tallyfold::Backups backups{
      .disk = disk.get(),
      .runtime = runtime.get(),
      .directory = by_way_of,
      .check_certificate = [&](const auto& committed) { return CheckAgainst(**first, committed); }};

  const auto made = tallyfold::CreateBackup(backups, **first, {.since = (*first)->floor()});
  if (!made.ok()) return made.status();
  std::cout << "backed up version " << Number(made->version) << '\n';

  const auto restored = tallyfold::RestoreBackup(backups, {.engine = {.directory = to}});
  if (!restored.ok()) return restored.status();
  std::cout << "restored version " << Number(restored->header.version) << '\n';
  return {};
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: key_value_copy STORE BACKUPS COPY\n";
    return 2;
  }
  const Status status = Run(argv[1], argv[2], argv[3]);
  if (!status.ok()) std::cerr << status.ToString() << '\n';
  return static_cast<int>(status.code());
}
