#pragma once

#include "protocol/blame/shared_health.h"
#include "protocol/blame/tester.h"
#include "protocol/port.h"
#include "protocol/uplinks.h"

namespace relaymesh::protocol {

/// Has a gateway learn each failure once, however many workers it has. Every endpoint has one of these, but only the
/// first worker's is *on duty*: it alone tests links, watches nodes and asks quiet uplinks. The others pass their
/// wishes to it, and it tells them what it hears. With one worker, each call goes straight to its own parts.
class Lookout {
 public:
  using Wanted = std::map<LinkEnds, Tester::Want>;

  /// These two are for the endpoint's sessions.
  struct Listener {
    Task on_repair;
    std::function<void(NodeId relay, const wire::TopUps&)> on_top_ups;
  };

  Lookout(Exchange& exchange, SharedHealth& health, Meter& meter, Tester& tester, Uplinks& uplinks, Listener listener);
  Lookout(const Lookout&) = delete;
  Lookout& operator=(const Lookout&) = delete;
  ~Lookout();

  [[nodiscard]] bool is_on_duty() const { return port_ == nullptr || port_->worker() == 0; }

  /// Every worker is given every map.
  void on_new_map();
  /// These two are as the tester's.
  void on_failure(LinkEnds link, NodeId peer);
  void set_wanted(Wanted wanted, bool is_urgent);
  /// These two are for the one on duty.
  void on_uplink_silent(NodeId relay, bool is_silent);
  void on_top_ups(NodeId relay, const wire::TopUps& sent);

 private:
  using Errand = std::function<void(Lookout&)>;

  void tell_duty(Errand errand);
  void tell_others(Errand errand);
  /// Takes in evidence at once, so that all copies of the health get it in one order. Errands wait for their own turn.
  void take(std::vector<Port::Note> notes);
  void run_errands();
  void merge_wanted();
  void pass_on_accounts();

  NodeContext& context_;
  Port* port_;
  NewsTable& news_;
  SharedHealth& health_;
  Meter& meter_;
  Tester& tester_;
  Uplinks& uplinks_;
  Listener listener_;
  uint64_t maps_ = 0;
  /// From the first whose author had a map that this worker has yet to get.
  std::deque<Port::Note> early_;
  std::vector<Errand> errands_;
  std::map<size_t, std::pair<Wanted, bool>> wanted_;  ///< By worker.
  bool wants_any_ = false;
  Timer errand_timer_{context_.runtime, [this] { run_errands(); }};
  Timer account_timer_{context_.runtime, [this] { pass_on_accounts(); }};
};

}  // namespace relaymesh::protocol
