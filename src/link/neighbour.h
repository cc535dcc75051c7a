#pragma once

#include <map>

#include "link/link_keeper.h"

namespace relaymesh::io {

/// One neighbour as the core sees it: one link, or one for each member of a bank that has several machines. Members
/// dial, and are never dialled. A process displaces an older one under the same member number, and a member displaces
/// a lone process.
class Neighbour final : private LinkKeeper::Owner {
 public:
  /// Dials soon.
  Neighbour(LinkCommons& commons, NodeId id);

  /// Takes a handshake that claims to be from this member.
  void on_claim(wire::Member member, const Arrival& arrival, const Flow& flow);
  /// Takes datagrams from a new port if one of the links with that host knows them. Each try takes a token.
  bool try_take(const Arrival& arrival, const Flow& flow, TokenBucket& tries);
  void on_new_map();
  void on_reading_changed();
  /// Tells the core at once that the links are down.
  void leave();

  /// Not while its links have been silent for long.
  [[nodiscard]] bool up() const;
  [[nodiscard]] bool answers() const { return up() && !spokesman().silent(); }
  [[nodiscard]] bool writable(wire::Member member);
  [[nodiscard]] bool any_writable();
  void send(wire::Frame frame);
  void close(std::string_view reason);
  [[nodiscard]] wire::LinkMeasures measures() const { return spokesman().measures(); }
  [[nodiscard]] LinkReport report();

 private:
  struct Retired {
    uint64_t incarnation;
    crypto::Signature succession;
  };

  [[nodiscard]] Process standing(wire::Member member) const override;
  Admission admit(const Process& process) override;
  void retire(uint64_t incarnation, const crypto::Signature& succession) override;
  void displace(wire::Member member, const Handshake& newcomer) override;
  void on_up(wire::Member member) override;
  void on_down(wire::Member member, wire::LinkLoss loss) override;
  void on_silent(wire::Member member, bool silent) override;

  LinkKeeper& add_keeper(wire::Member member);
  /// Those whose links a process under this number would displace.
  [[nodiscard]] std::vector<LinkKeeper*> rivals(wire::Member member) const;
  /// One that is in touch, if any is.
  [[nodiscard]] LinkKeeper& spokesman() const;

  LinkCommons& commons_;
  const NodeId id_;
  LinkAccount account_;
  std::map<wire::Member, std::unique_ptr<LinkKeeper>> keepers_;
  LinkKeeper& lone_;
  std::deque<Retired> retired_;
  /// The links that the core has been told are up.
  size_t announced_ = 0;
};

}  // namespace relaymesh::io
