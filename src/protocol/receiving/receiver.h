#pragma once

#include "protocol/channel.h"
#include "protocol/detours.h"
#include "protocol/epoch.h"
#include "protocol/hop/exchange.h"
#include "protocol/receiving/reassembly.h"
#include "protocol/reports.h"
#include "protocol/shared_budget.h"
#include "protocol/uplinks.h"

namespace relaymesh::protocol {

/// The receiving end of one session: answers handshakes, fences earlier senders, decodes and acknowledges.
class Receiver final : public ReceiveChannel {
 public:
  Receiver(Exchange& exchange, Detours& detours, const Uplinks& uplinks, SharedBudget& budget, NodeId peer,
           wire::Incarnation incarnation, StreamSink& sink);

  /// `back` is the route that the message came by, reversed.
  void on_hello(const wire::Hello& hello, const wire::Route& back);
  void on_sealed(const wire::Sealed& sealed, const wire::Route& back);
  void on_decodable(const PlanFacts& plan, uint64_t generation, std::vector<coding::Symbols> symbols);
  void on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable);
  void on_congestion();
  void on_straggler(Duration behind);
  void on_top_up();
  void on_uplinks_changed() { warning_timer_.set_within(0ms); }
  void on_link_up();
  void on_new_map();
  /// Ends the channel, and waits for a new handshake.
  void close();

  [[nodiscard]] InboundReport report() const;

  void consumed(size_t bytes) override;
  void set_status(Bytes status, bool urgent) override;

 private:
  /// All that lasts only as long as one handshake.
  struct Stream {
    Epoch epoch;
    Reassembly reassembly;
    uint64_t consumed = 0;
    uint64_t consumed_told = 0;
    uint64_t congestion_marks = 0;
    uint64_t top_ups = 0;
    Duration straggled{};
    bool cut_off = false;
    std::vector<wire::Trouble> troubles;
    std::optional<Bytes> status;
    bool status_is_news = false;
    std::vector<wire::Route> ack_routes;
    uint64_t routes_nonce = 0;
    Lifetime lifetime;
  };

  void confirm(Epoch epoch);
  void on_poll(const wire::Poll& poll, uint64_t nonce, const wire::Route& back);
  void on_opened(wire::PlanId plan, uint64_t generation, const std::optional<wire::Segment>& segment);
  void note_trouble(wire::Trouble trouble);
  [[nodiscard]] bool is_current(const PlanFacts& plan);
  [[nodiscard]] wire::Ack make_ack(bool with_status) const;
  void acknowledge(std::span<const wire::Route> routes);
  void acknowledge_within(Duration delay);
  void warn_sender();
  void wake_sender();
  void send(const wire::Route& route, const wire::Message& message);

  Exchange& exchange_;
  Context& context_;
  Detours& detours_;
  const Uplinks& uplinks_;
  SharedBudget::Share unconsumed_;
  NodeId peer_;
  wire::Incarnation incarnation_;
  StreamSink& sink_;
  Duration turn_;
  std::vector<HalfOpen> half_open_;
  std::optional<Stream> stream_;
  std::optional<Epoch> last_epoch_;
  Retirements retirements_;
  uint64_t generations_ = 0;
  uint64_t undecodable_ = 0;
  Instant acknowledged_;
  Instant trouble_told_;
  Duration wake_interval_{};
  Timer ack_timer_;
  Timer wake_timer_;
  Timer warning_timer_;
};

}  // namespace relaymesh::protocol
