#include "protocol/lookout.h"

namespace relaymesh::protocol {
namespace {

constexpr Duration kPassOnAccountsEvery = 1s;

}  // namespace

Lookout::Lookout(Exchange& exchange, SharedHealth& health, Meter& meter, Tester& tester, Uplinks& uplinks,
                 Listener listener)
    : context_(exchange.context),
      port_(context_.port),
      news_(exchange.news),
      health_(health),
      meter_(meter),
      tester_(tester),
      uplinks_(uplinks),
      listener_(std::move(listener)) {
  tester.on_repair = [this] {
    listener_.on_repair();
    tell_others([](Lookout& other) { other.listener_.on_repair(); });
  };
  if (port_ == nullptr) return;
  port_->listen_for_notes([this] { take(port_->take_notes()); });
  health.share = [this](SharedHealth::Evidence evidence) {
    take(port_->tell(Port::Readers::kOthers, {.evidence = std::move(evidence), .maps = maps_}));
  };
  if (is_on_duty()) {
    news_.on_state = [this](NodeId node, const wire::LinkState& state) {
      tell_others([=](Lookout& other) { other.news_.copy_state(node, state); });
    };
    account_timer_.set_after(kPassOnAccountsEvery);
    return;
  }
  news_.ask_lookout = [this](std::function<void(NewsTable&)> wish) {
    tell_duty([wish = std::move(wish)](Lookout& duty) { wish(duty.news_); });
  };
  uplinks.wake_lookout = [this] { tell_duty([](Lookout& duty) { duty.uplinks_.on_traffic(); }); };
}

Lookout::~Lookout() {
  if (port_ != nullptr) port_->listen_for_notes({});
  health_.share = nullptr;
}

void Lookout::on_new_map() {
  ++maps_;
  take({});
}

void Lookout::tell_duty(Errand errand) {
  if (is_on_duty()) return errand(*this);
  take(port_->tell(Port::Readers::kLookout, {.errand = std::move(errand), .maps = maps_}));
}

void Lookout::tell_others(Errand errand) {
  if (port_ != nullptr) take(port_->tell(Port::Readers::kOthers, {.errand = std::move(errand), .maps = maps_}));
}

void Lookout::take(std::vector<Port::Note> notes) {
  std::ranges::move(notes, std::back_inserter(early_));
  for (; !early_.empty() && early_.front().maps <= maps_; early_.pop_front()) {
    Port::Note& note = early_.front();
    note.evidence ? note.evidence(health_) : errands_.push_back(std::move(note.errand));
  }
  if (!errands_.empty()) errand_timer_.set_within(0s);
}

void Lookout::run_errands() {
  for (const Errand& errand : std::exchange(errands_, {})) errand(*this);
}

void Lookout::on_failure(LinkEnds link, NodeId peer) {
  tell_duty([=](Lookout& duty) {
    // A newer map may lack it.
    if (duty.health_.find(link) != nullptr) duty.tester_.on_failure(link, peer);
  });
}

void Lookout::set_wanted(Wanted wanted, bool is_urgent) {
  if (port_ == nullptr) return tester_.set_wanted(std::move(wanted), is_urgent);
  const bool wants_any = is_urgent || !wanted.empty();
  if (!std::exchange(wants_any_, wants_any) && !wants_any) return;
  tell_duty([worker = port_->worker(), wanted = std::move(wanted), is_urgent](Lookout& duty) {
    duty.wanted_[worker] = {wanted, is_urgent};
    duty.merge_wanted();
  });
}

void Lookout::merge_wanted() {
  Wanted all;
  bool is_urgent = false;
  for (const auto& [worker, wish] : wanted_) {
    for (const auto& [link, want] : wish.first) {
      if (health_.is_in_service(link)) all.try_emplace(link, want).first->second.merge(want);
    }
    is_urgent = is_urgent || wish.second;
  }
  tester_.set_wanted(std::move(all), is_urgent);
}

void Lookout::on_uplink_silent(NodeId relay, bool is_silent) {
  tell_others([=](Lookout& other) { other.uplinks_.set_silent(relay, is_silent); });
}

void Lookout::on_top_ups(NodeId relay, const wire::TopUps& sent) {
  listener_.on_top_ups(relay, sent);
  tell_others([=](Lookout& other) { other.listener_.on_top_ups(relay, sent); });
}

/// A test is on the account of the session that needed it, which another worker may report.
void Lookout::pass_on_accounts() {
  account_timer_.set_after(kPassOnAccountsEvery);
  auto accounts = meter_.take_accounts([this](NodeId peer) { return !context_.is_own(peer); });
  if (accounts.empty()) return;
  tell_others([accounts = std::move(accounts)](Lookout& other) {
    for (const auto& [peer, account] : accounts) {
      if (other.context_.is_own(peer)) other.meter_.add_control(peer, account);
    }
  });
}

}  // namespace relaymesh::protocol
