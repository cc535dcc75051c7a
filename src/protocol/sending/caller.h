#pragma once

#include "protocol/sending/control_routes.h"

namespace relaymesh::protocol {

/// The sender's side of a session's control talk: the handshake, polls and questions. It repeats each until the
/// receiver answers.
class Caller {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_connected() = 0;
    virtual void on_disconnected() = 0;
    /// Once for each acknowledgement, unless a newer one came first. Its status, if any, is the newest.
    virtual void on_ack(const wire::Ack& ack) = 0;
    virtual void on_status(ByteView status) = 0;
    /// `peer_is_down` may have changed.
    virtual void on_presence() = 0;
    /// Whether batches wait on an answer, so that tries stay frequent.
    [[nodiscard]] virtual bool has_work() const = 0;
  };

  Caller(Services& services, NodeId peer, ControlRoutes& routes, Listener& listener);

  /// Null until a handshake is confirmed.
  [[nodiscard]] const Epoch* epoch() const { return confirmed_ ? &*epoch_ : nullptr; }
  [[nodiscard]] bool peer_is_down() const { return peer_is_down_; }

  /// Asks for an acknowledgement, or for a handshake if there is none, unless it is already asking.
  void poll();
  /// Something has changed that may let a try succeed, so the next comes soon.
  void hurry();
  void ask(Bytes question, std::function<void(ByteView)> answered);
  /// Ends the handshake, and starts another.
  void restart();
  void on_new_map();

  /// `route` is the one that the message came by, reversed, so it starts here.
  void on_welcome(const wire::Welcome& welcome, const wire::Route& route);
  void on_wake(const wire::Wake& wake, const wire::Route& route);
  void on_sealed(const wire::Sealed& sealed, const wire::Route& route);

 private:
  struct Asking {
    Bytes question;
    std::function<void(ByteView)> answered;
    Instant next;
    uint32_t tries = 0;
  };

  void try_again();
  void send_try();
  void heard();
  void on_ack(const wire::Ack& ack, uint64_t nonce, const wire::Route& route);
  void on_answer(const wire::Answer& answer);
  void send_questions();
  void send(std::span<const wire::Route> routes, const wire::Message& message);
  [[nodiscard]] Duration interval(uint32_t tries) const;

  Services& services_;
  Context& context_;
  NodeId peer_;
  ControlRoutes& routes_;
  Listener& listener_;

  std::optional<Offer> offer_;  ///< Only while there is no epoch.
  std::optional<Epoch> epoch_;
  bool confirmed_ = false;
  std::optional<Epoch> last_confirmed_;
  Retirements retirements_;
  uint64_t ack_nonce_ = 0;
  uint64_t status_nonce_ = 0;

  uint32_t tries_ = 0;  ///< Unanswered.
  Instant first_try_;
  Instant last_try_;
  bool peer_is_down_ = false;
  Timer try_timer_;

  std::map<uint64_t, Asking> asking_;
  uint64_t questions_ = 0;
  Timer question_timer_;
};

}  // namespace relaymesh::protocol
