#pragma once

#include <deque>

#include "bank/client.h"
#include "bank/drop_folder.h"

namespace relaymesh::bank {

/// Sends the files that are dropped for one peer, each as the batch of that name.
///
/// A file moves from `outbox/PEER` to `sending/PEER`, under a number that fixes its place in the order, and from
/// there to `sent/PEER` or `failed/PEER`. Each move is one rename, and submitting a batch again is safe, so a crash
/// loses and doubles nothing.
class Dispatcher {
 public:
  static Result<Dispatcher> open(Client& client, std::string peer, std::filesystem::path root, DropRules rules);

  /// Does what can be done now, and waits at most `wait` for a receipt. After an error, every file is still in
  /// its place in the order: try again later.
  Status step(Instant now, Duration wait);

  /// Whether no file is on its way.
  [[nodiscard]] bool idle() const { return queue_.empty(); }

 private:
  Dispatcher(Client& client, std::string peer, std::filesystem::path root, DropRules rules);

  [[nodiscard]] std::filesystem::path folder(std::string_view stage) const { return root_ / stage / peer_; }
  Status claim_files(Instant now);
  Status submit_files();
  Status gather_receipts(Duration wait);
  /// Left in the queue, a batch that the operator then drops would be submitted again.
  Status set_aside_doubts();
  Status file_as_sent(const NumberedFile& file, const boost::json::value& receipt);
  Status file_as_failed(const NumberedFile& file, std::string_view why);

  Client& client_;
  std::string peer_;
  std::filesystem::path root_;
  DropFolder outbox_;
  /// What is in `sending/PEER`. The gateway has accepted the first `accepted_` of them.
  std::deque<NumberedFile> queue_;
  size_t accepted_ = 0;
};

}  // namespace relaymesh::bank
