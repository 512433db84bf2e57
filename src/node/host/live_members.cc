#include "node/host/live_members.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "node/config/card_files.h"
#include "node/config/founding_note.h"
#include "node/config/member_notes.h"

namespace tallyfold {
namespace {

// They fit in one card.
constexpr std::size_t kMostIntroduced = 256;
constexpr std::size_t kMaxGuestMessageBytes = 1 << 20;
// A leaver may still owe its clients the answers of the last moments.
constexpr Duration kLeaversGrace = std::chrono::seconds(3);
// RFC 5280 writes "never" as the end of this year.
constexpr std::chrono::sys_days kNever = std::chrono::year(9999) / 1 / 1;

Status CheckIsSameMember(const MemberSetup& running, const MemberSetup& read) {
  if (read.network.ledger_id != running.network.ledger_id ||
      read.network.cards->chain().founders().hash !=
          running.network.cards->chain().founders().hash) {
    return Error(Code::kMismatch, "{} has another ledger id or other validators",
                 read.config.genesis.string());
  }
  if (read.config.name != running.config.name || !IsSameMember(read.member(), running.member())) {
    return Error(Code::kMismatch, "another name, role or signing key for {} needs a restart",
                 running.config.name);
  }
  return {};
}

// Its signature of a change vouches for the pin in its files, and only a start moves the pin.
Status CheckJoinsWithItsPin(const MemberSetup& running, const MemberSetup& read) {
  const std::optional<PublicKey>& key = running.member().key;
  const CardBook& book = *read.network.cards;
  if (!key || read.config.pin == running.config.pin || book.Find(*key).name.empty() ||
      book.chain().newest().PlaceOf(*key))
    return {};
  return Error(Code::kMismatch, "keys.pin has changed since {} started: restart it before it joins",
               running.config.name);
}

// No listed member's name has a space.
Member GuestWith(const std::string& certificate) {
  return {.role = Role::kFollower,
          .endpoint = {.name = "guest " + ToHex(Sha256(certificate).view().substr(0, 8)),
                       .certificate = certificate,
                       .max_message_bytes = kMaxGuestMessageBytes,
                       .welcome = Welcome::kGuest}};
}

// Both lists are indexed by NodeId.
void LogChanges(Runtime& runtime, const std::vector<Member>& before,
                const std::vector<Member>& now) {
  const Endpoint unknown{.welcome = Welcome::kGone};
  for (std::size_t i = 0; i < now.size(); ++i) {
    const Endpoint& was = i < before.size() ? before[i].endpoint : unknown;
    const Endpoint& is = now[i].endpoint;
    const auto log = [&](std::string_view what) {
      runtime.Log(Severity::kInfo, fmt::format("{} {} {}", RoleName(now[i].role), is.name, what));
    };
    if (was.welcome != is.welcome) {
      log(is.welcome == Welcome::kGone ? "is no longer admitted" : "is admitted");
      continue;
    }
    if (was.validates != is.validates) log(is.validates ? "has joined" : "no longer validates");
    if (was.certificate != is.certificate) log("has a new certificate");
    if (was.address != is.address) log("has moved to " + is.address);
  }
}

}  // namespace

LiveMembers::LiveMembers(const MemberSetup& setup, Path config_path, Server& server,
                         Runtime& runtime)
    : setup_(setup),
      config_path_(std::move(config_path)),
      server_(server),
      runtime_(runtime),
      book_(*setup.network.cards),
      files_(setup.server),
      applied_epoch_(book_.epoch()),
      started_(runtime.Now()),
      certificate_files_(setup.certificate_files) {
  table_.Replace(files_.membership.members);
  // Among them may be one of its own that its files do not have.
  if (const auto saved = LoadNews(FindNote(setup.config, kCardsNote)); saved.ok()) {
    saved_handovers_ = saved->handovers.size();
    for (const Card& card : saved->cards) {
      book_.Learn(card);
      saved_.push_back(card.signature);
      if (card.key == setup.member().key) own_serial_saved_ = card.serial;
    }
  }
}

std::vector<Member> LiveMembers::Members() const {
  const std::lock_guard lock(mutex_);
  return table_.members();
}

std::vector<NodeId> LiveMembers::Enter(const MemberChain& chain) {
  book_.Adopt(chain);
  const std::lock_guard lock(mutex_);
  return table_.Reserve(chain.newest().validators);
}

std::vector<Card> LiveMembers::CardsToOffer() const {
  const Member self = Members()[Number(setup_.self)];
  const PublicKey key = self.key.value_or(PublicKey());
  std::vector<Card> cards = {book_.Find(key),
                             self.role == Role::kFollower
                                 ? book_.IntroductionOf(self.endpoint.certificate).value_or(Card())
                                 : book_.Find(key, Card::Kind::kFollowers)};
  std::erase_if(cards, [](const Card& card) { return card.serial == 0; });
  return cards;
}

Status LiveMembers::Reload() {
  const std::lock_guard lock(changing_);
  if (stopped_) return Error(Code::kCancelled, "the node is stopping");
  const Result<std::string> summary = TakeFiles();
  Status status = summary.ok()
                      ? Status()
                      : Error(Code::kInvalid, "the reload was refused, and nothing has changed: {}",
                              summary.status().message());
  NoteProblem(reload_problem_, status);
  if (status.ok()) runtime_.Log(Severity::kInfo, "reloaded its files: " + *summary);
  return status;
}

Result<std::string> LiveMembers::TakeFiles() {
  TF_ASSIGN(MemberSetup read, LoadMemberFiles(config_path_, ListReading::kSkippingLong));
  TF_TRY(CheckIsSameMember(setup_, read));
  TF_TRY(CheckJoinsWithItsPin(setup_, read));
  // This is the last step that can fail.
  if (read.server.listen_address != files_.listen_address) {
    TF_TRY(server_.MoveTo(read.server.listen_address));
  }
  files_ = std::move(read.server);
  book_.Adopt(read.network.cards->chain());
  book_.List(read.network.entries, read.network.own);
  for (const Card& card : read.network.cards->OwnCards()) book_.Learn(card);
  Apply();
  {
    const std::lock_guard lock(mutex_);
    // The monitor goes on showing the certificate that it started with.
    if (auto shown = certificate_files_.extract(setup_.config.monitor.certificate)) {
      read.certificate_files[shown.key()] = shown.mapped();
    }
    certificate_files_ = std::move(read.certificate_files);
  }
  const Membership& lists = files_.membership;
  return fmt::format(
      "{} stubs, {} followers, {} readers, {} submitters and {} admins. It listens on {}, and its "
      "other settings change only at a restart",
      read.network.Count(Role::kStub), read.network.Count(Role::kFollower),
      lists.anyone_reads ? "any" : std::to_string(lists.readers.size()), lists.submitters.size(),
      lists.admins.size(), files_.listen_address);
}

void LiveMembers::FollowCards(const std::set<std::string>& refused) {
  const std::lock_guard lock(changing_);
  if (stopped_) return;
  const std::size_t guests = guests_.size();
  if (Members()[Number(setup_.self)].role == Role::kValidator)
    guests_.insert(refused.begin(), refused.end());
  IntroduceFollowers();
  if (book_.changes() != applied_changes_ || guests_.size() != guests ||
      NeedsLeavers() != has_leavers_)
    return Apply();
  SaveCardsIfNew();
}

void LiveMembers::Stop() {
  const std::lock_guard lock(changing_);
  stopped_ = true;
}

// They may hold the only copies of the change until it is acknowledged (M6). A key may have been
// removed because it leaked, so a restart first has a moment to hear of that.
bool LiveMembers::NeedsLeavers() {
  const MemberChain chain = book_.chain();
  if (chain.epoch() == Epoch{0}) return false;
  const Time now = runtime_.Now();
  if (chain.epoch() != applied_epoch_ ||
      (now > started_ + kLeaversGrace && !protocol_.has_settled(chain.floor()))) {
    leavers_until_ = now + kLeaversGrace;
  }
  return now < leavers_until_;
}

void LiveMembers::Apply() {
  IntroduceFollowers();
  applied_changes_ = book_.changes();
  Roll roll = book_.CurrentRoll();
  has_leavers_ = NeedsLeavers();
  if (!has_leavers_) roll.leavers.clear();
  const bool is_new_epoch = std::exchange(applied_epoch_, roll.epoch) != roll.epoch;
  std::vector<Member> present = PeersIn(std::move(roll), setup_.member());
  // The process shows what its files hold, whatever the network says of it.
  for (Member& member : present) {
    if (member.endpoint.name == setup_.config.name) {
      member.endpoint.certificate = files_.peers.identity.certificate;
    }
    guests_.erase(member.endpoint.certificate);
  }
  std::erase_if(guests_, [this](const std::string& guest) { return !book_.IntroductionOf(guest); });
  for (const std::string& guest : guests_) present.push_back(GuestWith(guest));

  Membership membership = files_.membership;
  std::vector<Member> before;
  {
    const std::lock_guard lock(mutex_);
    before = table_.members();
    table_.Replace(present);
    membership.members = table_.members();
  }
  server_.Update(membership, files_.peers.identity);
  if (is_new_epoch) protocol_.learn(book_.chain());
  SaveCardsIfNew();
  LogChanges(runtime_, before, membership.members);
  NoteProblem(card_problem_, CheckOwnCard());
}

void LiveMembers::IntroduceFollowers() {
  if (!setup_.signing_key || !book_.chain().newest().PlaceOf(*setup_.member().key)) return;
  if (!OwnEntry().signs_cards) return;
  std::string hashes;
  for (const Member& member : book_.Members()) {
    if (member.role == Role::kFollower) hashes += Sha256(member.endpoint.certificate).view();
  }
  // New followers, which the fewest others list, are at the end of the file.
  hashes.erase(0, hashes.size() - std::min(hashes.size(), kMostIntroduced * sizeof(Hash)));
  const Card last = book_.Find(*setup_.member().key, Card::Kind::kFollowers);
  if (last.content == hashes) return;
  book_.Learn(
      SignFollowersCard({book_.ledger(), *setup_.signing_key, last.serial}, std::move(hashes)));
}

void LiveMembers::NoteFounding() {
  if (has_noted_founding_ || book_.epoch() == Epoch{0}) return;
  const std::optional<FoundingNote> note = FoundingNote::Of(setup_);
  has_noted_founding_ =
      !note || writer_.Await([note](Disk& disk) { return note->Write(disk); }).ok();
}

void LiveMembers::SaveCardsIfNew() {
  NoteFounding();
  const std::vector<Card> cards = book_.OwnCards();
  const MemberChain chain = book_.chain();
  if (std::ranges::equal(cards, saved_, {}, &Card::signature) &&
      Number(chain.epoch()) == saved_handovers_)
    return;
  const Status status = writer_.Await(
      [path = SavedCardsOf(setup_.config), text = FormatNews({chain.EncodedAfter(), cards})](
          Disk& /*disk*/) { return ReplaceFile(path, text); });
  NoteProblem(save_problem_, status.During("it cannot save the members' cards"));
  if (!status.ok()) return;
  saved_handovers_ = Number(chain.epoch());
  saved_.clear();
  for (const Card& card : cards) saved_.push_back(card.signature);
}

// Each reading of the files numbers the members anew.
const Member& LiveMembers::OwnEntry() const {
  const std::vector<Member>& members = files_.membership.members;
  const auto own = std::ranges::find_if(members, std::bind_front(IsSameMember, setup_.member()));
  TF_CHECK(own != members.end());
  return *own;
}

// It never signs a card for itself, since the certificate in its files may be one that leaked.
Status LiveMembers::CheckOwnCard() const {
  const Endpoint& own = OwnEntry().endpoint;
  const Endpoint newest = book_.Current(own);
  if (newest.certificate != own.certificate) {
    return Error(Code::kMismatch,
                 "a later card has replaced the certificate in its files, so the members refuse "
                 "it: run `tallyfold renew`");
  }
  if (newest.address != own.address) {
    return Error(Code::kMismatch,
                 "a later card than its own sends the members to {}: run `tallyfold move`",
                 newest.address);
  }
  return {};
}

void LiveMembers::NoteProblem(std::string& slot, const Status& status) {
  const std::lock_guard lock(mutex_);
  const std::string problem = status.ok() ? "" : status.message();
  // Each reload gets its answer.
  const bool is_news = std::exchange(slot, problem) != problem || &slot == &reload_problem_;
  if (is_news && !status.ok()) runtime_.Log(Severity::kError, problem);
}

void LiveMembers::Describe(v1::NodeStatus& status) {
  // A stub gives the epoch of its term.
  if (setup_.member().role != Role::kStub) status.set_epoch(Number(book_.epoch()));
  const std::lock_guard lock(mutex_);
  const Member& self = table_.members()[Number(setup_.self)];
  status.mutable_role()->assign(self.has_retired ? "retired" : RoleName(self.role));
  if (self.has_retired && !status.has_halt()) {
    status.set_reason("a change has removed its key: stop it, and `members rekey` any new one");
  }
  std::vector<std::string> problems = {card_problem_, reload_problem_, save_problem_};
  std::erase(problems, "");
  status.set_files_problem(fmt::format("{}", fmt::join(problems, "; ")));
  auto& gauges = *status.mutable_gauges();
  gauges["files_problems"] = problems.size();

  const auto note = [&](const std::string& holder, const std::string& certificate) {
    const auto [known, is_new] = expiries_.try_emplace(certificate);
    if (is_new) {
      if (const Result<Validity> dates = ValidityOf(certificate); dates.ok())
        known->second = dates->until;
    }
    const std::int64_t seconds = known->second.time_since_epoch().count();
    if (known->second < kNever) {
      auto& earliest =
          status.mutable_certificate_expiries()->insert({holder, seconds}).first->second;
      earliest = std::min(earliest, seconds);
    }
    return seconds;
  };
  for (const Member& member : table_.members()) {
    const Endpoint& endpoint = member.endpoint;
    if (endpoint.welcome != Welcome::kListed) continue;
    const std::int64_t seconds = note(endpoint.name, endpoint.certificate);
    if (endpoint.name == setup_.config.name)
      gauges["certificate_expiry_timestamp_seconds"] = seconds;
  }
  for (const auto& [path, certificates] : certificate_files_) {
    for (const std::string& certificate : certificates) note(path, certificate);
  }
}

}  // namespace tallyfold
