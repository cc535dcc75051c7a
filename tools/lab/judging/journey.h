#pragma once

#include "lab/record.h"

namespace relaymesh::lab {

/// What became of one sampled generation's symbols on one edge of its plan.
struct Leg {
  uint32_t symbols = 0;              ///< That the node at its end accepted, up to what was planned.
  std::optional<double> arrived_ms;  ///< The last of them.
  std::optional<double> written_ms;  ///< The last that the link took.
  std::optional<Sighting> last_sighting;
  bool seized = false;
  std::vector<double> stranded_ms;

  [[nodiscard]] bool was_left_waiting() const {
    return last_sighting && last_sighting->where != Whereabouts::kDropped &&
           last_sighting->where != Whereabouts::kPassed && stranded_ms.empty();
  }
};

/// One sampled generation, as all the nodes saw it. It refers to the network and the record.
class Journey {
 public:
  /// One for each sample that was launched.
  static std::vector<Journey> all_in(const network::Network& network, const Record& record);

  [[nodiscard]] const Launch& launch() const { return *launch_; }
  [[nodiscard]] const wire::Plan& plan() const { return launch_->plan; }
  /// For each edge of the plan.
  [[nodiscard]] const std::vector<Leg>& legs() const { return legs_; }
  [[nodiscard]] NodeId from(size_t edge) const { return plan().vertices[plan().edges[edge].from]; }
  [[nodiscard]] NodeId to(size_t edge) const { return plan().vertices[plan().edges[edge].to]; }
  [[nodiscard]] bool is_short(size_t edge) const { return legs_[edge].symbols < plan().edges[edge].symbols; }

  /// When the last symbols reached the vertex, or were launched from it.
  [[nodiscard]] std::optional<double> reached_ms(size_t vertex) const;
  /// When the node at the edge's start last had, or gave up, symbols for it.
  [[nodiscard]] std::optional<double> last_seen_ms(size_t edge) const;
  /// From the launch until the last symbols that ever reached the receiver.
  [[nodiscard]] std::optional<double> delay_ms() const;

  /// The links that fell short from the sender onward, and what was seen wherever a loss began.
  [[nodiscard]] std::string describe_losses() const;
  [[nodiscard]] std::string describe_slowest_leg() const;

 private:
  Journey(const network::Network& network, const Record& record, const Launch& launch)
      : network_(&network), record_(&record), launch_(&launch), legs_(launch.plan.edges.size()) {}

  [[nodiscard]] std::string name_of(size_t edge) const;
  [[nodiscard]] bool has_short_input(size_t vertex) const;
  [[nodiscard]] std::string describe_loss(size_t edge) const;
  /// What the node at the edge's start left `unsent`, or else what the one at its end refused.
  [[nodiscard]] std::string describe_drops(size_t edge, bool unsent, double from_ms, double until_ms) const;

  const network::Network* network_;
  const Record* record_;
  const Launch* launch_;
  std::vector<Leg> legs_;
};

}  // namespace relaymesh::lab
