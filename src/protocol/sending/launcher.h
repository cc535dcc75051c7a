#pragma once

#include <list>

#include "protocol/sending/draft.h"
#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// Numbers, seals and codes one session's generations, puts them on its account, and hands them to its links.
class Launcher {
 public:
  struct Generation {
    Bytes prefix;
    Rope body;
    uint8_t patience = 0;
    bool resent = false;
    /// If it only completes an earlier generation of the same body: that one, and the symbols that it lacks.
    std::shared_ptr<const Draft> partial;
    uint32_t fill_in = 0;
    Bytes trailer;
  };

  explicit Launcher(Outbound& session) : session_(session) {}

  /// A large one leaves later, once another thread has coded it.
  std::shared_ptr<const Draft> launch(const std::shared_ptr<LivePlan>& plan, Generation generation);
  [[nodiscard]] size_t coding_bytes() const { return coding_bytes_; }

 private:
  Outbound& session_;
  size_t coding_bytes_ = 0;
  /// The plan of each generation that is being coded. A task in the runtime must not own one, since it can outlive the
  /// table that the plan is installed in.
  std::list<std::shared_ptr<LivePlan>> coding_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::protocol
