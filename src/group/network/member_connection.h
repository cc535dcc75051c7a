#pragma once

#include <map>

#include "group/network/message_cipher.h"
#include "group/ports.h"
#include "io/tls.h"

// One connection from one member of a bank to another. In a handshake of TLS 1.3, both ends prove a key of the bank.
// The caller then sends a greeting and its messages, sealed under a secret of that handshake. Nothing comes back.

namespace relaymesh::node {

/// What a member shows and whom it takes for its own bank. Copies may cross threads.
struct BankKeys {
  io::TlsContext own;
  std::vector<crypto::PublicKey> accepted;
  /// A connection under a key that is merely retired may stand, since a hang-up would move every shard.
  std::vector<crypto::PublicKey> revoked;
};

class MemberConnection final : private io::StreamListener {
 public:
  /// Any of them may destroy the connection.
  struct Events {
    std::function<void()> secured;
    std::function<void(Buffer message)> message;
    std::function<void(const std::string& reason)> closed;
  };

  /// `keys` outlives it, and may change.
  MemberConnection(io::EventLoop& loop, const BankKeys& keys, io::TlsSide side, std::unique_ptr<io::Stream> socket,
                   Events events);

  [[nodiscard]] bool is_secure() const { return peer_key_.has_value(); }
  [[nodiscard]] bool is_revoked() const { return peer_key_ && std::ranges::count(keys_.revoked, *peer_key_) > 0; }
  /// Only at the caller, once it is secure.
  void send(group::Parcel message);
  /// When the oldest message that has yet to go was handed over.
  [[nodiscard]] std::optional<Instant> waiting_since() const;

 private:
  static constexpr size_t kLengthBytes = MessageCipher::kLengthBytes;
  struct Unsent {
    std::vector<Buffer> pieces;
    Instant since;
  };

  void on_readable() override;
  void on_writable() override;
  /// Each returns whether there may be more to read.
  Result<bool> secure();
  Result<bool> read_some();
  /// Of a room that is full.
  Status take_room();

  io::EventLoop& loop_;
  const BankKeys& keys_;
  Events events_;
  io::TlsStream tls_;
  io::TlsSide side_;
  /// These three are set by the handshake.
  io::Stream* stream_ = nullptr;
  std::optional<MessageCipher> cipher_;
  std::optional<crypto::PublicKey> peer_key_;
  /// Messages wait here and not in the socket, by where each would end if the channels were sent side by side.
  std::multimap<uint64_t, Unsent> unsent_;
  std::map<group::Channel, uint64_t> channel_ends_;
  uint64_t last_end_ = 0;
  /// What is being filled: a length, or the message after it.
  Buffer room_ = Buffer::allocate(kLengthBytes);
  size_t filled_ = 0;
  bool reads_length_ = true;
  Timer handshake_timer_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace relaymesh::node
