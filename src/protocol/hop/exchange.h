#pragma once

#include "protocol/hop/news.h"
#include "protocol/hop/reporter.h"
#include "protocol/hop/tracer.h"

namespace relaymesh::protocol {

/// What a gateway adds to the part that it shares with a relay.
class Site : public Terminus, public NewsListener {
 public:
  /// An authentic, fresh envelope whose route ends here.
  virtual void on_message(const wire::Envelope& envelope) = 0;
};

/// All that any node does with frames. It is the whole of a relay, and the base of a gateway's transport.
class Exchange : public wire::LinkListener {
 public:
  /// A relay has no site.
  Exchange(Runtime& runtime, wire::Links& links, Keyring keyring, Site* site, Port* port = nullptr);

  void set_keyring(Keyring keyring);
  /// Makes this a member of its bank, which serves these peers under these terms. Every relay is told, now and whenever
  /// its link comes up.
  void claim(wire::Claims claims);
  [[nodiscard]] NodeCounters counters() const;

  void on_link_up(NodeId neighbour) override;
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override;
  void on_link_silent(NodeId neighbour, bool silent) override;
  void on_member(NodeId neighbour, wire::Member member, wire::MemberLink state) override;
  void on_frame(NodeId neighbour, Buffer frame) override;
  void on_writable(NodeId neighbour) override;

  NodeContext context;
  Courier courier;
  PlanTable plans;
  Tracer tracer;
  Reporter reporter;
  NewsTable news;

 private:
  void send_claims(NodeId relay);
  void on_envelope(NodeId neighbour, wire::Envelope envelope, size_t bytes);

  wire::Links& links_;
  Site* site_;
  wire::Claims claims_;
};

}  // namespace relaymesh::protocol
