#pragma once

#include "base/token_bucket.h"
#include "protocol/epoch.h"
#include "protocol/hop/context.h"

namespace relaymesh::protocol {

/// The receiver's side of one session's handshakes. An answer follows from the hello and a secret, and the sender
/// repeats its hello when it confirms. So there are no half-open handshakes for replayed hellos to crowd out.
class Responder {
 public:
  Responder(NodeContext& context, NodeId sender, wire::Incarnation incarnation);

  /// Null if the hello is not the sender's, or its route has brought too many. Valid until the next call.
  const HalfOpen* answer(const wire::Hello& hello, const wire::Route& route);
  /// The fence: after this no earlier answer can be confirmed, however long its messages were held back.
  void confirm(const Epoch& epoch, const std::optional<crypto::Signature>& succession);
  void on_new_map() { last_answer_.reset(); }

  [[nodiscard]] bool has_answered() const { return last_answer_.has_value(); }
  [[nodiscard]] const Retirements& retirements() const { return retirements_; }

 private:
  NodeContext& context_;
  NodeId sender_;
  wire::Incarnation incarnation_;
  crypto::Key secret_;
  std::optional<HalfOpen> last_answer_;  ///< Only saves working it out for each copy.
  /// Of public-key work, by a hash of the route. A relay can use up only those of routes that cross it.
  std::vector<TokenBucket> budgets_;
  Retirements retirements_;
};

}  // namespace relaymesh::protocol
