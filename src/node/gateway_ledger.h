#pragma once

#include "io/http_client.h"
#include "node/background_writer.h"
#include "node/membership.h"
#include "node/messages.h"

namespace relaymesh::node {

/// A gateway's own count of what it caused each link to carry. Every page stays on its disk for months after it is
/// posted, so that a coordinator's lost disk loses nothing.
class GatewayLedger {
 public:
  static constexpr std::chrono::days kKeptFor{100};

  /// With no client, pages are only kept.
  GatewayLedger(Runtime& runtime, const Membership& membership, io::HttpClient* client);
  ~GatewayLedger();

  /// Adds the bytes to today's page at the prices of the map that they were sent under, and saves it unless
  /// they are few.
  void record(const network::Network& network, const std::vector<protocol::LinkUsage>& usage);
  /// Posts the pages that have changed, unless that is under way.
  void post();
  /// Makes the next `post` send every page on disk.
  void forget_what_was_posted();

  [[nodiscard]] size_t unposted_pages() const { return unposted_.size(); }

 private:
  using Path = std::filesystem::path;

  void save();
  void post_after(const Path& previous);
  void send(const Path& path, const Buffer& body);
  void remove_if_old(const Path& path);
  [[nodiscard]] Buffer sign(ByteView body) const;

  Runtime& runtime_;
  const Membership& membership_;
  io::HttpClient* client_;
  Path folder_;
  std::optional<LedgerPage> page_;
  uint64_t unsaved_bytes_ = 0;
  /// The encoded page, or nothing where the file is the only copy.
  std::map<Path, Buffer> unposted_;
  bool posting_ = false;
  BackgroundWriter writer_;
  Timer save_timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
