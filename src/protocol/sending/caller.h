#pragma once

#include "protocol/back_off.h"
#include "protocol/planning_turns.h"
#include "protocol/sending/control_routes.h"

namespace relaymesh::protocol {

/// The sender's side of a session's control talk: the handshake, polls and questions. It repeats each until the
/// receiver answers.
class Caller {
 public:
  /// What its silence shows of the peer. It only rises until the peer answers, except that `kMissed` lapses.
  enum class Presence : uint8_t {
    kHeard,
    kUnheard,  ///< It may be down, out of reach or only behind.
    kMissed,   ///< One of its relays keeps saying that it has gone.
    kDown,     ///< More than z say so, or the silence is longer than any stall.
  };

  class Listener {
   public:
    virtual ~Listener() = default;
    /// A generation that left then has been answered by z+1 disjoint routes.
    virtual void on_answered_by_enough_routes(Instant sent) = 0;
    virtual void on_connected() = 0;
    virtual void on_disconnected() = 0;
    /// Once for each acknowledgement, unless a newer one came first. Its status, if any, is the newest.
    virtual void on_ack(const wire::Ack& ack) = 0;
    virtual void on_status(ByteView status) = 0;
    /// `presence` may have changed.
    virtual void on_presence() = 0;
    /// Whether batches wait on an answer, so that tries stay frequent.
    [[nodiscard]] virtual bool has_work() const = 0;
    /// As `Sender::leisure`.
    [[nodiscard]] virtual Duration leisure() const = 0;
  };

  Caller(Services& services, NodeId peer, ControlRoutes& routes, PlanningTurns& turns, Listener& listener);

  /// Null until a handshake is confirmed.
  [[nodiscard]] const Epoch* epoch() const { return confirmed_ ? &*epoch_ : nullptr; }
  [[nodiscard]] Presence presence() const { return presence_; }
  [[nodiscard]] bool misses_peer() const { return presence_ >= Presence::kMissed; }

  /// It waits to try again, after an abort.
  [[nodiscard]] bool is_aborted() const { return aborted_.is_on(context_.now()); }
  [[nodiscard]] const Aborts& aborts() const { return aborts_; }
  [[nodiscard]] std::chrono::seconds peer_clock_ahead() const { return peer_clock_ahead_; }
  [[nodiscard]] WallTime peer_started() const { return wire::start_of(retirements_.current()); }

  /// Asks for an acknowledgement, or for a handshake if there is none, unless it is already asking.
  /// The first try takes the usual routes, or every way if those are in doubt.
  void poll(bool by_every_way = false);
  /// Batches wait, so its first try does not wait for its turn.
  void skip_turn();
  /// Something has changed that may let a try succeed, so the next comes soon.
  void hurry();
  /// The question is not sent while `must_wait`, if there is one.
  void ask(Bytes question, size_t answer_bytes, std::function<void(ByteView)> answered,
           std::function<bool()> must_wait = {});
  /// Such questions may be free to go.
  void wake_questions();
  /// Ends the handshake, and starts another.
  void restart();
  /// The same, but not inside this call, and with a wait that doubles while aborts go on.
  void abort(std::string_view cause);
  /// With the shortest wait, since nothing has failed.
  void reopen(std::string_view cause) {
    aborted_.reset();
    abort(cause);
  }
  void on_new_map();

  /// A generation has left, and acknowledgements will follow.
  void on_generation();
  /// The acknowledgement that is being handled tells of one that left then.
  void on_arrival(Instant sent);
  /// Puts a message from the peer on the session's account, unless it is longer than any that was asked for.
  void account_for(const wire::Envelope& envelope);

  /// `route` is the one that the message came by, reversed, so it starts here.
  void on_welcome(const wire::Welcome& welcome, const wire::Route& route);
  void on_wake(const wire::Wake& wake, const wire::Route& route);
  void on_sealed(const wire::Sealed& sealed, const wire::Route& route);

 private:
  struct Asking {
    Bytes question;
    size_t answer_bytes = 0;
    std::function<void(ByteView)> answered;
    std::function<bool()> must_wait;
    Instant next;
    uint32_t tries = 0;
  };

  /// A generation, and those of the usual routes that have answered it.
  struct Echo {
    Instant sent;
    uint64_t first_nonce = 0;  ///< Of the acknowledgements that answer it.
    std::vector<wire::Route> routes;
  };

  void try_again();
  void send_notice(const wire::Route& route, const wire::Message& notice);
  void expect_replies(size_t count, size_t bytes);
  void send_try(bool by_every_way = false);
  void send_poll(std::span<const wire::Route> routes);
  /// A relay that is behind a broken cut, or has failed itself, cannot take its word back. So it must repeat it.
  void ask_witnesses();
  void heard();
  void count_answer(const wire::Route& route);
  void on_ack(const wire::Ack& ack, uint64_t nonce, const wire::Route& route);
  void on_answer(const wire::Answer& answer);
  void send_questions();
  void send(std::span<const wire::Route> routes, const wire::Message& message);
  [[nodiscard]] Presence judge_silence() const;
  [[nodiscard]] Duration interval(uint32_t tries) const;
  [[nodiscard]] Duration gap_after(uint32_t tries) const;

  Services& services_;
  NodeContext& context_;
  NodeId peer_;
  ControlRoutes& routes_;
  PlanningTurns& turns_;
  Listener& listener_;
  const Duration turn_;

  std::optional<Offer> offer_;  ///< Until the handshake is confirmed.
  std::optional<Echo> echo_;
  std::optional<Epoch> epoch_;
  bool confirmed_ = false;
  uint32_t abandoned_handshakes_ = 0;  ///< In a row.
  std::optional<crypto::Signature> own_succession_;
  std::optional<crypto::Signature> peer_succession_;
  Retirements retirements_;
  uint64_t ack_nonce_ = 0;
  uint64_t status_nonce_ = 0;

  uint32_t tries_ = 0;  ///< Unanswered.
  Instant first_try_;
  Instant last_try_;
  bool has_skipped_turn_ = false;
  Presence presence_ = Presence::kHeard;
  Timer try_timer_;

  // What the peer can make this gateway send, at this bank's cost, is rationed.
  bool is_prompted_ = false;
  Instant prompts_paid_until_;
  /// Apart from the prompts, since only the peer itself can name the epoch, and any relay can replay the rest.
  Instant restarts_paid_until_;
  BackOff moves_{2s, 1h};
  TokenBucket notices_{0.5, 2 * wire::kMaxAckRoutes};

  std::map<uint64_t, Asking> asking_;
  uint64_t questions_ = 0;
  size_t longest_answer_bytes_ = 0;  ///< That any question since the handshake has allowed for.
  Timer question_timer_;

  Aborts aborts_;
  BackOff aborted_{100ms, 30s};  ///< Each new stream may be paid for, so a lasting fault is not tried often.
  Timer abort_timer_;
  std::chrono::seconds peer_clock_ahead_{};
};

}  // namespace relaymesh::protocol
