#pragma once

#include "protocol/hop/context.h"
#include "wire/messages.h"

namespace relaymesh::protocol {

/// Which of the sender's z+1 routes an acknowledgement takes. While generations come whole, routine ones take only the
/// shortest. A relay that fails spoils generations too, so they take all again before the sender could ask. One that
/// stops only acknowledgements is found by the sender's poll.
class AckRoutes {
 public:
  AckRoutes(const NodeContext& context, NodeId sender) : context_(context), sender_(sender) {}

  void on_poll(const wire::Poll& poll);
  void on_decodable() { decodable_ = context_.now(); }
  void on_whole() { whole_ = context_.now(); }
  /// There is something to tell that the sender would not poll for, or that cannot wait for a poll.
  void on_trouble();

  /// They run from here.
  [[nodiscard]] std::span<const wire::Route> all() const { return routes_; }
  /// For an acknowledgement that the sender awaits. Null if it must take all.
  [[nodiscard]] const wire::Route* one() const;
  /// So lately that the sender will soon ask what has become of it.
  [[nodiscard]] bool has_just_had_traffic() const { return context_.now() < decodable_ + 4s; }
  /// Until when it is worth waiting for the last stripe, which would allow that.
  [[nodiscard]] Instant hopes_until() const;

 private:
  [[nodiscard]] bool is_calm() const;
  [[nodiscard]] bool is_whole() const { return whole_ + wire::kWholeFor >= decodable_; }

  const NodeContext& context_;
  NodeId sender_;
  std::vector<wire::Route> routes_;  ///< The shortest first.
  Instant allowed_from_ = Instant::max();
  Instant calm_from_ = Instant::min();
  Instant decodable_;
  Instant whole_ = Instant::min();
};

}  // namespace relaymesh::protocol
