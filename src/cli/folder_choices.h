#pragma once

#include "bank/folders/hot_folders.h"
#include "cli/commands.h"

namespace relaymesh::cli {

/// The options that say when the hot folders send a file, and when they collect one.
class FolderChoices {
 public:
  /// This object outlives the command.
  void add_options(CLI::App& command);

  /// Refuses a root from an earlier release unless both rules are chosen, and then changes nothing in it.
  [[nodiscard]] Result<bank::FolderRules> rules_for(const std::filesystem::path& root) const;

 private:
  struct Sending {
    /// Empty for any.
    std::string peer;
    std::string pattern;
    bank::SendRule rule;
    /// The pattern is a bare word, so it does not count if a peer has that name.
    bool may_be_peer = false;
  };

  void add_sending(const std::string& scope, bank::SendRule rule);
  void add_settling(const std::string& value);
  void add_collecting(const std::string& value);
  [[nodiscard]] bank::SendRule send_rule(const std::filesystem::path& root, const PeerChannel& peer,
                                         const std::string& name) const;
  [[nodiscard]] bank::Collected collect_rule(const PeerChannel& peer) const;

  /// The narrowest first, and of equals the safest.
  std::vector<Sending> sending_;
  /// By peer, or by the empty name for any.
  std::map<std::string, bank::Collected> collecting_;
};

}  // namespace relaymesh::cli
