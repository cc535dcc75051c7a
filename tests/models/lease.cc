// Whether a batch can be handed over twice, when collectors take turns at an inbox whose disk may go back.
// journal/start-catches-up.md has the rules in words.
//
// The batch stays uncollected, and each collector remembers what it has handed over itself. One that is told that
// another may have had the batch leaves it to the staff. Terms are not modelled: a lease may be taken at any moment.
// A backup is any earlier state of the disk. The survivor of a takeover may also have a last commit that no other
// member had, and that was never answered.
#include "search.h"

// Bounds.
OPTION(collectors, 2);
OPTION(starts, 2);      // of the receiver, on its own disk or an old one
OPTION(turns, 3);       // that begin
OPTION(take_overs, 0);  // the staff let any collector go on without the sender, which no rule can make safe

// Rules. `no-NAME` removes one.
OPTION(store_change, 1);   // L1: the sender stores a new collector's turn before that one hands over
OPTION(store_first, 1);    // L1: an inbox's first collector too
OPTION(hold, 1);           // L2: after a start, no claim is taken until the sender is heard
OPTION(follow_sender, 1);  // L2: a turn that the disk lacks is taken from the sender
OPTION(presume, 1);        // L3: the last turn's collector is then presumed to have had the batch
OPTION(end_lease, 1);      // L3: and another collector's lease ends

/// Collectors count from 1, and a set has a bit for each.
constexpr u8 bit(u8 collector) { return collector == 0 ? 0 : 1 << collector; }

struct Turn {
  u8 number, collector;
  u8 others;  // who may have handed over before it

  bool operator==(const Turn&) const = default;
};

struct Disk {
  u8 holder;
  u8 handed;  // who may have
  Turn turn;
  u8 kept_turn;  // the number of the last that the sender is known to have
  u8 awaits;     // no claim is answered until the sender has this turn
};

struct State {
  Disk disk, backup;
  Turn senders;
  u8 connected, has_heard, is_waived;
  u8 doubting;  // the collectors that were told of another
  u8 leased;    // and those that were granted a lease, which they may quote at any later time
  u8 handed_by;
  u8 started, begun, taken_over;

  bool take(u8 collector) {
    SAY("collector %d takes the lease", collector);
    disk.holder = collector;
    leased |= bit(collector);
    if (disk.handed & ~bit(collector)) doubting |= bit(collector);
    return true;
  }

  [[nodiscard]] bool may_claim(u8 collector) const {
    return disk.holder == collector && (leased & ~doubting & bit(collector)) && (has_heard || !hold || is_waived);
  }

  bool begin_turn(u8 collector) {
    const bool is_change = disk.turn.number == 0 ? store_first : store_change && disk.turn.collector != collector;
    if (!may_claim(collector) || begun == turns || (is_change && !connected && !is_waived)) return false;
    SAY("collector %d's claim begins a turn", collector);
    ++begun;
    disk.turn = {u8(disk.turn.number + 1), collector, u8(disk.handed & ~bit(collector))};
    disk.handed |= bit(collector);
    disk.awaits = (disk.awaits || is_change) && !is_waived;
    return true;
  }

  bool store_turn() {
    if (!connected || senders == disk.turn || senders.number > disk.turn.number) return false;
    SAY("the sender stores the turn");
    senders = disk.turn;
    return true;
  }

  bool echo() {
    if (!connected || senders != disk.turn || disk.kept_turn == senders.number) return false;
    SAY("the receiver hears of that");
    disk.kept_turn = senders.number;
    disk.awaits = false;
    return true;
  }

  bool hand_over(u8 collector) {
    if (!may_claim(collector) || disk.turn.collector != collector || disk.awaits || handed_by == collector)
      return false;
    SAY("COLLECTOR %d HANDS THE BATCH OVER", collector);
    if (handed_by != 0) wrong = "a batch is handed over twice";
    handed_by = collector;
    disk.handed |= bit(collector);
    return true;
  }

  /// It takes back a claim that it has not used.
  bool release(u8 collector) {
    if (disk.holder != collector || !(leased & bit(collector))) return false;
    SAY("collector %d releases the lease", collector);
    disk.holder = 0;
    leased &= ~bit(collector);
    if (handed_by != collector) disk.handed &= ~bit(collector);
    return true;
  }

  bool connect() {
    if (connected) return false;
    SAY("the sender is heard");
    if (follow_sender && senders.number > disk.kept_turn && senders != disk.turn) {
      disk = {.handed = u8(disk.handed | senders.others | bit(senders.collector)),
              .turn = senders,
              .kept_turn = senders.number};
    } else if (!has_heard && presume && disk.turn.number > 0) {
      disk.handed |= bit(disk.turn.collector);
      if (end_lease && disk.holder != disk.turn.collector) disk.holder = 0;
    }
    is_waived = false;
    return (connected = has_heard = true);
  }

  bool disconnect() { return connected && (SAY("the sender goes away"), connected = false, true); }

  bool back_up(u8 unanswered_holder) {
    SAY(unanswered_holder ? "a member is cut off, with a lease for collector %d that nobody else has" : "a backup",
        unanswered_holder);
    backup = disk;
    if (unanswered_holder) backup.holder = unanswered_holder;
    // That collector asks again, since it had no answer.
    leased &= ~bit(unanswered_holder);
    return true;
  }

  bool start(bool is_old) {
    if (started == starts) return false;
    SAY("THE RECEIVER STARTS%s", is_old ? " ON THAT DISK" : "");
    ++started;
    if (is_old) disk = backup;
    connected = has_heard = is_waived = false;
    return true;
  }

  bool take_over() {
    if (taken_over == take_overs || connected) return false;
    SAY("the staff take over");
    ++taken_over;
    return (is_waived = true);
  }

  template <class Emit>
  void next(Emit emit) const {
    State t = *this;
    const auto step = [&](bool happened) {
      if (happened) emit(t), t = *this;
    };
    for (int collector = 1; collector <= collectors; ++collector) {
      step(t.take(collector)), step(t.begin_turn(collector)), step(t.hand_over(collector));
      step(t.release(collector)), step(t.back_up(collector));
    }
    step(t.store_turn()), step(t.echo()), step(t.connect()), step(t.disconnect()), step(t.back_up(0));
    step(t.start(false)), step(t.start(true)), step(t.take_over());
  }

  // ---- Progress: no start gives an inbox's first collector a doubt.

  const char* stuck() const {
    const u8 known = disk.handed | bit(senders.collector) | senders.others;
    return begun == 0 && (known != 0 || doubting != 0) ? "there is a doubt, though nobody has claimed" : nullptr;
  }
};

int main(int argc, char** argv) {
  parse(argc, argv);
  return search(State{});
}
