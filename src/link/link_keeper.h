#pragma once

#include <set>

#include "link/dialler.h"
#include "link/link.h"
#include "link/porter.h"

namespace relaymesh::io {

/// Keeps one link to one machine of a neighbour. docs/contributors/links.md says how the two ends agree on which.
/// link_keeper_handshake.cc makes links, and link_keeper.cc runs them.
class LinkKeeper final : private Dialler::Owner {
 public:
  /// Chooses among the processes that hold the neighbour's key, and tells the core.
  class Owner {
   public:
    struct Admission {
      bool admitted = false;
      /// If not, the proof that it has been replaced.
      std::optional<crypto::Signature> succession;
    };

    virtual ~Owner() = default;

    /// The process that a new one under this number would displace, if any.
    [[nodiscard]] virtual Process standing(wire::Member member) const = 0;
    virtual Admission admit(const Process& process) = 0;
    virtual void retire(uint64_t incarnation, const crypto::Signature& succession) = 0;
    /// Ends the links whose place the newcomer takes.
    virtual void displace(wire::Member member, const Handshake& newcomer) = 0;
    virtual void on_up(wire::Member member) = 0;
    virtual void on_down(wire::Member member, wire::LinkLoss loss) = 0;
    virtual void on_silent(wire::Member member, bool silent) = 0;
  };

  /// It does not dial until it is told to.
  LinkKeeper(LinkCommons& commons, NodeId id, wire::Member member, LinkAccount& account, Owner& owner);
  /// Tells the neighbour, and not the core.
  ~LinkKeeper() override;

  /// Takes what claims to be from this neighbour.
  void on_arrival(const Arrival& arrival, const Flow& flow) override;
  /// Whether a link with this host is up, so that a datagram from there is worth trying.
  [[nodiscard]] bool is_at(const SocketAddress& peer) const;
  [[nodiscard]] bool recognises(ByteView datagram) { return link_ && link_->connection().recognises(datagram); }

  /// Drops the link if its key has left the map. If that was only retired, the neighbour may prove its new one.
  void on_new_map();
  /// From a link thread, so that the neighbour's account is the loop's alone.
  void take_back();
  void set_dialling(bool dials) { dialler_.set_enabled(dials); }
  /// Ends the link, and tells the owner at once.
  void dismiss(std::string_view reason, const Control::Close& close);
  /// Has the process at the other end sign that it is newer, and finds out whether it still answers.
  void ask_for_succession(const Process& older);

  [[nodiscard]] bool up() const { return link_ != nullptr; }
  /// A link outlasts this, for the sake of what it holds.
  [[nodiscard]] bool in_touch() const;
  [[nodiscard]] bool silent() const { return announced_silent_; }
  [[nodiscard]] Process process() const { return {peer_.incarnation, member_}; }
  [[nodiscard]] bool writable();
  void send(wire::Frame frame);
  void close(std::string_view reason);
  void flush_soon();
  [[nodiscard]] wire::LinkMeasures measures() const;
  /// All but the drops.
  [[nodiscard]] LinkReport report() const;
  [[nodiscard]] uint64_t own_drops();

 private:
  /// Who is at the other end of the link.
  struct Peer {
    crypto::PublicKey key{};
    uint64_t incarnation = 0;
    Instant since;
    /// If it dialled, its hello's nonce and the answer, which it may have missed.
    uint64_t nonce = 0;
    std::optional<Datagrams> welcome;
    /// Known to the two ends of this link alone.
    crypto::Key binding{};
    /// While its key is retired.
    std::optional<Instant> must_renew_by;
  };

  void on_read() override { flush_soon(); }
  void on_dial_failed(std::string_view reason) override;
  void on_dial_sent(size_t ip_bytes) override { count_sent(ip_bytes); }
  void count_sent(size_t ip_bytes);

  void take(const Arrival& arrival, const Flow& flow);
  /// Gives the core frames, until it has spent so long on them in this turn.
  void deliver(Duration most_work);
  void end_turn();
  [[nodiscard]] bool is_read() const { return !commons_.unread.contains(id_); }
  void flush();
  /// These two are the work of a link that no thread has.
  void transmit();
  void watch_over_link();
  void follow_silence(bool silent);
  void end_link(const Connection::Ending& ending);
  void drop_link(std::string_view reason, const Control::Close& close = {});
  void announce_loss(wire::LinkLoss loss);
  /// Returns whether the proof holds.
  bool step_down(const std::optional<crypto::Signature>& succession);

  void on_handshake(ByteView datagram, const Flow& flow);
  void on_knock(const Handshake& knock, const crypto::Key& secret, const Flow& flow);
  /// The neighbour still has the silent link, so that moves to the attempt's ports unless it soon answers.
  void keep_link(Dialler::Attempt& attempt);
  void on_challenge(const Handshake& challenge, const Dialler::Attempt& attempt);
  void on_hello(const Handshake& hello, const crypto::Key& secret, const Flow& flow);
  void on_welcome(const Handshake& welcome, Dialler::Attempt& attempt);
  void ask_for_renewal();
  void on_renew(const Handshake& request, const crypto::Key& secret);
  void on_renewal(const Handshake& renewal);
  void send_on_link(const Handshake& said, const crypto::Key& secret);
  /// The greeting, and the succession that answers what the neighbour said.
  Handshake greet(const Handshake& heard, Handshake::Step step, const crypto::Ephemeral& ephemeral);
  [[nodiscard]] std::optional<crypto::Signature> sign_succession(const Process& other) const;
  void adopt(std::unique_ptr<Path> path, const Handshake& theirs, const crypto::PublicKey& key,
             const crypto::Key& agreed, ByteView transcript);
  /// Keeps a member's succession, if it is for every lone process.
  void note_group(const crypto::PublicKey& key, const std::optional<crypto::Signature>& succession);
  /// Nothing unless this keeps the link to a lone process, and a member has used that key.
  [[nodiscard]] std::optional<crypto::Signature> proof_of_group(const crypto::PublicKey& key) const;
  void open_link(std::unique_ptr<Path> path, const Handshake& theirs, const crypto::Key& agreed, ByteView transcript);
  void reply(const Flow& flow, const Datagrams& datagram);
  void refuse(std::string_view reason);

  [[nodiscard]] LinkTerms terms() const { return commons_.terms(id_); }
  [[nodiscard]] std::string name() const;

  LinkCommons& commons_;
  const NodeId id_;
  const wire::Member member_;
  LinkAccount& account_;
  Owner& owner_;
  std::unique_ptr<Link> link_;
  Peer peer_;
  Dialler dialler_;
  Porter porter_;
  TokenBucket hellos_;
  Timer renewal_;

  // What the core has been told.
  bool announced_up_ = false;
  bool announced_silent_ = false;
  bool owes_writable_ = false;

  Instant down_since_;
  std::string trouble_;
  std::set<std::string> logged_troubles_;
  std::string refusal_;
  uint64_t own_drops_ = 0;
  Duration work_in_turn_{};
  Duration extra_work_{};
  std::optional<Instant> behind_at_;
  std::optional<Instant> unread_since_;
  bool flush_due_ = false;
  Instant wake_at_;
  Timer wake_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::io
