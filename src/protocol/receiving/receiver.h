#pragma once

#include "protocol/calling_turns.h"
#include "protocol/channel.h"
#include "protocol/detours.h"
#include "protocol/hop/exchange.h"
#include "protocol/planning_turns.h"
#include "protocol/receiving/ack_routes.h"
#include "protocol/receiving/landings.h"
#include "protocol/receiving/partials.h"
#include "protocol/receiving/reassembly.h"
#include "protocol/receiving/responder.h"
#include "protocol/reports.h"
#include "protocol/uplinks.h"

namespace relaymesh::protocol {

/// The receiving end of one session: answers handshakes, fences earlier senders, decodes and acknowledges.
class Receiver final : public ReceiveChannel {
 public:
  Receiver(Exchange& exchange, Detours& detours, CallingTurns& calls, PlanningTurns& turns, const Uplinks& uplinks,
           CreditPool& credit, NodeId peer, wire::Incarnation incarnation, StreamSink& sink);

  /// `back` is the route that the message came by, reversed.
  void on_hello(const wire::Hello& hello, const wire::Route& back);
  void on_confirm(const wire::Confirm& confirm, const wire::Route& back);
  void on_sealed(const wire::Sealed& sealed, const wire::Route& back);
  void on_decodable(const PlanFacts& plan, const wire::GenerationHeader& generation,
                    std::vector<coding::Symbols> symbols);
  void on_partial(const PlanFacts& plan, uint64_t generation, const std::vector<coding::Symbols>& symbols);
  void on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable);
  void on_congestion(const PlanFacts& plan);
  void on_landed(const PlanFacts& plan, const wire::GenerationHeader& generation, bool is_whole);
  void on_top_up(const PlanFacts& plan);
  void on_uplinks_changed() { warning_timer_.set_within(0ms); }
  void on_link_up();
  void on_new_map();
  /// Ends the channel, and waits for a new handshake.
  void close();

  [[nodiscard]] InboundReport report() const;

  [[nodiscard]] std::optional<crypto::PublicKey> senders_key() const override {
    return stream_ ? std::optional(stream_->epoch.peer().key) : std::nullopt;
  }
  void consumed(size_t bytes) override;
  void set_status(Bytes status, Urgency urgency) override;
  void abort(std::string_view cause) override;

 private:
  /// All that lasts only as long as one handshake.
  struct Stream {
    Stream(const NodeContext& context, NodeId peer, const Epoch& epoch, CreditPool& pool)
        : epoch(epoch), credit(pool), partials(context.runtime, pool), ack_routes(context, peer) {}

    Epoch epoch;
    Credit credit;
    Partials partials;
    std::optional<std::string> aborted;
    Reassembly reassembly;
    uint64_t taken = 0;     ///< What the sink has consumed.
    uint64_t consumed = 0;  ///< The same, less what is still beyond a gap.
    uint64_t consumed_told = 0;
    uint64_t congestion_marks = 0;
    Landings landings;
    uint64_t top_ups = 0;
    uint64_t needless_resends = 0;
    uint64_t needed_resends = 0;
    bool cut_off = false;
    std::vector<wire::Trouble> troubles;
    std::optional<Bytes> status;
    bool status_is_news = false;
    bool ack_is_awaited = false;    ///< The next tells what the sender would poll for.
    bool owes_every_route = false;  ///< The next tells what it would not.
    bool awaits_whole = false;      ///< One is due, and waits for a last stripe.
    AckRoutes ack_routes;
    uint64_t routes_nonce = 0;
    Lifetime lifetime;
  };

  void open(const Epoch& epoch, const wire::Poll& first);
  void on_poll(const wire::Poll& poll, uint64_t nonce, const wire::Route& back);
  /// `trouble` is told if the symbols do not give a segment.
  void decode(const crypto::Digest& plan_hash, uint64_t generation, std::vector<coding::Symbols> symbols,
              wire::Trouble trouble, bool resent);
  void fill_in(const wire::Segment& segment, wire::Trouble trouble);
  void on_opened(wire::Trouble trouble, bool resent, const std::optional<wire::Segment>& segment);
  void note_trouble(wire::Trouble trouble);
  [[nodiscard]] bool is_current(const PlanFacts& plan);
  [[nodiscard]] wire::Ack make_ack(bool with_status);
  wire::Sealed seal(const wire::Note& note) { return stream_->epoch.seal(note, context_.runtime.random()); }
  void on_ack_timer();
  void acknowledge(std::span<const wire::Route> routes, bool alone = false);
  void acknowledge_within(Duration delay);
  void warn_sender();
  std::vector<wire::Route> detours();
  void wake_sender();
  void send(const wire::Route& route, const wire::Message& message);

  Exchange& exchange_;
  NodeContext& context_;
  Detours& detours_;
  CallingTurns& calls_;
  const Uplinks& uplinks_;
  CreditPool& credit_;
  NodeId peer_;
  wire::Incarnation incarnation_;
  StreamSink& sink_;
  Duration turn_;
  Responder responder_;
  std::optional<Stream> stream_;
  InboundReport totals_;
  Instant acknowledged_;
  Instant trouble_told_;
  Duration wake_interval_{};
  Timer ack_timer_;
  Timer wake_timer_;
  Timer warning_timer_;
};

}  // namespace relaymesh::protocol
