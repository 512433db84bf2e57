// A versioned key-value store with proofs, under the simplest ordering there is: each line of the
// standard input is one block.
//
//   $ printf 'colour=red size=9\ncolour=blue\n' | key_value /tmp/store colour
//   committed version 1
//   committed version 2
//   version 2: colour = blue (proved)
//   version 1: colour = red (proved)

#include <tallyfold/engine.h>
#include <tallyfold/verify.h>

#include <iostream>
#include <sstream>

namespace {

using tallyfold::Result;
using tallyfold::Status;

// "key=value" puts a key, and a bare "key" deletes it.
Status CommitLine(tallyfold::Engine& engine, const std::string& line) {
  tallyfold::BlockBuilder builder;
  std::istringstream words(line);
  for (std::string word; words >> word;) {
    if (const std::size_t equals = word.find('='); equals == std::string::npos) {
      builder.Delete(word);
    } else {
      builder.Put(word.substr(0, equals), word.substr(equals + 1));
    }
    builder.AddTransaction(word);
  }
  const Result<tallyfold::Header> header = engine.Prepare(builder.Build(tallyfold::HashOf(line)));
  if (!header.ok()) return header.status();
  // A replicated program would have the header signed here, and pass the signatures on.
  Status committed = engine.Commit(*header, /*certificate=*/"");
  if (committed.ok()) std::cout << "committed version " << Number(header->version) << '\n';
  return committed;
}

Status PrintHistory(const tallyfold::Engine& engine, std::string_view key) {
  const auto newest = engine.ReadAt(engine.committed()->header.version);
  if (!newest.ok()) return newest.status();
  const auto changes = (*newest)->Changes(key, /*limit=*/10);
  if (!changes.ok()) return changes.status();

  for (const tallyfold::Snapshot::Change& change : *changes) {
    const auto snapshot = engine.ReadAt(change.version);
    if (!snapshot.ok()) return snapshot.status();
    const auto proofs = (*snapshot)->Prove({&key, 1});
    if (!proofs.ok()) return proofs.status();
    const auto value = tallyfold::VerifyValue((*snapshot)->header(), key, proofs->front());
    if (!value.ok()) return value.status();
    std::cout << "version " << Number(change.version) << ": " << key
              << (*value ? " = " + **value : " is absent") << " (proved)\n";
  }
  return {};
}

Status Run(const std::string& directory, std::string_view key) {
  const auto disk = tallyfold::NewRealDisk();
  const auto runtime = tallyfold::NewRealRuntime();
  const auto opened = tallyfold::Engine::Open(
      {.directory = directory, .ledger = tallyfold::HashOf("key-value")}, *disk, *runtime);
  if (!opened.ok()) return opened.status();
  tallyfold::Engine& engine = **opened;

  if (!engine.committed()) {
    const auto genesis = engine.Initialize(tallyfold::GenesisOf({{"name", "example"}}));
    if (!genesis.ok()) return genesis.status();
  }
  for (std::string line; std::getline(std::cin, line);) {
    if (Status committed = CommitLine(engine, line); !committed.ok()) return committed;
  }
  return PrintHistory(engine, key);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: key_value DIRECTORY KEY < BLOCKS\n";
    return 2;
  }
  const Status status = Run(argv[1], argv[2]);
  if (!status.ok()) std::cerr << status.ToString() << '\n';
  return static_cast<int>(status.code());
}
