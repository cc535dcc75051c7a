#include "planner/exact_lp.h"

#include <ClpSimplex.hpp>
#include <CoinModel.hpp>
#include <array>

#include "planner/brute_force.h"

namespace relaymesh::planner {
namespace {

using network::Network;
using network::Session;

constexpr int kLevel = 0;

/// Column 0 multiplies every session's rate. Then come the rates, link by link for each session, and the flows.
class Programme {
 public:
  Programme(const Network& network, std::span<const Session> sessions)
      : network_(network), columns_(rate(sessions.size(), 0)) {
    std::vector<std::vector<int>> sent(network.nodes().size());
    for (size_t link = 0; link < network.links().size(); ++link) {
      std::vector<int> rates;
      for (size_t session = 0; session < sessions.size(); ++session) rates.push_back(rate(session, link));
      limit(rates, network.links()[link].capacity_mbps);
      std::ranges::copy(rates, std::back_inserter(sent[index(network.links()[link].from)]));
    }
    for (size_t node = 0; node < sent.size(); ++node) limit(sent[node], network.nodes()[node].capacity_mbps);
    for (size_t at = 0; at < sessions.size(); ++at) {
      for (const std::set<NodeId>& failed : failure_sets(network, sessions[at])) add_flow(at, sessions[at], failed);
    }
  }

  [[nodiscard]] int rate(size_t session, size_t link) const {
    return static_cast<int>(1 + session * network_.links().size() + link);
  }
  CoinModel& model() { return model_; }

  std::optional<double> least() {
    ClpSimplex simplex;
    simplex.setLogLevel(0);
    simplex.loadProblem(model_);
    simplex.dual();
    return simplex.isProvenOptimal() ? std::optional(simplex.objectiveValue()) : std::nullopt;
  }

 private:
  void limit(const std::vector<int>& columns, double most) {
    model_.addRow(static_cast<int>(columns.size()), columns.data(), std::vector(columns.size(), 1.0).data(), 0, most);
  }

  void add_flow(size_t number, const Session& session, const std::set<NodeId>& failed) {
    std::vector<std::vector<int>> columns(network_.nodes().size());
    std::vector<std::vector<double>> signs(columns.size());
    const auto put = [&](NodeId node, int column, double sign) {
      columns[index(node)].push_back(column);
      signs[index(node)].push_back(sign);
    };
    const auto works = [&](NodeId node) { return network_.is_relay(node) && !failed.contains(node); };
    for (size_t link = 0; link < network_.links().size(); ++link) {
      const NodeId from = network_.links()[link].from;
      const NodeId to = network_.links()[link].to;
      if (!(works(from) && (works(to) || to == session.to)) && !(from == session.from && works(to))) continue;
      model_.addRow(2, std::array{rate(number, link), columns_}.data(), std::array{1.0, -1.0}.data(), 0);
      put(from, columns_, -1);
      put(to, columns_++, 1);
    }
    put(session.to, kLevel, -session.mbps);
    for (size_t node = 0; node < columns.size(); ++node) {
      if (node == index(session.from)) continue;
      model_.addRow(static_cast<int>(columns[node].size()), columns[node].data(), signs[node].data(), 0, 0);
    }
  }

  const Network& network_;
  int columns_;
  CoinModel model_;
};

}  // namespace

double exact_most_mbps(const Network& network, const Session& session) {
  const Session at_one = at_rate(session, 1);
  Programme programme(network, {&at_one, 1});
  programme.model().setObjective(kLevel, -1);
  return -programme.least().value_or(0);
}

std::optional<double> exact_least_per_gb(const Network& network, std::span<const Session> sessions) {
  Programme programme(network, sessions);
  programme.model().setColumnBounds(kLevel, 1, 1);
  double mbps = 0;
  for (size_t session = 0; session < sessions.size(); ++session) {
    mbps += sessions[session].mbps;
    for (size_t link = 0; link < network.links().size(); ++link) {
      programme.model().setObjective(programme.rate(session, link), network.links()[link].price_per_gb);
    }
  }
  const std::optional<double> dollars = programme.least();
  return dollars ? std::optional(*dollars / mbps) : std::nullopt;
}

}  // namespace relaymesh::planner
