#include "sync/backup/parts.h"

#include <optional>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "base/text.h"
#include "merkle/ledger_leaves.h"
#include "merkle/sha256.h"
#include "sync/backup/contents.h"
#include "sync/chunk_plan.h"

namespace tallyfold::backup {
namespace {

std::string_view RecipientOf(const BackupContext& context) {
  return context.cipher ? context.cipher->public_key() : "";
}

}  // namespace

Status Parts::Write(std::string_view name, std::string contents, std::string_view note) const {
  if (folder_.manifest->packed) contents = Compressed(std::move(contents));
  if (are_encrypted()) {
    TF_CHECK(cipher_ && cipher_->public_key() == folder_.manifest->recipient);
    const std::string label = std::string(PlaceOf(name).view()).append(note);
    std::string head;
    PutBytes(head, label);
    head += cipher_->Encrypt(contents, label);
    contents.insert(0, head);
  }
  return store_->Write(folder_.PathOf(name), contents);
}

Result<std::string> Parts::Read(std::string_view name) const {
  TF_CHECK(are_readable());
  const std::string path = folder_.PathOf(name);
  TF_ASSIGN(std::string bytes, ReadContents(*store_, path));
  if (!are_encrypted()) return bytes;
  Reader reader(bytes);
  const std::string_view label = reader.ReadBytes();
  const std::string_view envelope = reader.ReadRaw(Cipher::kEnvelopeBytes);
  TF_TRY(NoteIn(label, name).status());
  const std::size_t head_bytes = bytes.size() - reader.rest().size();
  if (!reader.ok() || !cipher_->Decrypt(std::span(bytes).subspan(head_bytes), label, envelope))
    return Error(Code::kCorrupt, "{} does not decrypt", path);
  bytes.erase(0, head_bytes);
  return Decompressed(std::move(bytes), path);
}

Result<std::string> Parts::ReadNote(std::string_view name) const {
  std::optional<std::string> label;
  TF_TRY(VisitContents(*store_, folder_.PathOf(name), [&](std::string_view piece, std::uint64_t) {
    if (!label) label = Reader(piece).ReadBytes();
  }));
  if (!label) label.emplace();
  TF_ASSIGN(const std::string_view note, NoteIn(*label, name));
  return std::string(note);
}

// The same name holds other bytes in another history, and in a snapshot of another version.
Hash Parts::PlaceOf(std::string_view name) const {
  const Manifest& manifest = *folder_.manifest;
  const bool is_of_snapshot = name == kRecordsFile || PrefixNamed(name);
  const Header& header =
      is_of_snapshot && manifest.snapshot ? manifest.snapshot->header : manifest.newest.header;
  return Sha256Stream().Add(HeaderHash(header).view()).Add(manifest.recipient).Add(name).Finish();
}

Result<std::string_view> Parts::NoteIn(std::string_view label, std::string_view name) const {
  if (label.starts_with(PlaceOf(name).view())) return label.substr(sizeof(Hash));
  return Error(Code::kCorrupt, "{} is another file than its name says", folder_.PathOf(name));
}

Status CheckSameRecipient(const BackupContext& context, std::span<const Folder> folders) {
  for (const Folder& folder : folders) {
    if (!folder.manifest || folder.manifest->recipient == RecipientOf(context)) continue;
    if (folder.manifest->recipient.empty())
      return Error(Code::kInvalid, "{} is not encrypted: use another directory", folder.path);
    return Error(Code::kInvalid,
                 "{} is encrypted to {}: give --encrypt-to if that is your key, or use another "
                 "directory",
                 folder.path, ToHex(folder.manifest->recipient));
  }
  return {};
}

Status CheckCanDecrypt(const BackupContext& context, std::span<const Folder> folders) {
  for (const Folder& folder : folders) {
    if (!folder.manifest || folder.manifest->recipient.empty()) continue;
    if (folder.manifest->recipient == RecipientOf(context) && context.cipher->has_secret_key())
      continue;
    return Error(Code::kDenied, "{} is encrypted: give --key, with the secret key of {}",
                 folder.path, ToHex(folder.manifest->recipient));
  }
  return {};
}

}  // namespace tallyfold::backup
