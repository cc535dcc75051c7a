#pragma once

#include "io/name_lookup.h"
#include "link/core/handshake.h"
#include "link/path.h"

namespace relaymesh::io {

/// The longest wait for the next dial, after this many have failed.
Duration dial_backoff(uint32_t failures);

/// Calls one neighbour until it is told to stop. Each attempt has a new port, and takes the next of the neighbour's
/// addresses and of the pair's secrets, so no one bad flow, address or key keeps a link down.
class Dialler {
 public:
  class Owner : public Path::Listener {
   public:
    /// An attempt has failed, for this reason.
    virtual void on_dial_failed(std::string_view reason) = 0;
    virtual void on_dial_sent(size_t ip_bytes) = 0;
  };

  /// Repeats each knock from this node's other source address, only to learn whether that one works.
  struct Scout {
    std::unique_ptr<Path> path;
    uint64_t nonce = 0;
    std::optional<Instant> answered;
  };

  struct Attempt {
    std::unique_ptr<Path> path;
    crypto::Key secret{};
    /// The knock, or the hello once it has been challenged. It is sent until it is answered.
    Handshake said;
    std::optional<crypto::Ephemeral> ephemeral;
    Instant gives_up;
    /// When a challenge first showed that the neighbour still has this end's link.
    std::optional<Instant> link_found;
    std::optional<Scout> scout;
  };

  Dialler(LinkCommons& commons, NodeId neighbour, Owner& owner);

  /// It begins disabled, and starts when it is enabled.
  void set_enabled(bool enabled);
  /// These do nothing if it is disabled, or dialling already.
  void start();
  void start_after_backoff();
  /// Forgets its failures, and what it has learned of any address that the map has changed, at either end.
  void start_afresh();
  /// Refreshes the neighbour's addresses.
  void look_up();
  void stop();
  void rest_until(Instant when);
  /// The last link lasted, so the next dial need not wait.
  void note_steady_link() { failures_ = 0; }

  /// Whether a dial has had time for an answer, and none has failed in any other way since.
  [[nodiscard]] bool is_unanswered() const;
  /// The last link ended with no sign that the neighbour has gone, so that holds from now.
  void presume_unanswered();
  [[nodiscard]] Attempt* attempt() { return attempt_ ? &*attempt_ : nullptr; }
  /// Goes on with a hello, at once or after `delay`.
  void send_hello(const Handshake& hello, const crypto::Ephemeral& ephemeral, Duration delay);
  /// It may be for the scout.
  void note_challenge(uint64_t nonce);
  /// Ends the attempt if its socket has trouble.
  void check_socket();
  void fail(std::string_view reason);

  /// A socket to the neighbour's address, from a new port.
  [[nodiscard]] Result<std::shared_ptr<UdpSocket>> open_socket() const;

 private:
  [[nodiscard]] bool is_turn_of_home() const;
  [[nodiscard]] Duration round_trip_on_the_map() const;
  [[nodiscard]] Duration time_for_a_step() const;
  [[nodiscard]] Duration time_to_knock() const;
  [[nodiscard]] bool is_at_home(const UdpSocket& socket) const;
  void on_timer();
  void knock_again();
  void send_scout(Attempt& attempt);
  void begin_attempt();
  /// A neighbour with several keys may be using any one.
  void take_next_secret();
  void send();
  void send_on(Path& path, const Datagrams& datagram);

  LinkCommons& commons_;
  NodeId neighbour_;
  Owner& owner_;
  std::optional<NameLookup> lookup_;
  std::string looked_up_;  ///< The name that these are of.
  std::vector<SocketAddress> addresses_;
  std::optional<Attempt> attempt_;
  bool enabled_ = false;
  bool dialling_ = false;
  uint32_t failures_ = 0;
  uint32_t turn_ = 0;     ///< Chooses the address and the secret, and moves on only after a failure.
  uint32_t unheard_ = 0;  ///< Attempts that were neither answered nor refused.
  /// Whether the last attempt that was answered left from this node's address in the map.
  std::optional<bool> answered_at_home_;
  std::optional<SocketAddress> home_when_answered_;
  Instant resting_until_;
  std::optional<Instant> waiting_since_;
  Timer timer_;
};

}  // namespace relaymesh::io
