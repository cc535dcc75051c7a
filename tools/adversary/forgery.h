#pragma once

#include "adversary/attacker.h"

// Well-formed frames of the attacker's own making, each modelled on a true one. It signs and tags them with the
// keys that it has.

namespace relaymesh::adversary {

/// Another payload, whose first tags are right under this relay's own key.
wire::SymbolsFrame forge(Attacker& attacker, wire::SymbolsFrame frame);
/// A plan that is dearer or longer-lived, in its sender's name or in this relay's.
wire::SignedPlan forge(Attacker& attacker, wire::SignedPlan plan);
/// The most harmful of messages, under a stamp that would shut out the true one or all later ones.
wire::Envelope forge(Attacker& attacker, wire::Envelope envelope);
/// An answer to a trace that no one began.
wire::TraceReply forge(Attacker& attacker, wire::TraceReply reply);
wire::PlanWanted forge(Attacker& attacker, wire::PlanWanted wanted);
/// Only banks send these.
inline wire::Claims forge(Attacker& /*attacker*/, wire::Claims claims) { return claims; }

Outgoing forge(Attacker& attacker, const Outgoing& model);

/// As many symbols, with every tag right, that are all multiples of the first.
wire::SymbolsFrame make_useless(Attacker& attacker, wire::SymbolsFrame frame);

}  // namespace relaymesh::adversary
