#include "group/network/member_connection.h"

#include <utility>

#include "base/codec.h"
#include "base/too_old.h"

namespace relaymesh::node {
namespace {

constexpr Duration kHandshakeWithin = 2s;
/// Then the other connections have a turn.
constexpr int kMostReadsInTurn = 32;
/// So that one read takes many short messages, or the length after a long one.
constexpr size_t kReadAheadBytes = 8 * 1024;

}  // namespace

MemberConnection::MemberConnection(io::EventLoop& loop, const BankKeys& keys, io::TlsSide side,
                                   std::unique_ptr<io::Stream> socket, Events events)
    : loop_(loop),
      keys_(keys),
      events_(std::move(events)),
      tls_(loop, keys.own, side, std::move(socket)),
      side_(side),
      handshake_timer_(loop, [closed = events_.closed] { closed("it did not answer in time"); }) {
  tls_.set_listener(*this);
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
  while (!unsent_.empty() && stream_->writable()) {
    const auto next = unsent_.extract(unsent_.begin());
    last_end_ = next.key();
    stream_->write(cipher_->seal(next.mapped().pieces));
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
  RM_ASSIGN(const bool complete, tls_.handshake());
  if (!complete) return false;
  const std::optional<crypto::PublicKey> key = tls_.peer_key();
  if (!key || std::ranges::count(keys_.accepted, *key) == 0) {
    return fail("it does not hold a key that the map gives this bank; every member needs the bank's key file");
  }
  const std::optional<io::TlsStream::HandOver> handed = tls_.hand_over();
  if (!handed) return fail("it {}", kTooOld);
  peer_key_ = key;
  cipher_.emplace(handed->secret);
  stream_ = handed->inner;
  handshake_timer_.cancel();
  const auto secured = events_.secured;
  secured();
  return true;
}

Result<bool> MemberConnection::read_some() {
  const std::weak_ptr alive = alive_;
  std::array<uint8_t, kReadAheadBytes> beyond;
  const MutableBytes rest = room_.writable().subspan(filled_);
  RM_ASSIGN(const size_t bytes, stream_->read(std::array{rest, MutableBytes(beyond)}));
  if (bytes > 0 && side_ == io::TlsSide::kClient) return fail("it answered, which no member does");
  const size_t in_room = std::min(bytes, rest.size());
  filled_ += in_room;
  for (ByteView ahead = ByteView(beyond).first(bytes - in_room); filled_ == room_.size();) {
    RM_TRY(take_room());
    if (alive.expired()) return false;
    filled_ = std::min(ahead.size(), room_.size());
    std::copy_n(ahead.data(), filled_, room_.writable().data());
    ahead = ahead.subspan(filled_);
  }
  return bytes == rest.size() + beyond.size();
}

Status MemberConnection::take_room() {
  if (std::exchange(reads_length_, !reads_length_)) {
    const size_t length = Reader(room_.view()).fixed<uint32_t>();
    if (length > group::kMaxMessageBytes + crypto::Aead::kOverheadBytes)
      return fail("it sent a message of {} bytes", length);
    room_ = Buffer::allocate(length);
    return {};
  }
  Buffer read = std::exchange(room_, Buffer::allocate(kLengthBytes));
  std::optional<Buffer> message = cipher_->open(std::move(read));
  if (!message) return fail("one of its messages was changed on the way");
  const auto deliver = events_.message;
  deliver(std::move(*message));
  return {};
}

}  // namespace relaymesh::node
