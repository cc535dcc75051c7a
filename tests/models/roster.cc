// Members that join and leave: rules 3, 5, 6, 9 and 10 of docs/contributors/replication.md, for one shard.
//
// group.cc shows that nothing confirmed is lost if each term follows the latest record that has served. This shows that
// it does while the roster changes. Copies are left out, so any member of a roster may claim. The register may give any
// number and any record that it ever took. A member that catches up knows only the rosters in the records that it
// hears.
#include <algorithm>
#include <bit>

#include "search.h"

// Bounds.
OPTION(members, 4);  // at most 5
OPTION(first, 3);    // the size of the first roster
OPTION(terms, 3);    // tries after the first; at most 4
OPTION(crashes, 0);  // restarts that keep the disk
OPTION(losses, 0);   // restarts with an old or empty disk; if there are several, all are empty
OPTION(gossip, 0);   // 1: any member may take any later record at any time

// Rules. `no-NAME` removes one.
OPTION(only_serving, 1);  // 10: only an owner that serves changes the roster
OPTION(one_by_one, 1);    // 10: by one member
OPTION(both_rosters, 1);  // 10: and tells majorities of both
OPTION(keep_former, 1);   // 10: a record names the last roster that is known to have served, too
OPTION(ask_roster, 1);    // 5: a member catches up from all of the latest roster that it hears of
OPTION(ask_founders, 1);  // 5: and, while that has under three members, from all
OPTION(ask_former, 1);    // 5: and of that record's former roster
OPTION(few_empty, 1);     // 5: of which the empty ones are no majority

int count(u8 mask) { return std::popcount(mask); }
bool is_majority(u8 heard, u8 roster) { return 2 * count(heard & roster) > count(roster); }

// A promise or a record is a term. Terms are their own ranks, and 0 is none.
struct Member {
  u8 promise, record;                              // on disk
  u8 warm;                                         // this process has caught up
  u8 served;                                       // the last term that this process won
  u8 asked, empties, heard_promise, heard_record;  // while it catches up
};

enum Phase : u8 { kUnused, kVote, kRecord, kAnnounce, kServe };

struct Claim {
  u8 phase, owner, from, roster, former, heard, running;
};

struct State {
  Member member[5];
  Claim claim[6];  // by term
  u8 crashed, lost;

  bool is_recorded(int t) const { return claim[t].phase >= kAnnounce; }

  /// Until then the founder is like a lone gateway, whose disk is the only one.
  bool has_two_copies() const {
    return std::ranges::any_of(claim, [](const Claim& k) { return k.phase == kServe && count(k.roster) > 1; });
  }

  void promise(int m, int t) {
    member[m].promise = std::max<int>(member[m].promise, t);
    for (int lower = 1; lower < t; ++lower) claim[lower].running &= claim[lower].owner != m;
  }

  bool learn(int m, int t) {
    if (!member[m].warm || !is_recorded(t) || t <= member[m].record) return false;
    SAY("%c hears of record %d", 'A' + m, t);
    member[m].record = t;
    promise(m, t);
    for (Claim& k : claim) k.running &= k.owner != m;
    return true;
  }

  bool start(int m, int t, int from) {
    const Member& me = member[m];
    if (!me.warm || claim[t].phase != kUnused || t <= std::max<int>(me.promise, from) || !is_recorded(from) ||
        from < me.record || !(claim[from].roster >> m & 1)) {
      return false;
    }
    learn(m, from);
    promise(m, t);
    claim[t] = {.phase = kVote, .owner = u8(m), .from = u8(from), .heard = u8(1 << m), .running = true};
    SAY("%c claims term %d, after record %d", 'A' + m, t, from);
    return true;
  }

  /// It may arrive after its sender has died.
  bool deliver(int t, int m) {
    Claim& k = claim[t];
    if ((k.phase != kVote && k.phase != kAnnounce) || !member[m].warm || member[m].promise > t || (k.heard >> m & 1) ||
        m == k.owner) {
      return false;
    }
    SAY("%c %s term %d", 'A' + m, k.phase == kVote ? "votes for" : "notes", t);
    promise(m, t);
    if (k.phase == kAnnounce) member[m].record = t;
    if (k.phase == kVote && member[m].record > k.from) k.running = false;
    k.heard |= 1 << m;
    return true;
  }

  /// The second holder takes its copy, which is a promise too.
  bool propose(int t, u8 roster, int second) {
    Claim& k = claim[t];
    const u8 old = claim[k.from].roster;
    const bool may_change = member[k.owner].served == k.from || !only_serving;
    if (k.phase != kVote || !k.running || !is_majority(k.heard, old) || !(roster >> k.owner & 1) ||
        count(roster) < std::min(count(old), 2) ||
        count(roster ^ old) > (!may_change  ? 0
                               : one_by_one ? 1
                                            : 2)) {
      return false;
    }
    if (!(roster >> second & 1) || (second == k.owner) != (count(roster) == 1) || !member[second].warm ||
        member[second].promise > t) {
      return false;
    }
    SAY("term %d has its votes, and proposes roster %x with %c", t, roster, 'A' + second);
    promise(second, t);
    k.phase = kRecord, k.former = may_change || !keep_former ? old : claim[k.from].former, k.roster = roster,
    k.heard = 0;
    return true;
  }

  /// The register may take it after its sender has died.
  bool record(int t) {
    Claim& k = claim[t];
    if (k.phase != kRecord) return false;
    SAY("term %d is recorded", t);
    k.phase = kAnnounce;
    if (k.running) member[k.owner].record = t, k.heard = 1 << k.owner;
    // Nobody announces it, though it can be read and gossiped.
    if (!k.running) k.heard = 0xff;
    return true;
  }

  bool serve(int t) {
    Claim& k = claim[t];
    if (k.phase != kAnnounce || !k.running || !is_majority(k.heard, k.roster) ||
        (both_rosters && !is_majority(k.heard, k.former))) {
      return false;
    }
    SAY("term %d serves", t);
    k.phase = kServe, k.heard = 0, member[k.owner].served = t;
    return true;
  }

  bool hear(int m, int o) {
    Member& me = member[m];
    if (me.warm || o == m || (me.asked >> o & 1)) return false;
    SAY("%c hears from %c", 'A' + m, 'A' + o);
    me.asked |= 1 << o;
    if (!member[o].record) me.empties |= 1 << o;
    me.heard_promise = std::max(me.heard_promise, member[o].promise);
    me.heard_record = std::max(me.heard_record, member[o].record);
    return true;
  }

  bool finish_catching_up(int m) {
    Member& me = member[m];
    const u8 record = std::max(me.record, me.heard_record),
             roster = claim[record].roster | (ask_former ? claim[record].former : 0);
    const u8 missing = roster & ~me.asked & ~(1 << m), empty = me.empties | (me.record ? 0 : 1 << m);
    // A roster of under three is a new group's. The member then asks all who were named when that was made.
    const bool is_alone = ask_founders && count(claim[record].former) < 3 && count(me.asked) < members - 1;
    const bool has_forgotten = few_empty && count(empty & roster) > 1 &&
                               (is_majority(empty, claim[record].roster) || is_majority(empty, claim[record].former));
    if (me.warm || !record || is_alone || count(missing) > (ask_roster ? 0 : 1) || has_forgotten) return false;
    SAY("%c has caught up, to record %d", 'A' + m, record);
    me = {.promise = std::max(me.promise, me.heard_promise), .record = record, .warm = true};
    return true;
  }

  bool restart(int m, u8 promise, u8 record, bool is_loss) {
    SAY("%c restarts with %s disk, at record %d", 'A' + m, is_loss ? "an OLD OR EMPTY" : "its own", record);
    member[m] = {.promise = promise, .record = record};
    for (Claim& k : claim) k.running &= k.owner != m;
    ++(is_loss ? lost : crashed);
    return true;
  }

  void judge() {
    for (int t = 2; t <= terms + 1; ++t) {
      Claim& k = claim[t];
      for (int skipped = k.from + 1; skipped < t && k.phase > kVote; ++skipped) {
        if (claim[skipped].phase == kServe) wrong = "a term has passed over one that served";
      }
      // What can no longer matter is dropped, so that equal states look equal.
      if (k.phase == kServe) k.running = false;
    }
  }

  template <class Emit>
  void next(Emit emit) const {
    State s = *this;
    const auto step = [&](bool happened) {
      if (happened) s.judge(), emit(s), s = *this;
    };
    for (int t = 1; t <= terms + 1; ++t) {
      for (int m = 0; m < members; ++m) {
        step(s.deliver(t, m));
        if (gossip) step(s.learn(m, t));
        for (int from = 1; from < t; ++from) step(s.start(m, t, from));
        if (lost < losses && losses == 1 && is_recorded(t) && t <= member[m].record && has_two_copies())
          step(s.restart(m, t, t, true));
      }
      for (int roster = 1; roster < 1 << members && claim[t].phase == kVote; ++roster) {
        for (int second = 0; second < members; ++second) step(s.propose(t, roster, second));
      }
      step(s.record(t)), step(s.serve(t));
    }
    for (int m = 0; m < members; ++m) {
      for (int o = 0; o < members; ++o) step(s.hear(m, o));
      step(s.finish_catching_up(m));
      if (crashed < crashes) step(s.restart(m, member[m].promise, member[m].record, false));
      if (lost < losses && has_two_copies()) step(s.restart(m, 0, 0, true));
    }
  }

  static const char* stuck() { return nullptr; }
};

int main(int argc, char** argv) {
  parse(argc, argv);
  State s{};  // A serves term 1. Those outside its roster have caught up, and wait to join.
  s.claim[1] = {.phase = kServe, .roster = u8((1 << first) - 1), .former = u8((1 << first) - 1)};
  for (int m = 0; m < members; ++m) s.member[m] = {.promise = 1, .record = 1, .warm = true, .served = m == 0};
  return search(s);
}
