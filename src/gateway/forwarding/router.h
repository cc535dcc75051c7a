#pragma once

#include <list>

#include "custody/waiters.h"
#include "gateway/forwarding/tunnels.h"
#include "gateway/group.h"

namespace relaymesh::gateway {

/// Lets any member answer any request. One about a peer goes to that peer's owner, and again to the next owner if
/// the first is lost. One about all peers goes to all members. A lone gateway that is founding a group owns
/// every peer, as member zero, until it joins.
class Router {
 public:
  /// It waits this long for an owner, which is longer than a change of owner takes.
  static constexpr Duration kPatience = 3s;

  struct Api {
    /// The peer that a request is about, if it is one that the map has.
    std::function<std::optional<NodeId>(const io::HttpRequest&)> peer_of;
    /// Tells, now or later, whether it needs a chain that has yet to be compared with that peer's.
    std::function<void(const io::HttpRequest&, NodeId, std::function<void(bool)>)> ask_if_catching_up;
    /// Answers from this member's own stores.
    std::function<void(Admitted)> serve;
    std::function<void(group::ShardId)> end_transfers;
    /// Counts an answer of that size from another member until it has left, or refuses the request.
    std::function<bool(const Admitted&, uint64_t bytes)> reserve;
  };

  Router(Gateway& gateway, Api api);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;
  ~Router();

  /// Whether `withdraw` would now lose no request.
  [[nodiscard]] bool can_repeat_all() const;
  /// Whether a collector waits for an answer that may rightly be a refusal, which after a repeat could only be a doubt.
  [[nodiscard]] bool has_collectors_request() const;
  /// Takes every request back from the lone store, to be made again.
  void withdraw();
  void join(Group& group);
  /// Until then, a gateway that has founded its group holds the requests that it cannot answer yet.
  [[nodiscard]] Instant patient_until() const { return patient_until_; }

  void send_to_owner(Admitted request, NodeId peer);
  void send_to(group::MemberId member, const Admitted& request);
  /// Whether no request that changes anything waits for its answer.
  [[nodiscard]] bool is_quiet() const;

 private:
  struct Trip;
  using TripPtr = std::shared_ptr<Trip>;

  [[nodiscard]] std::optional<group::MemberId> owner_of(group::ShardId shard) const;
  void set_out(const TripPtr& trip);
  void on_answer(const TripPtr& trip, io::HttpResponse head, std::optional<io::StreamedBody> body);
  /// An owner whose copy has failed gives way if the other holder's is sound, and the request then goes to that one.
  void await_sound_copy(const TripPtr& trip, const io::HttpResponse& failure);
  void finish(const TripPtr& trip, io::HttpResponse head, std::optional<io::StreamedBody> body);
  void on_owners_changed();
  void check_majority();
  /// False as soon as a majority is heard again, since `/readyz` then invites requests.
  [[nodiscard]] bool is_cut_off() const;

  void serve(Admitted request);
  void serve_all_inboxes(const Admitted& request);
  /// An upload need not wait for rule 2, so long as its answer does: what it writes is held back by rule 1.
  Admitted answered_once_confirmed(const Admitted& request, group::ShardId shard);
  void serve_once_caught_up(Admitted request, NodeId peer, std::shared_ptr<bool> is_open);
  void on_closing(group::ShardId shard);

  Gateway& gateway_;
  Group* group_ = nullptr;
  Api api_;
  std::optional<Tunnels> tunnels_;
  /// A founder has every store to open at once, and no other member to send a client to.
  Instant patient_until_;
  std::shared_ptr<uint64_t> replay_bytes_ = std::make_shared<uint64_t>();
  std::list<TripPtr> trips_;
  custody::Waiters awaiting_owner_;
  /// Cut off from its group, a member holds no request, so that its clients move to another.
  bool was_cut_off_ = false;
  bool heard_majority_ = true;
  Timer majority_timer_{gateway_.runtime(), [this] { check_majority(); }};

  /// The requests that use one shard's custody here, or are about to.
  struct Visitors {
    void add(const io::HttpExchangePtr& exchange);
    void dismiss();

    std::vector<std::weak_ptr<io::HttpExchange>> exchanges;
    size_t prune_at = 0;
    /// Shared by each upload that may be too large to send again.
    std::shared_ptr<char> huge = std::make_shared<char>();
    /// Turns false when the custody closes.
    std::shared_ptr<bool> is_open = std::make_shared<bool>(true);
  };
  std::array<Visitors, group::kShards> visitors_;
  Visitors lone_gatherers_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
