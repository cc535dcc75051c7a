// A takeover with no majority, for the sending side of one session.
//
// group.cc shows that the members of one era act as one store, so here each site is one store, and the site that does
// not serve has two copies of it that may be any way behind. The staff's word that the other site is stopped may be
// false: it may be cut off with the witness, and go on accepting and sending. They may even take over at both sites.
// To a peer that sends, a takeover is an old disk, which banks.cc covers. The peer keeps its disk.
#include <algorithm>
#include <bit>

#include "search.h"

// Bounds.
OPTION(batches, 3);    // at most 3
OPTION(takeovers, 2);  // at either site
OPTION(terms, 3);      // ordinary changes of owner

// Rules. `no-NAME` removes one.
OPTION(longest, 1);        // T1: the survivors start from the longest of their copies
OPTION(era, 1);            // T2: a takeover's terms outrank all that the other site may go on to take
OPTION(unique_era, 1);     // T2: and two takeovers never rank alike
OPTION(fence, 1);          // T3: a peer takes nothing under a lower rank than it has seen
OPTION(fence_on_disk, 1);  // T3: even after its restart
OPTION(fence_first, 1);    // T4: the survivors fence the peer before they compare chains
OPTION(compare_first, 1);  // T4: and compare before they number a batch, whatever briefing they have
OPTION(list_rest, 1);      // T5: a site that gives way lists the batches that the survivors lack
OPTION(ask_first, 1);      // T5: and only the bank sends them again

// A chain is up to three batches of two bits each. A set of batches is a mask.
int length(u8 chain) { return (std::bit_width(chain) + 1) / 2; }
u8 prefix(u8 chain, int n) { return chain & ((1 << 2 * n) - 1); }
bool extends(u8 chain, u8 start) { return prefix(chain, length(start)) == start; }
u8 ids(u8 chain) { return chain ? 1 << (chain & 3) | ids(chain >> 2) : 0; }
/// Followed by those of `rest` that it lacks, in their order.
u8 joined(u8 chain, u8 rest) {
  for (; rest != 0; rest >>= 2)
    if (!(ids(chain) >> (rest & 3) & 1)) chain |= (rest & 3) << 2 * length(chain);
  return chain;
}

struct Site {
  u8 serves, rank, chain;
  u8 compared;  // with the peer, in this era
  u8 copy[2];   // of the other site's chain, while this one does not serve
  u8 meant;     // unknown to the site: the batches that it may send
};

struct State {
  Site site[2];
  u8 peer_chain, peer_rank;
  u8 accepted, in_doubt;
  u8 taken_over, changed;

  /// A rank is an era and then a term.
  static constexpr int kEra = 8;

  bool is_deposed(int s) const { return site[1 - s].serves && site[1 - s].rank > site[s].rank; }

  bool accept(int s, int batch) {
    Site& me = site[s];
    if (!me.serves || (compare_first && !me.compared) || (ids(me.chain) >> batch & 1)) return false;
    SAY("site %c gives %c a number and a 202", 'A' + s, "?xyz"[batch]);
    me.chain = joined(me.chain, batch), me.compared = true;
    me.meant |= 1 << batch, accepted |= 1 << batch, in_doubt &= ~(1 << batch);
    return true;
  }

  bool replicate(int s, int which) {
    u8& copy = site[1 - s].copy[which];
    if (!site[s].serves || site[1 - s].serves || copy == site[s].chain) return false;
    SAY("copy %d at site %c catches up", which, 'B' - s);
    copy = site[s].chain, site[1 - s].rank = site[s].rank;
    return true;
  }

  bool change_owner(int s) {
    if (!site[s].serves || changed == terms) return false;
    SAY("site %c begins a term", 'A' + s);
    return ++changed, ++site[s].rank;
  }

  /// The random part of an era puts it above or below another takeover's from the same era.
  bool take_over(int s, int luck) {
    Site& me = site[s];
    const u8 rank = era ? (me.rank / kEra + (unique_era ? luck : 1)) * kEra : me.rank + 1;
    if (taken_over == takeovers || (era && unique_era && rank / kEra == site[1 - s].rank / kEra)) return false;
    SAY("site %c TAKES OVER, with rank %d", 'A' + s, rank);
    const u8 held = me.serves ? ids(me.chain) : ids(me.copy[0]) | ids(me.copy[1]);
    const u8 chain = me.serves ? me.chain : me.copy[longest && length(me.copy[1]) > length(me.copy[0])];
    me = {.serves = true, .rank = rank, .chain = chain, .meant = held};
    if (held & ~ids(chain)) wrong = "the survivors lose a batch that one of them holds";
    return ++taken_over;
  }

  bool greet(int s) {
    if (!site[s].serves || site[s].rank <= peer_rank) return false;
    SAY("the peer notes the rank of site %c", 'A' + s);
    return (peer_rank = site[s].rank);
  }

  /// Its own batches that the peer lacks get new numbers, as after an old disk.
  bool compare(int s) {
    Site& me = site[s];
    if (!me.serves || me.compared || (fence_first && me.rank != peer_rank)) return false;
    SAY("site %c compares chains", 'A' + s);
    me.chain = joined(peer_chain, me.chain), me.compared = true;
    return true;
  }

  bool send(int s) {
    const Site& me = site[s];
    if (!me.compared || (fence && me.rank != peer_rank) || !extends(me.chain, peer_chain) || me.chain == peer_chain)
      return false;
    SAY("site %c delivers its next batch", 'A' + s);
    const u8 next = prefix(me.chain, length(peer_chain) + 1);
    if (ids(next) & ~ids(peer_chain) & ~me.meant) wrong = "a leftover batch is sent unasked";
    return (peer_chain = next);
  }

  bool give_way(int s) {
    if (!site[s].serves || !is_deposed(s)) return false;
    SAY("site %c hears of the takeover, and gives way", 'A' + s);
    Site& other = site[1 - s];
    if (!ask_first) other.chain = joined(other.chain, site[s].chain);
    if (list_rest) in_doubt |= ids(site[s].chain) & ~ids(other.chain);
    site[s] = {.rank = other.rank, .copy = {other.chain, other.chain}};
    return true;
  }

  void judge() const {
    if (accepted & ~(ids(site[0].chain) | ids(site[1].chain) | ids(peer_chain) | in_doubt))
      wrong = "a batch with a 202 is dropped";
    for (int s = 0; s < 2; ++s)
      if (site[s].compared && !is_deposed(s) && !extends(site[s].chain, peer_chain)) wrong = "the session forks";
  }

  template <class Emit>
  void next(Emit emit) const {
    State t = *this;
    const auto step = [&](bool happened) {
      if (happened) t.judge(), emit(t), t = *this;
    };
    for (int s = 0; s < 2; ++s) {
      for (int batch = 1; batch <= batches; ++batch) step(t.accept(s, batch));
      for (int luck = 1; luck <= 2; ++luck) step(t.take_over(s, luck));
      step(t.replicate(s, 0)), step(t.replicate(s, 1)), step(t.change_owner(s));
      step(t.greet(s)), step(t.compare(s)), step(t.send(s)), step(t.give_way(s));
    }
    if (!fence_on_disk && peer_rank) t.peer_rank = 0, SAY("the peer restarts"), step(true);
  }

  // ---- Progress: once the sites hear each other, every batch is delivered or listed.

  const char* stuck() const {
    State t = *this;
    for (int s = 0; s < 2; ++s) t.give_way(s);
    for (int s = 0; s < 2; ++s)
      while (t.greet(s) || t.compare(s) || t.send(s)) {
      }
    wrong = nullptr;  // The search finds wrong answers itself, with their whole trace.
    if (t.site[0].serves && t.site[1].serves) return era ? "neither site gives way" : nullptr;
    return accepted & ~(ids(t.peer_chain) | t.in_doubt) ? "a batch is neither delivered nor listed" : nullptr;
  }
};

int main(int argc, char** argv) {
  parse(argc, argv);
  return search(State{.site = {{.serves = true, .compared = true}}});
}
