#pragma once

#include "custody/books.h"
#include "custody/room/commons.h"
#include "custody/types.h"
#include "network/map.h"

namespace relaymesh::custody {

class Loans;

/// How long an answer waits for the peer to confirm it.
inline constexpr Duration kConfirmationPatience = 5s;

class Answerer;
class Archiver;
class Fetcher;
class StreamWriter;

/// Joins a channel's two directions, so that the batches which a sender has lost can go back to it on the stream
/// of the other. Each is null while there is none.
struct WayBack {
  /// Has the batches that the peer recalls, and `writer` sends them.
  Answerer* answerer = nullptr;
  StreamWriter* writer = nullptr;
  /// Takes those that the peer sends back.
  Fetcher* fetcher = nullptr;
};

/// What all the sessions of one store share.
struct StoreContext {
  Runtime& runtime;
  Options options;
  /// The options', or this store's own.
  std::shared_ptr<Commons> commons;
  network::MapPtr map;
  network::Credentials credentials;
  std::unique_ptr<Books> books;
  std::unique_ptr<store::Store> store;
  /// Null unless other stores share its segments.
  std::shared_ptr<Loans> loans;
  /// The one that tends the books.
  Archiver* archiver = nullptr;
  /// When the books' clock would have read zero.
  Instant epoch;
  std::function<void(const Event&)> on_event = [](const Event&) {};
  std::map<PeerChannel, WayBack> ways_back;
  bool displaced = false;
  std::function<bool()> is_isolated = [] { return false; };
  /// Whether the map has a session to this bank, or a member's other stores may have.
  bool receives = false;
  /// The books', as of the last tick.
  uint64_t lasting_bytes = 0;
  store::Grant grant;
  /// They run soon after the next.
  std::vector<Task> awaiting_grant;
  /// As in `store::RoomUse`, since the last tick began.
  uint64_t oversized_bytes = 0;

  [[nodiscard]] Budgets& budgets() const { return *commons->budgets; }
  [[nodiscard]] Duration clock() const { return runtime.now() - epoch; }
  [[nodiscard]] bool failed() const { return store->failure().has_value(); }
  [[nodiscard]] bool is_instant(const Book& book) const {
    const std::optional<NodeId> peer = book.channel().empty() ? std::nullopt : map->network.find_node(book.peer());
    if (!peer) return false;
    const network::Session* session = book.side() == Side::kOutbox ? map->network.find_session(credentials.self, *peer)
                                                                   : map->network.find_session(*peer, credentials.self);
    return session != nullptr && session->is_instant(book.channel());
  }

  void reply_when_durable(Reply<void> reply, Duration patience = {}) const {
    store->when_durable([this, reply = std::move(reply)] { reply(failed() ? refuse_failed() : Outcome<void>()); },
                        patience);
  }

  [[nodiscard]] tl::unexpected<Refusal> refuse_failed() const {
    return refuse(Refusal::Code::kDiskFailed, "this gateway's disk has failed, and it confirms nothing more: {}",
                  store->failure().value_or(""));
  }
  /// Why no change can be synced now, if none can.
  [[nodiscard]] Outcome<void> check_disk() const {
    if (failed()) return refuse_failed();
    if (const std::optional<std::string>& shortage = store->shortage()) {
      return refuse(Refusal::Code::kCatchingUp, "this gateway's store is waiting: {}. Try again shortly", *shortage);
    }
    return {};
  }
  /// Comes before every answer that there is no such batch.
  [[nodiscard]] Outcome<void> check_in_touch() const {
    if (!is_isolated()) return {};
    return refuse(Refusal::Code::kCatchingUp,
                  "this gateway has no link with any relay, so it cannot tell whether another has taken its place");
  }
  [[nodiscard]] tl::unexpected<Refusal> refuse_unconfirmed(const std::string& peer) const {
    return refuse(Refusal::Code::kCatchingUp,
                  "{} does not answer, so this gateway cannot tell whether another has taken its place and has more",
                  peer);
  }
  [[nodiscard]] tl::unexpected<Refusal> refuse_catching_up(const std::string& peer) const {
    if (displaced) return refuse(Refusal::Code::kCatchingUp, "another process has taken this gateway's place");
    return refuse(Refusal::Code::kCatchingUp, "this gateway has not yet caught up with {}. Try again shortly", peer);
  }
};

/// What the map says of one session.
enum class MapStatus {
  kOpen,
  kClosing,
  kRemoved,
  /// Its peer's id now belongs to another firm, which must be told nothing and given nothing.
  kStranger,
};

inline std::string stranger_cause(const std::string& peer) {
  return fmt::format(
      "the map gives {} only keys that are not those of the firm that had that id. An id names one firm for ever: "
      "enrol a new firm under a new id, or list a key that the old one held",
      peer);
}

}  // namespace relaymesh::custody
