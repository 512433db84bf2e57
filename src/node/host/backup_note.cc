#include "node/host/backup_note.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <thread>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "base/shortage.h"
#include "base/text.h"
#include "base/wall_clock.h"
#include "node/config/member_notes.h"

namespace tallyfold {
namespace {

using Clock = std::chrono::steady_clock;
constexpr auto kReadEvery = std::chrono::seconds(2);
constexpr std::size_t kMostBytes = 256;

}  // namespace

Result<BackupNote> ReadBackupNote(const NodeConfig& config) {
  TF_ASSIGN(std::string text,
            ReadLocalFile(FindNote(config, kBackupNote), Secrecy::kPublic, kMostBytes));
  if (text.ends_with('\n')) text.pop_back();
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  BackupNote note;
  TF_ASSIGN(note.time_ms, ParseWholeNumber(words[0]));
  if (words.size() != 4) return note;
  TF_ASSIGN(const std::uint64_t first, ParseWholeNumber(words[1]));
  TF_ASSIGN(const std::uint64_t last, ParseWholeNumber(words[2]));
  TF_ASSIGN(const std::string hash, FromHex(words[3]));
  note.saved = {Version{first}, Version{last}, Reader(hash).ReadHash()};
  return note;
}

Status WriteBackupNote(const NodeConfig& config, const BackupNote& note) {
  std::string text = std::to_string(note.time_ms);
  if (const auto& saved = note.saved) {
    text += fmt::format(" {} {} {}", Number(saved->first), Number(saved->last),
                        ToHex(saved->header_hash));
  }
  return ReplaceFile(NotePath(config, kBackupNote), text + '\n');
}

struct BackupWatch::State {
  explicit State(NodeConfig member) : config(std::move(member)) {}

  void Read() {
    const Result<BackupNote> found = ReadBackupNote(config);
    const std::lock_guard lock(mutex);
    if (found.ok()) note = *found;
    if (found.status().code() == Code::kNotFound) note.reset();
    next_read = Clock::now() + kReadEvery;
  }

  const NodeConfig config;
  std::mutex mutex;  // Guards the rest.
  std::optional<BackupNote> note;
  Clock::time_point next_read;
};

BackupWatch::BackupWatch(const NodeConfig& config) : state_(std::make_shared<State>(config)) {
  state_->Read();
}

std::optional<BackupNote> BackupWatch::note() const {
  const std::lock_guard lock(state_->mutex);
  // The thread owns all that it uses, so that the member can stop without it.
  const auto read = [this] { std::thread([state = state_] { state->Read(); }).detach(); };
  if (Clock::now() >= state_->next_read && UnlessRefusedAThread(read).ok())
    state_->next_read = Clock::time_point::max();
  return state_->note;
}

std::uint64_t BackupWatch::AgeSeconds() const {
  const std::optional<BackupNote> last = note();
  const std::uint64_t now_ms = WallClockMs();
  return last ? (now_ms - std::min(now_ms, last->time_ms)) / 1000 + 1 : 0;
}

}  // namespace tallyfold
