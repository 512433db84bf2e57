#pragma once

// Encrypts backups with libsodium. Each file has a random key of its own, for ChaCha20-Poly1305,
// which is sealed to the X25519 form of an Ed25519 key.

#include <memory>
#include <string>

#include "sync/backup/cipher.h"
#include "tallyfold/status.h"

namespace tallyfold {

// From a public key in hex, or the file of a secret one, or both. Null if both are empty.
Result<std::unique_ptr<backup::Cipher>> LoadBackupCipher(const std::string& public_key,
                                                         const std::string& key_file);

}  // namespace tallyfold
