#include "group/network/member_connection.h"

#include <utility>

#include "base/codec.h"

namespace relaymesh::node {
namespace {

constexpr Duration kHandshakeWithin = 2s;
/// Then the other connections have a turn.
constexpr int kMostReadsInTurn = 64;

}  // namespace

MemberConnection::MemberConnection(io::EventLoop& loop, const BankKeys& keys, io::TlsSide side,
                                   std::unique_ptr<io::Stream> socket, Events events)
    : loop_(loop),
      keys_(keys),
      events_(std::move(events)),
      stream_(loop, keys.own, side, std::move(socket)),
      handshake_timer_(loop, [closed = events_.closed] { closed("it did not answer in time"); }) {
  stream_.set_listener(*this);
  handshake_timer_.set_after(kHandshakeWithin);
}

void MemberConnection::send(group::Parcel message) {
  uint64_t& end = channel_ends_[message.channel];
  end = std::max(end, last_end_) + size_of(message.pieces);
  unsent_.emplace(end, Unsent{std::move(message.pieces), loop_.now()});
  on_writable();
}

std::optional<Instant> MemberConnection::waiting_since() const {
  const auto oldest = std::ranges::min_element(unsent_, {}, [](const auto& entry) { return entry.second.since; });
  return oldest == unsent_.end() ? std::nullopt : std::optional(oldest->second.since);
}

void MemberConnection::on_writable() {
  while (!unsent_.empty() && stream_.writable()) {
    const auto next = unsent_.extract(unsent_.begin());
    last_end_ = next.key();
    const std::vector<Buffer>& pieces = next.mapped().pieces;
    Writer head;
    head.fixed(static_cast<uint32_t>(size_of(pieces)));
    // Each write is a record of TLS, and most messages are one short piece.
    if (!pieces.empty()) head.raw(pieces.front().view());
    stream_.write(Buffer::copy_of(head.view()));
    for (size_t piece = 1; piece < pieces.size(); ++piece) stream_.write(pieces[piece]);
  }
}

void MemberConnection::on_readable() {
  const std::weak_ptr alive = alive_;
  Result<bool> more = true;
  for (int reads = 0; reads < kMostReadsInTurn && more.value_or(false) && !alive.expired(); ++reads) {
    more = is_secure() ? read_some() : secure();
  }
  if (more) return;
  const auto closed = events_.closed;
  closed(more.error().message);
}

Result<bool> MemberConnection::secure() {
  RM_ASSIGN(const bool complete, stream_.handshake());
  if (!complete) return false;
  const std::optional<crypto::PublicKey> key = stream_.peer_key();
  if (!key || std::ranges::count(keys_.accepted, *key) == 0) {
    return fail("it does not hold a key that the map gives this bank; every member needs the bank's key file");
  }
  peer_key_ = key;
  handshake_timer_.cancel();
  const auto secured = events_.secured;
  secured();
  return true;
}

Result<bool> MemberConnection::read_some() {
  if (filled_ < room_.size()) {
    RM_ASSIGN(const size_t bytes, stream_.read_into(room_.writable().subspan(filled_)));
    filled_ += bytes;
    if (filled_ < room_.size()) return false;
  }
  filled_ = 0;
  reads_length_ = !reads_length_;
  if (!reads_length_) {
    const size_t length = Reader(room_.view()).fixed<uint32_t>();
    if (length > group::kMaxMessageBytes) return fail("it sent a message of {} bytes", length);
    room_ = Buffer::allocate(length);
    if (length > 0) return true;
    reads_length_ = true;
  }
  const auto deliver = events_.message;
  deliver(std::exchange(room_, Buffer::allocate(kLengthBytes)));
  return true;
}

}  // namespace relaymesh::node
