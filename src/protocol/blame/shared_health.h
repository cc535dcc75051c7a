#pragma once

#include "protocol/blame/health.h"

namespace relaymesh::protocol {

/// One worker's copy of a gateway's health. It shares each piece of evidence before it takes that in itself. Most good
/// news changes nothing that the others hold, and then stays here.
class SharedHealth final : public Health {
 public:
  using Evidence = std::function<void(Health&)>;
  using Health::Health;

  /// Empty with one worker.
  std::function<void(Evidence)> share;

  bool fail(LinkEnds link, LinkFault fault, Instant sent, wire::NextLink seen = wire::NextLink::kUp) override {
    return learn(true, [=](Health& copy) { return copy.Health::fail(link, fault, sent, seen); });
  }
  void answered(LinkEnds link, Instant sent, bool lagged_beyond = false) override {
    learn(share && find(link) != nullptr, [=](Health& copy) { copy.Health::answered(link, sent, lagged_beyond); });
  }
  void pass(LinkEnds link, Instant sent) override {
    learn(share && find(link) != nullptr, [=](Health& copy) { copy.Health::pass(link, sent); });
  }
  void crossed(NodeId relay, Instant sent) override {
    learn(share && (has_record_at(relay) || !guesses().empty()),
          [=](Health& copy) { copy.Health::crossed(relay, sent); });
  }
  void slow(LinkEnds link, bool overflows = false) override {
    learn(true, [=](Health& copy) { copy.Health::slow(link, overflows); });
  }
  void answered_late(LinkEnds link, Duration lag) override {
    learn(true, [=](Health& copy) { copy.Health::answered_late(link, lag); });
  }
  void backed_up(LinkEnds link) override {
    learn(true, [=](Health& copy) { copy.Health::backed_up(link); });
  }
  void catching_up(LinkEnds link) override {
    learn(true, [=](Health& copy) { copy.Health::catching_up(link); });
  }
  void decoded_in_time() override {
    learn(share && lag() > 0s, [](Health& copy) { copy.Health::decoded_in_time(); });
  }
  void decoded_late(NodeId peer, Duration late_by) override {
    learn(true, [=](Health& copy) { copy.Health::decoded_late(peer, late_by); });
  }
  void overdue(NodeId peer, Duration late_by) override {
    learn(share && is_congested(), [=](Health& copy) { copy.Health::overdue(peer, late_by); });
  }
  void on_report(NodeId reporter, NodeId neighbour, bool is_down) override {
    learn(true, [=](Health& copy) { copy.Health::on_report(reporter, neighbour, is_down); });
  }
  void on_draining(NodeId relay, bool is_draining) override {
    learn(true, [=](Health& copy) { copy.Health::on_draining(relay, is_draining); });
  }
  void heard_from(NodeId bank, Instant asked = {}) override {
    learn(share && has_record_into(bank), [=](Health& copy) { copy.Health::heard_from(bank, asked); });
  }
  void excuse_links_to(NodeId bank) override {
    learn(share && has_record_into(bank), [=](Health& copy) { copy.Health::excuse_links_to(bank); });
  }

 private:
  template <typename F>
  std::invoke_result_t<F, Health&> learn(bool concerns_others, const F& evidence) {
    if (concerns_others && share) share(evidence);
    return evidence(*this);
  }
};

}  // namespace relaymesh::protocol
