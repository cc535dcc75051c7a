#pragma once

#include <algorithm>
#include <sstream>

#include "support/stream_mesh.h"

namespace relaymesh::testing {

/// A small network, written as its links. "a-r1" goes both ways, "r1>r2" one way, and a "$" after either makes it twice
/// as dear. A name of one letter is a bank's. A relay named "x1" is carrier x's, and one named "r1" is its own carrier.
class DrawnNetwork {
 public:
  explicit DrawnNetwork(const std::string& drawing, double capacity_mbps = 1000, double latency_ms = 1) {
    std::istringstream words(drawing);
    for (std::string word; words >> word;) {
      const double price = word.ends_with('$') ? 0.02 : 0.01;
      std::erase(word, '$');
      const size_t sign = word.find_first_of("->");
      const NodeId from = add(word.substr(0, sign));
      const NodeId to = add(word.substr(sign + 1));
      links_.push_back({from, to, price, capacity_mbps, latency_ms});
      if (word[sign] == '-') links_.push_back({to, from, price, capacity_mbps, latency_ms});
    }
  }

  [[nodiscard]] NodeId operator[](std::string_view name) const {
    return static_cast<NodeId>(std::ranges::find(nodes_, name, &network::Node::name) - nodes_.begin());
  }
  [[nodiscard]] network::Network network() const { return {nodes_, links_, {}}; }
  /// From a to b.
  [[nodiscard]] network::Session session(network::FailureUnit unit = network::FailureUnit::kRelay) const {
    return {(*this)["a"], (*this)["b"], links_.front().capacity_mbps / 100, 1, unit};
  }

 private:
  NodeId add(const std::string& name) {
    if (index((*this)[name]) == nodes_.size()) {
      const bool is_bank = name.size() == 1;
      const std::string carrier = name.starts_with('r') ? name : name.substr(0, 1);
      nodes_.push_back(
          {name, is_bank ? network::NodeKind::kSite : network::NodeKind::kRelay, is_bank ? "" : carrier, "", 1e4});
    }
    return (*this)[name];
  }

  std::vector<network::Node> nodes_;
  std::vector<network::Link> links_;
};

/// Offers a small batch five times a second.
inline void trickle(StreamMesh& mesh, Duration duration) {
  for (Duration done{}; done < duration; done += 200ms) {
    mesh.offer(3000);
    mesh.mesh.time.run_for(200ms);
  }
}

}  // namespace relaymesh::testing
