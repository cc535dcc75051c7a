#pragma once

#include "custody/books.h"
#include "custody/types.h"
#include "network/map.h"

namespace relaymesh::custody {

/// What all the sessions of one gateway share.
struct Context {
  Runtime& runtime;
  Options options;
  network::MapPtr map;
  network::Credentials credentials;
  std::unique_ptr<Books> books;
  std::unique_ptr<store::Store> store;
  /// When the books' clock would have read zero.
  Instant epoch;
  bool displaced = false;
  /// In every intake together.
  uint64_t unhashed_bytes = 0;
  /// In every download together.
  uint64_t chunks_ahead = 0;

  [[nodiscard]] Duration clock() const { return runtime.now() - epoch; }
  [[nodiscard]] bool failed() const { return store->failure().has_value(); }
  /// A disk that is smaller than the limit is shared out by the same rule.
  [[nodiscard]] bool fits(const Share& share, uint64_t bytes, uint64_t limit) const {
    return share.fits(bytes, std::min(limit, share.total() + store->room_bytes()));
  }

  void reply_when_durable(Reply<void> reply, Duration patience = {}) const {
    store->when_durable([this, reply = std::move(reply)] { reply(failed() ? refuse_failed() : Outcome<void>()); },
                        patience);
  }

  [[nodiscard]] tl::unexpected<Refusal> refuse_failed() const {
    return refuse(Refusal::Code::kDiskFailed, "this gateway's disk has failed, and it confirms nothing more: {}",
                  store->failure().value_or(""));
  }
  [[nodiscard]] tl::unexpected<Refusal> refuse_catching_up(const std::string& peer) const {
    if (displaced) return refuse(Refusal::Code::kCatchingUp, "another process has taken this gateway's place");
    return refuse(Refusal::Code::kCatchingUp, "this gateway has not yet caught up with {}. Try again shortly", peer);
  }
};

}  // namespace relaymesh::custody
