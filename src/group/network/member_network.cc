#include "group/network/member_network.h"

#include "base/codec.h"
#include "base/extensions.h"
#include "group/network/member_connection.h"
#include "io/acceptor.h"
#include "io/log.h"
#include "io/socket_stream.h"

namespace relaymesh::node {
namespace {

using group::MemberId;

constexpr std::string_view kGreeting = "relaymesh members 1";
constexpr Duration kLeastPause = 20ms;
constexpr Duration kMostPause = 250ms;
/// After a partition heals, a new connection is quicker than the old one's back-off. Timers judge a member's silence in
/// every turn of the loop, so its heartbeats must not wait for many turns behind the bank's requests.
constexpr io::SocketOptions kSocketOptions{
    .unacknowledged_for = 3s, .most_unsent_bytes = 256 * 1024, .urgency = io::Watch::Urgency::kEveryTurn};
constexpr size_t kMostStrangers = 2 * size_t{group::kMaxMembers};

BankKeys keys_of(const Membership& membership) {
  const network::Credentials& own = membership.credentials();
  const network::Enrolment& enrolment = membership.map()->enrolment(own.self);
  const crypto::Identity& identity = own.current(*membership.map());
  BankKeys keys{io::TlsContext::for_node(identity), enrolment.has_left() ? enrolment.parting_keys : enrolment.keys};
  for (const network::Revocation& revocation : enrolment.revocations) keys.revoked.push_back(revocation.key);
  // A bank with no key left is cut off from the mesh, but may still read what it holds.
  if (keys.accepted.empty()) keys = {keys.own, {identity.public_key()}};
  return keys;
}

/// Keeps a connection to one other member.
class Dialler {
 public:
  Dialler(io::EventLoop& loop, const BankKeys& keys, MemberId self, group::Listing other)
      : loop_(loop), keys_(keys), self_(self), other_(std::move(other)), timer_(loop, [this] { dial(); }) {
    dial();
  }

  [[nodiscard]] const group::Listing& listing() const { return other_; }
  void send(group::Parcel message) {
    if (connection_ && connection_->is_secure()) connection_->send(std::move(message));
  }
  [[nodiscard]] Duration wait_to_send() const {
    const std::optional<Instant> since = connection_ ? connection_->waiting_since() : std::nullopt;
    return since ? loop_.now() - *since : Duration();
  }
  void on_keys_changed() {
    if (connection_ && connection_->is_revoked()) on_closed("its key is revoked");
  }

 private:
  void dial() {
    dialled_at_ = loop_.now();
    connection_.emplace(loop_, keys_, io::TlsSide::kClient,
                        std::make_unique<io::SocketStream>(loop_, other_.address, kSocketOptions),
                        MemberConnection::Events{[this] { greet(); }, [](const Buffer&) {},
                                                 std::bind_front(&Dialler::on_closed, this)});
  }

  void greet() {
    send({.pieces = {Buffer::copy_of(Writer().text(kGreeting).varint(self_).varint(other_.member).view())}});
  }

  void on_closed(const std::string& reason) {
    const bool had_lasted = connection_ && connection_->is_secure() && loop_.now() - dialled_at_ > 1s;
    if (std::exchange(last_reason_, reason) != reason || had_lasted) {
      io::log_warning("member_unreachable",
                      {{"member", int{other_.member}}, {"address", other_.address}, {"reason", reason}});
    }
    connection_.reset();
    pause_ = had_lasted ? kLeastPause : std::min(2 * pause_, kMostPause);
    timer_.set_after(pause_);
  }

  io::EventLoop& loop_;
  const BankKeys& keys_;
  MemberId self_;
  group::Listing other_;
  std::optional<MemberConnection> connection_;
  Instant dialled_at_;
  std::string last_reason_;
  Duration pause_ = kLeastPause;
  Timer timer_;
};

/// Takes the other members' calls. Only a member's latest connection is heard, so its messages stay in order.
class Hearing {
 public:
  Hearing(io::EventLoop& loop, const BankKeys& keys, MemberId self, std::unique_ptr<io::Acceptor> acceptor)
      : loop_(loop), keys_(keys), self_(self), acceptor_(std::move(acceptor)) {}

  void start(MemberNetwork::Listener listener) {
    listener_ = std::move(listener);
    acceptor_->start([this](Descriptor socket) { answer(std::move(socket)); });
  }

  void on_keys_changed() {
    for (auto next = calls_.begin(); next != calls_.end();) {
      if (const auto call = next++; call->second.connection->is_revoked()) close(call->first);
    }
  }

 private:
  struct Call {
    std::unique_ptr<MemberConnection> connection;
    MemberId member = 0;  ///< Zero until its greeting.
  };

  void answer(Descriptor socket) {
    const auto is_stranger = [](const auto& call) { return !call.second.connection->is_secure(); };
    if (static_cast<size_t>(std::ranges::count_if(calls_, is_stranger)) >= kMostStrangers) {
      calls_.erase(std::ranges::find_if(calls_, is_stranger));
    }
    const uint64_t id = ++last_id_;
    calls_[id].connection = std::make_unique<MemberConnection>(
        loop_, keys_, io::TlsSide::kServer,
        std::make_unique<io::SocketStream>(loop_, std::move(socket), kSocketOptions),
        MemberConnection::Events{[] {}, [this, id](const Buffer& message) { hear(id, message); },
                                 [this, id](const std::string&) { close(id); }});
  }

  void hear(uint64_t id, const Buffer& message) {
    Call& call = calls_.at(id);
    if (call.member != 0) return listener_.on_message(call.member, message);
    Reader in(message.view());
    const bool greets = in.text(kGreeting.size()) == kGreeting;
    const auto from = static_cast<MemberId>(in.varint(group::kMaxMembers));
    const auto to = static_cast<MemberId>(in.varint(group::kMaxMembers));
    skip_extensions(in);
    if (!in.ok() || !greets || from == 0 || from == self_ || to != self_) {
      io::log_warning("member_call_refused", {{"from", int{from}},
                                              {"to", int{to}},
                                              {"this_member", int{self_}},
                                              {"advice", "check the members' numbers and addresses"}});
      return close(id);
    }
    if (latest_[from] > id) return close(id);
    calls_.erase(std::exchange(latest_[from], id));
    call.member = from;
  }

  void close(uint64_t id) {
    const MemberId member = calls_.at(id).member;
    calls_.erase(id);
    if (member != 0) listener_.on_hung_up(member);
  }

  io::EventLoop& loop_;
  const BankKeys& keys_;
  MemberId self_;
  MemberNetwork::Listener listener_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Call> calls_;  ///< In the order in which they came.
  std::map<MemberId, uint64_t> latest_;
  std::unique_ptr<io::Acceptor> acceptor_;
};

class Connections final : public MemberNetwork {
 public:
  Connections(io::EventLoop& loop, MemberId self, std::unique_ptr<io::Acceptor> acceptor, Membership& membership)
      : loop_(loop),
        self_(self),
        address_(acceptor->address()),
        keys_(keys_of(membership)),
        hearing_(loop, keys_, self, std::move(acceptor)) {
    membership.on_change(lifetime_.guard([this, &membership] {
      keys_ = keys_of(membership);
      for (auto& [member, dialler] : diallers_) dialler.on_keys_changed();
      hearing_.on_keys_changed();
    }));
  }

  void start(Listener listener) override { hearing_.start(std::move(listener)); }

  [[nodiscard]] std::string address() const override { return address_; }

  void set_members(const std::vector<group::Listing>& others) override {
    std::erase_if(diallers_,
                  [&](const auto& entry) { return std::ranges::count(others, entry.second.listing()) == 0; });
    for (const group::Listing& other : others) {
      if (other.member != self_) diallers_.try_emplace(other.member, loop_, keys_, self_, other);
    }
  }

  void send(MemberId to, group::Parcel message) override {
    RM_CHECK(size_of(message.pieces) <= group::kMaxMessageBytes);
    if (const auto found = diallers_.find(to); found != diallers_.end()) found->second.send(std::move(message));
  }

  [[nodiscard]] Duration wait_to_send(MemberId to) const override {
    const auto found = diallers_.find(to);
    return found != diallers_.end() ? found->second.wait_to_send() : Duration();
  }

 private:
  io::EventLoop& loop_;
  MemberId self_;
  std::string address_;
  BankKeys keys_;
  std::map<MemberId, Dialler> diallers_;
  Hearing hearing_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<MemberNetwork>> MemberNetwork::listen(io::EventLoop& loop, const GroupSettings& settings,
                                                             Membership& membership) {
  RM_ASSIGN(std::unique_ptr<io::Acceptor> acceptor, io::Acceptor::listen(loop, settings.listen));
  return std::make_unique<Connections>(loop, settings.member, std::move(acceptor), membership);
}

}  // namespace relaymesh::node
