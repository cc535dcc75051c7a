#pragma once

#include <map>

#include "protocol/hop/courier.h"
#include "wire/link_state.h"

namespace relaymesh::protocol {

/// Tells the gateways that watch this node which of its own links are down or slow, whether it is draining, and what
/// top-ups it has sent for them.
///
/// A failure is told at once. A link that keeps failing is said to be up again only once it has lasted, so a neighbour
/// that flaps can neither flood the mesh nor crowd out news of another link.
class Reporter {
 public:
  Reporter(NodeContext& context, Courier& courier, const wire::Links& links);

  void on_new_map();
  /// A link works while it is up and answers.
  void on_link(NodeId neighbour, bool works);
  void drain();
  void on_top_up(const Flow& flow, NodeId neighbour, size_t bytes);
  /// The envelope has been admitted, and ends here.
  void on_watch(const wire::Envelope& envelope);

  [[nodiscard]] bool is_watched() const { return !watchers_.empty(); }

 private:
  struct Link {
    bool works = false;
    bool said_down = false;
    Instant settles;  ///< When what is said catches up with `works`.
    Duration hold_down{};
    std::optional<Instant> failed;
  };
  struct Watcher {
    wire::Watch watch;  ///< With its routes turned round.
    Instant expires;
    wire::Member member = 0;
  };

  void review();
  [[nodiscard]] std::vector<wire::SlowLink> slow_links() const;
  [[nodiscard]] bool has_quickened() const;
  /// Signed afresh only if it has changed.
  const wire::SignedLinkState& current_state();
  void tell(const Watcher& watcher, wire::SignedLinkState news);
  void tell_top_ups();
  void make_room_for(NodeId gateway);

  NodeContext& context_;
  Courier& courier_;
  const wire::Links& measured_;
  std::map<NodeId, Link> links_;
  std::map<std::pair<NodeId, uint32_t>, Watcher> watchers_;  ///< By gateway and boot.
  bool draining_ = false;
  bool has_news_ = false;
  wire::SignedLinkState signed_;
  std::optional<Instant> signed_at_;
  TokenBucket announcements_;
  /// Not yet told. By gateway, and then by its peer and this node's neighbour.
  std::map<NodeId, std::map<std::pair<NodeId, NodeId>, wire::TopUps>> top_ups_;
  uint64_t top_ups_serial_ = 0;
  Timer timer_;
  Timer top_ups_timer_;
};

}  // namespace relaymesh::protocol
