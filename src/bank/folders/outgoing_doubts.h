#pragma once

#include "bank/client/client.h"
#include "bank/folders/kept_places.h"

namespace relaymesh::bank {

/// For the staff: settles the files in `failed/PEER` that keep their places, whether or not the hot folders run.
///
/// No leave to send one is ever stored, since a backup could bring that back. The file is submitted here and now, and
/// the folders file it once it has its receipt.
class OutgoingDoubts {
 public:
  OutgoingDoubts(std::filesystem::path root, PeerChannel to)
      : root_(std::move(root)), to_(std::move(to)), places_(root_, to_.label()) {}

  /// The names in `failed` of those that the gateway lacks, in order. It fails during a fork, whose resolution decides.
  [[nodiscard]] Result<std::vector<std::string>> unsettled(Client& client) const;
  /// They stay where they are, and later files go on.
  [[nodiscard]] Status give_up(const std::set<std::string>& names) const;
  /// In order. It stops at one that would pass a file which the gateway lacks, and may be called again.
  /// One that `fork resolve` is known to have dropped goes only if the staff have picked the names.
  [[nodiscard]] Status send(Client& client, const std::set<std::string>& names, bool are_picked = true) const;

 private:
  [[nodiscard]] Status check_not_forked(Client& client) const;

  std::filesystem::path root_;
  PeerChannel to_;
  KeptPlaces places_;
};

}  // namespace relaymesh::bank
