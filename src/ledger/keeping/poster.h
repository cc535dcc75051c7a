#pragma once

#include "node/membership.h"
#include "node/messages.h"

namespace relaymesh::node {

/// With the key that the node has now, since a coordinator takes no withdrawn one.
Buffer sign_page(const network::Map& map, const network::Credentials& own, ByteView body);
io::HttpCall page_post(Buffer signed_page);
/// Zero for a page of format 1, whose name has none.
uint64_t sequence_in(const std::filesystem::path& path);
/// Blocks.
Result<Bytes> read_page_body(const std::filesystem::path& path);

/// Brings one coordinator's copy of a gateway's ledger up to date, a page at a time.
class LedgerPoster {
 public:
  using Path = std::filesystem::path;
  /// Hears of each page that the coordinator stored or refused.
  using Listener = std::function<void(const Path& path, const Buffer& body, bool stored)>;

  LedgerPoster(Runtime& runtime, const Membership& membership, CoordinatorClient& client, Path folder,
               Listener listener)
      : runtime_(runtime),
        membership_(membership),
        client_(client),
        folder_(std::move(folder)),
        listener_(std::move(listener)) {}

  void add(const Path& path, Buffer body);
  /// For a new `run` of the coordinator, and once a day, it posts every page on disk.
  void post(const crypto::Digest& run);

  [[nodiscard]] size_t unposted_pages() const { return unposted_.size(); }

 private:
  void post_after(const Path& previous);
  void send(const Path& path, const Buffer& body);

  Runtime& runtime_;
  const Membership& membership_;
  CoordinatorClient& client_;
  Path folder_;
  Listener listener_;
  crypto::Digest run_{};
  Instant listed_at_;
  /// The encoded page, or nothing where the file is the only copy.
  std::map<Path, Buffer> unposted_;
  bool posting_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
