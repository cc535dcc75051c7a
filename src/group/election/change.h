#pragma once

#include "group/context.h"
#include "group/election/directory.h"

namespace relaymesh::group {

/// One change to the list of members. It calls a newcomer to learn its room, reads the register, checks the change
/// and writes it. A change that it refuses has no effect, then or later.
class Change {
 public:
  /// The member's.
  struct Hooks {
    std::function<Census()> census;
    /// Merges that into the member's list.
    std::function<void(const Directory&)> adopt;
    /// Destroys the change.
    std::function<void(Status)> done;
  };

  Change(MemberContext& context, Listing wanted, Hooks hooks);

  /// The member keeps a connection to it meanwhile.
  [[nodiscard]] std::optional<Listing> newcomer() const;

 private:
  void await_newcomer();
  /// Merges the register's list into the member's first.
  void read(std::function<void(const Result<Register::Value>&)> then);
  void write(const Register::Value& expected);
  void end(Status outcome);

  MemberContext& context_;
  Listing wanted_;
  Hooks hooks_;
  Instant began_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::group
