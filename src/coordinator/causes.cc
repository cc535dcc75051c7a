#include "coordinator/causes.h"

#include <fmt/format.h>

namespace relaymesh::coordinator {
namespace {

constexpr size_t kMostNames = 6;
/// Plans and handshakes last a day, so a smaller lead is harmless.
constexpr Duration kHarmfulClockLead = 12h;

std::string some(std::vector<std::string> names) {
  const size_t rest = names.size() - std::min(names.size(), kMostNames);
  names.resize(names.size() - rest);
  return fmt::format("{}{}", fmt::join(names, ", "), rest > 0 ? fmt::format(" and {} more", rest) : "");
}

class Explainer {
 public:
  Explainer(const Overview& overview, const SessionView& view)
      : overview_(overview), view_(view), from_(name(view.from)), to_(name(view.to)) {}

  [[nodiscard]] Cause cause() const {
    switch (view_.condition) {
      case SessionCondition::kProtected:
        return {};
      case SessionCondition::kRemoved:
        return {"removed", "It has left the map with batches pending. Put it back as closing, and they are delivered"};
      case SessionCondition::kRevoked:
        return {"revoked", fmt::format("{} is revoked", is(view_.from, NodeState::kRevoked) ? from_ : to_)};
      case SessionCondition::kForked:
        return of_fork();
      case SessionCondition::kUnknown:
        if (overview_.health.cut_off.contains(view_.from)) return of_cut_off(view_.from);
        if (is(view_.from, NodeState::kDown)) return {"sender_down", fmt::format("The gateway of {} is down", from_)};
        if (view_.blocked) return {"no_owner", fmt::format("No member of {} can serve it", from_)};
        if (const WatchedNode* bank = overview_.board.current(view_.from, overview_.now);
            bank != nullptr && bank->status.group.member != 0) {
          return {"unreported", fmt::format("The member of {} that serves it has not reported it", from_)};
        }
        return {"unreported", fmt::format("The gateway of {} has not reported it", from_)};
      case SessionCondition::kPeerDown:
        if (auto cause = of_a_bank_cut_off()) return *cause;
        return of_clocks().value_or(Cause{"peer_down", fmt::format("{} does not answer", to_)});
      case SessionCondition::kStalled:
        return of_stall();
      case SessionCondition::kDegraded:
      case SessionCondition::kInfeasible:
        break;
    }
    return of_clocks().value_or(of_cut());
  }

 private:
  [[nodiscard]] const std::string& name(NodeId id) const { return overview_.map.network.node(id).name; }
  [[nodiscard]] bool is(NodeId id, NodeState state) const { return overview_.health.state(id) == state; }
  [[nodiscard]] const node::SessionStatus& status() const { return view_.watched->status(); }

  [[nodiscard]] std::optional<Cause> of_clocks() const {
    const std::chrono::seconds lead = status().peer_clock_ahead;
    if (abs(lead) < kHarmfulClockLead) return std::nullopt;
    return Cause{"clock", fmt::format("The clock of {} is {:.1f} h {} that of {}", to_, to_seconds(abs(lead)) / 3600,
                                      lead > 0s ? "ahead of" : "behind", from_)};
  }

  [[nodiscard]] Cause of_fork() const {
    if (!view_.backlog().forked && view_.inbox != nullptr && !view_.inbox->forked) {
      return {"reader_forked", fmt::format("{} has read batches that neither gateway now has. It must compare receipts "
                                           "with {}, and then remove its collector's cursor.json",
                                           to_, from_)};
    }
    return {"forked", fmt::format("The banks' chains disagree. {} must run `relaymesh fork list {}`, agree with {} "
                                  "what to send again, and run `relaymesh fork resolve {}`",
                                  from_, to_, to_, to_)};
  }

  [[nodiscard]] Cause of_cut_off(NodeId bank) const {
    const network::Network& network = overview_.map.network;
    return {"cut_off", fmt::format("{} runs, but is cut off. Restore its links to {}", name(bank),
                                   some(network.names(network.neighbours(bank))))};
  }

  [[nodiscard]] std::optional<Cause> of_a_bank_cut_off() const {
    for (const NodeId bank : {view_.from, view_.to}) {
      if (overview_.health.cut_off.contains(bank)) return of_cut_off(bank);
    }
    return std::nullopt;
  }

  /// A gateway cannot always tell a relay's failure from its link's, but the other neighbours' reports can.
  [[nodiscard]] std::vector<std::string> failures() const {
    const network::Network& network = overview_.map.network;
    std::set<NodeId> relays;
    std::set<Ends> failed_links;
    for (const protocol::LinkEnds& link : status().cut_links) failed_links.emplace(link.from, link.to);
    for (const NodeId relay : status().cut) {
      if (const auto link = overview_.health.link_to_blame(network, relay, view_.from, view_.to)) {
        failed_links.insert(*link);
      } else {
        relays.insert(relay);
      }
    }
    std::vector<std::string> links;
    for (const auto& [from, to] : failed_links) {
      bool is_explained = false;
      for (const NodeId end : {from, to}) {
        if (!network.is_relay(end) || !is(end, NodeState::kDown)) continue;
        relays.insert(end);
        is_explained = true;
      }
      if (!is_explained) links.push_back(fmt::format("the link {}>{}", name(from), name(to)));
    }
    std::vector<std::string> names = network.names(std::vector(relays.begin(), relays.end()));
    names.insert(names.end(), links.begin(), links.end());
    return names;
  }

  [[nodiscard]] Cause of_cut() const {
    if (auto cause = of_a_bank_cut_off()) return *cause;
    std::vector<std::string> names = status().cut_has_failed ? failures() : overview_.map.network.names(status().cut);
    if (!names.empty() && status().cut_has_failed) return {"failures", "Restore " + some(std::move(names))};
    if (!names.empty()) return {"thin_map", "The map has too few routes: it is limited by " + some(std::move(names))};
    if (view_.condition == SessionCondition::kInfeasible)
      return {"no_route", fmt::format("No route from {} reaches {}", from_, to_)};
    if (!status().last_abort.empty()) return {"aborted", "Its stream was given up: " + status().last_abort};
    return {"failures", "Part of its plan has failed, and it is finding other routes"};
  }

  [[nodiscard]] Cause of_stall() const {
    const node::NodeStatus& sender = overview_.board.last_heard(view_.from)->status;
    if (sender.stores_nothing) return {"disk", fmt::format("{} can store nothing: {}", from_, sender.problem)};
    if (view_.receiver != nullptr && view_.receiver->status.stores_nothing) {
      return {"disk", fmt::format("{} can store nothing: {}", to_, view_.receiver->status.problem)};
    }
    if (view_.inbox != nullptr && view_.inbox->full) {
      return {"inbox_full", fmt::format("The inbox of {} is full. It must collect its batches", to_)};
    }
    if (auto cause = of_a_bank_cut_off()) return *cause;
    if (auto clocks = of_clocks()) return *clocks;
    if (!status().backlog.problem.empty())
      return {"sender", fmt::format("{} says: {}", from_, status().backlog.problem)};
    if (view_.inbox != nullptr && !view_.inbox->problem.empty()) {
      return {"receiver", fmt::format("{} says: {}", to_, view_.inbox->problem)};
    }
    if (status().held_by == protocol::Hold::kReceiver)
      return {"receiver", fmt::format("{} does not store what it is sent", to_)};
    if (status().spool_is_full) {
      return {"spool_full", fmt::format("{} has no room for more batches. {} must collect, or {} must raise its limits",
                                        from_, to_, from_)};
    }
    if (status().state == protocol::SessionState::kDegraded || status().turns_away) return of_cut();
    return {"stalled", fmt::format("No progress for {:.0f} s", to_seconds(view_.watched->stalled_for()))};
  }

  const Overview& overview_;
  const SessionView& view_;
  const std::string& from_;
  const std::string& to_;
};

}  // namespace

Cause explain(const Overview& overview, const SessionView& view) { return Explainer(overview, view).cause(); }

}  // namespace relaymesh::coordinator
