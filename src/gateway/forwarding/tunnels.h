#pragma once

#include <map>

#include "group/ports.h"
#include "http/relayed_exchange.h"
#include "node/access.h"

namespace relaymesh::gateway {

/// A request that has been admitted, by this member or another.
struct Admitted {
  io::HttpExchangePtr exchange;
  std::shared_ptr<node::Admission> admission;
};

/// The same admission, which keeps the token for as long as anyone serves the request.
std::shared_ptr<node::Admission> holding(std::shared_ptr<node::Admission> admission, std::shared_ptr<char> token);

/// The answer that means "ask whoever owns the peer now".
io::HttpResponse no_owner();
bool is_no_owner(const io::HttpResponse& response);
/// The same from an owner that has closed its store, so that the request can have no further effect.
io::HttpResponse owner_closed();
bool is_owner_closed(const io::HttpResponse& response);

/// Carries requests between members, on the connections that the bank's own key has authenticated. So no token
/// crosses, and no member needs another's API address or certificate.
///
/// Each side asks for the next piece of a body, so one is in flight at a time. Any message may be lost. So each side
/// keeps saying how many it has sent for each tunnel, and a tunnel whose counts stop agreeing is closed.
class Tunnels {
 public:
  Tunnels(Runtime& runtime, group::Network& network, std::function<void(Admitted)> serve);

  /// Has that member answer the request, or answers `no_owner`.
  void forward(group::MemberId to, const Admitted& request);
  void on_message(group::MemberId from, const Buffer& bytes);
  void on_hung_up(group::MemberId member);

  struct Message;

 private:
  using Key = std::pair<group::MemberId, uint64_t>;

  struct Tunnel {
    uint64_t sent = 0;
    uint64_t received = 0;
    Instant heard;

    // At the member that has the client.
    Admitted request;
    io::PieceCallback awaits_piece;

    // At the member that answers.
    std::weak_ptr<io::RelayedExchange> served;
    io::PartCallback awaits_part;
    size_t most_bytes = 0;
    uint64_t reads = 0;
    /// It stays open if the read that made it ends by its limit, and `unread` keeps what it brings for later ones.
    bool has_open_ask = false;
    Instant asked;
    std::optional<Result<io::BodyPart>> unread;
    std::shared_ptr<char> lateness;
    bool is_fast = false;
    std::optional<io::StreamedBody> answer;
  };

  struct Other {
    /// In any tunnel. That shows it to be in touch while its pulses queue behind parts.
    Instant replied;
    /// Shared with each tunnel that has a late part to come, or to be read.
    std::shared_ptr<char> lateness = std::make_shared<char>();
  };

  Tunnel& open(const Key& key);
  void send(const Key& key, Message message);
  void close(const Key& key, bool tells_other);
  void pulse();

  void take_request(const Key& key, const Message& message);
  void read_part(const Key& key, io::BodyWant want, io::PartCallback callback);
  /// With what has come, or with nothing.
  static void end_read(Tunnel& tunnel);
  void send_answer(const Key& key, const io::HttpResponse& head, std::optional<io::StreamedBody> body,
                   const std::string& detail, bool is_head);
  void give_piece(const Key& key, Tunnel& tunnel);
  void give_part(const Key& key, Tunnel& tunnel, const Message& message);
  void take_answer(const Key& key, Tunnel& tunnel, const Message& message);

  Runtime& runtime_;
  group::Network& network_;
  std::function<void(Admitted)> serve_;
  /// From a random start, so that no two members, or runs of one, use the same.
  uint64_t next_id_;
  std::map<Key, Tunnel> tunnels_;
  std::map<group::MemberId, Other> others_;
  Timer pulse_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
