#pragma once

#include "protocol/hop/tracer.h"

namespace relaymesh::protocol {

/// What a gateway adds to the part that it shares with a relay.
class Site : public Terminus {
 public:
  /// An authentic, fresh envelope whose route ends here.
  virtual void on_message(const wire::Envelope& envelope) = 0;
};

/// All that any node does with frames. It is the whole of a relay, and the base of a gateway's transport.
class Exchange : public wire::LinkListener {
 public:
  /// A relay has no site.
  Exchange(Runtime& runtime, wire::Links& links, Keyring keyring, Site* site);

  void set_keyring(Keyring keyring);
  [[nodiscard]] NodeCounters counters() const;

  void on_link_up(NodeId neighbour) override;
  void on_link_down(NodeId neighbour, wire::LinkLoss loss) override;
  void on_frame(NodeId neighbour, Buffer frame) override;
  void on_writable(NodeId neighbour) override;

  Context context;
  Courier courier;
  PlanTable plans;
  Tracer tracer;

 private:
  void on_envelope(NodeId neighbour, wire::Envelope envelope, size_t bytes);

  wire::Links& links_;
  Site* site_;
};

}  // namespace relaymesh::protocol
