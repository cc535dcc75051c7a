#pragma once

#include "gateway/forwarding/router.h"

namespace relaymesh::gateway {

/// The bank's members, as the one that has the client knows them.
class Members {
 public:
  virtual ~Members() = default;

  [[nodiscard]] virtual bool is_lone() const = 0;
  /// This one first. None once a newer process has taken its place.
  [[nodiscard]] virtual std::vector<group::MemberId> answering() const = 0;
  virtual void send_to(group::MemberId member, const Admitted& request) = 0;
  /// As `Router::patient_until`.
  [[nodiscard]] virtual Instant patient_until() const = 0;

  [[nodiscard]] virtual NodeId bank() const = 0;
  [[nodiscard]] virtual const network::Network& network() const = 0;
  [[nodiscard]] virtual bool knows_all_sessions() const = 0;
};

std::shared_ptr<Members> members_of(Gateway& gateway, Router& router);

/// Puts a request that spans peers to every member that answers, and merges what they say of their own. Nothing more
/// happens once `lifetime` has ended.
void gather(Runtime& runtime, const std::shared_ptr<Members>& members, const Lifetime& lifetime, Admitted request);

}  // namespace relaymesh::gateway
