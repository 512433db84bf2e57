#pragma once

// Cards and handovers travel on short connections of their own, with one question and one answer.
// Neither end checks the other's certificate, since a card is how a new certificate comes to be
// known.

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "rpc/cards/card_book.h"
#include "rpc/links/strand.h"
#include "rpc/net/lookups.h"

namespace tallyfold {

inline constexpr std::string_view kCardProtocol = "tallyfold-cards/1";

std::shared_ptr<links::Strand::Owner> NewCardAnswerer(
    std::function<Result<std::string>(std::string_view question)> answer);

// Asks members about cards. Any thread may call it.
class Courier {
 public:
  using Done = std::function<void(const Result<std::string>& answer)>;

  // A member gives its handovers to anyone that it finds to lack them. A client only listens.
  enum class Of : std::uint8_t { kClient, kMember };

  explicit Courier(Runtime& runtime, Of whom = Of::kClient);
  // An answer can lead to another question, so the loop must end while look-ups can still start.
  ~Courier() { loop_.Stop(); }

  // It never waits. `done` runs once on the courier's thread, within two seconds of the name
  // server's answer, unless the courier is destroyed first.
  void Ask(const std::string& address, std::string question, Done done);
  // The same with the book's question, whose answer the book takes. After a handover it asks again,
  // for the next ones and for the new validators' cards. The book must outlive the courier.
  void Consult(const std::string& address, CardBook& book, const std::vector<Card>& offered,
               const std::string& first, const std::function<void(bool answered)>& done);

 private:
  void Dial(const Lookups::Found& found, const std::string& question, const Done& done);
  // Sends notices for as long as each leads on, and then says whether the member has caught up.
  void Tell(const std::string& address, CardBook& book, Epoch known,
            const std::function<void(bool is_level)>& done);

  const Of whom_;
  const TlsContext tls_;
  IoLoop loop_;
  Lookups lookups_;  // It posts to the loop, so it is destroyed first.
};

// For a client that cannot connect to a member: asks it and a few others for newer cards.
void SeekCard(const Endpoint& endpoint);
// Asks a few members for handovers and cards, and more until any condition holds. Gives whether
// anyone answered.
bool SeekNews(CardBook& book, const std::function<bool()>& is_enough = {});

}  // namespace tallyfold
