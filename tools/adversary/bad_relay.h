#pragma once

#include "adversary/misbehaviour.h"
#include "protocol/relay.h"

namespace relaymesh::adversary {

/// What lies beneath a bad relay's links. No call here calls the relay before it returns.
class Underlay {
 public:
  virtual ~Underlay() = default;

  /// Stops or resumes reading from the neighbour. The setting outlasts a reconnection.
  virtual void stall_reading(NodeId neighbour, bool stalled) = 0;
  /// Lets part of the next frame out and holds the rest, or resumes. The setting outlasts a reconnection.
  virtual void stall_writing(NodeId neighbour, bool stalled) = 0;
  /// The frame about to be sent is beyond any plan, so no one pays for it. `bytes` includes the link's overhead.
  virtual void note_unplanned(NodeId neighbour, size_t bytes) = 0;
};

/// The real relay core, with an attacker between it and its links who holds its keys and reads its plans.
class BadRelay : public protocol::Relay {
 public:
  /// It starts honest.
  static std::unique_ptr<BadRelay> create(Runtime& runtime, wire::Links& links, Underlay& underlay, network::MapPtr map,
                                          network::Credentials credentials);

  /// Nothing makes it honest again.
  virtual void set_misbehaviour(std::optional<Misbehaviour> misbehaviour) = 0;
  /// Is told of the symbols that leave the core while the relay misbehaves, whatever then becomes of them.
  virtual void observe_seized(protocol::SymbolsObserver observer) = 0;
};

}  // namespace relaymesh::adversary
