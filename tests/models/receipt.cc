// When a sender may give a receipt, for one batch that can expire or be withdrawn. journal/redo-log.md has the rules in
// words.
//
// The receiver decides the batch's outcome, and signs it. The sender has synced the batch before it leaves, and syncs
// the outcome when that comes back: its *second sync*. `early` tells the bank before that one. Both banks are honest,
// and banks.cc covers their chains. The receiver's clock may step either way.
#include "search.h"

// Bounds.
OPTION(kills, 3);       // of either gateway, with all that it has not synced
OPTION(losses, 1);      // disks that come back old or empty
OPTION(returns, 2);     // times that the receiver gets back a disk that it had, as from a backup or in a takeover
OPTION(expiry, 1);      // and withdrawal
OPTION(briefed, 0);     // the sender is a group: its next owner answers without comparing chains, and it loses no disk
OPTION(first_stop, 0);  // also judges a reader that is shown the first run's stop, which does not wait for the sender

// The design that was refuted, and two tries to save it.
OPTION(early, 0);    // the bank is told before the sender's second sync
OPTION(hush, 0);     // a sender that has restarted never says "pending" of a batch that it may have sent
OPTION(release, 0);  // and such a batch is delivered, though it has expired
OPTION(shown, 1);    // `no-shown` gives up the promise that a gateway can show each receipt that was given

// Rules. `no-NAME` removes one.
OPTION(sign_late, 1);        // V1: the receiver signs an outcome only once it is synced
OPTION(refill_keeps, 1);     // V2: a refill brings the outcome with it, and is not judged again
OPTION(doubt, 1);            // V3: what was offered before the receiver's start is in doubt, and never void
OPTION(presume_offered, 1);  // V3: a sender that starts takes all its batches as offered
OPTION(withhold, 1);         // V4: after a start, the receiver shows its disk's outcome only once the sender agrees
OPTION(withhold_again, 1);   // V4: the same for a batch that it decides, if an earlier run was offered it
OPTION(correct, 1);          // V5: a disk whose outcome is not the sender's gives it up, and is refilled

enum Outcome : u8 { kPending, kStored, kVoid, kInDoubt };
const char* const kNames[] = {"pending", "stored", "void", "in doubt"};

struct Sender {
  u8 has_batch, is_withdrawn;  // both synced
  Outcome outcome, synced;
  u8 offered;   // it may have signed for the batch
  u8 compared;  // chains with the receiver, since its start
  u8 restarted;
};

struct Receiver {
  Outcome outcome, synced;
  u8 has_heard;  // from the sender, since its start
  u8 doubts;     // the batch had been offered by then, or by the sender's start
  u8 is_late;    // by its clock
  u8 is_first;   // this run decided the batch, and no other was offered it
  u8 withholds;  // its outcome, unless it is agreed
  u8 agreed;     // the sender has synced the same. This is on its disk
};

struct State {
  Sender sender;
  Receiver receiver;
  u8 connected, in_flight;
  Outcome told;  // to the sending bank
  u8 was_readable;
  u8 was_passed;  // a reader has stepped over it
  u8 killed, lost, returned;
  Outcome shelved;  // on the disk that the receiver had before
  u8 shelved_agreed;

  bool connect() {
    if (connected) return false;
    SAY("the gateways compare chains");
    if (!receiver.has_heard || !sender.compared) receiver.doubts = sender.offered;
    receiver.has_heard = sender.compared = connected = true;
    if (receiver.synced != kPending) sender.has_batch = sender.offered = true;
    if (sender.outcome == kPending) sender.outcome = receiver.synced;
    if (correct && receiver.synced != kPending && receiver.synced != sender.outcome && !receiver.agreed)
      receiver.outcome = receiver.synced = kPending;
    return true;
  }

  bool accept() {
    if (sender.has_batch || !sender.compared) return false;
    SAY("the sender syncs the batch");
    return (sender.has_batch = true);
  }

  bool withdraw() {
    if (!expiry || !sender.has_batch || sender.is_withdrawn || sender.outcome != kPending) return false;
    SAY("the bank asks to withdraw it");
    return (sender.is_withdrawn = true);
  }

  bool step_clock() {
    if (!expiry) return false;
    receiver.is_late = !receiver.is_late;
    return SAY("by the receiver's clock it has %sexpired", receiver.is_late ? "" : "not "), true;
  }

  bool send() {
    if (!connected || !sender.has_batch || in_flight || receiver.outcome != kPending) return false;
    SAY("the batch leaves");
    return (sender.offered = in_flight = true);
  }

  bool decide() {
    if (!in_flight) return false;
    const bool is_stopped = receiver.is_late || sender.is_withdrawn;
    const Outcome if_stopped = !receiver.doubts || !doubt ? kVoid : release ? kStored : kInDoubt;
    const bool is_refill = sender.outcome != kPending && refill_keeps;
    receiver.outcome = is_refill ? sender.outcome : is_stopped ? if_stopped : kStored;
    SAY("the receiver takes it as %s", kNames[receiver.outcome]);
    receiver.is_first = !receiver.doubts;
    receiver.withholds = withhold_again && receiver.doubts;
    if (receiver.outcome == kStored && receiver.is_late && !is_refill && !was_readable)
      wrong = "a batch is first released after its expiry";
    in_flight = false;
    return true;
  }

  bool sync_receiver() {
    if (receiver.synced == receiver.outcome) return false;
    SAY("the receiver syncs");
    receiver.synced = receiver.outcome;
    return true;
  }

  bool agree() {
    if (!connected || receiver.agreed || receiver.synced == kPending || receiver.synced != sender.synced) return false;
    SAY("the receiver hears that the sender has synced the same");
    return (receiver.agreed = true);
  }

  [[nodiscard]] Outcome showable() const { return receiver.withholds && !receiver.agreed ? kPending : receiver.synced; }

  bool read() {
    if (showable() == kPending) return false;
    SAY("a reader is shown: %s", kNames[showable()]);
    was_readable |= showable() == kStored;
    was_passed |= showable() != kStored && (first_stop || !receiver.is_first);
    if (told != kPending && showable() != told) wrong = "a reader is shown another outcome than the sending bank has";
    return true;
  }

  bool acknowledge() {
    const Outcome signed_for = sign_late ? receiver.synced : receiver.outcome;
    if (!connected || signed_for == kPending || sender.outcome != kPending) return false;
    SAY("the sender hears that it is %s", kNames[signed_for]);
    sender.outcome = signed_for;
    return true;
  }

  bool sync_sender() {
    if (sender.synced == sender.outcome) return false;
    SAY("the sender syncs");
    sender.synced = sender.outcome;
    return true;
  }

  /// A sender that has heard an outcome, and has yet to sync it, holds the request until it has.
  bool answer() {
    if (!sender.has_batch || (!early && sender.synced != sender.outcome)) return false;
    if (sender.outcome == kPending && (!sender.compared || (hush && sender.restarted))) return false;
    SAY("the bank is told: %s", sender.outcome == kStored ? "A RECEIPT" : kNames[sender.outcome]);
    if (told != kPending && told != sender.outcome)
      wrong = sender.outcome == kPending ? "a batch is pending again" : "the bank is told two outcomes";
    told = sender.outcome;
    return true;
  }

  enum Fault { kKill, kOldDisk, kEmptyDisk };

  bool count(Fault fault) {
    if (fault == kKill ? killed == kills : lost == losses) return false;
    connected = in_flight = false;
    return ++(fault == kKill ? killed : lost);
  }

  bool restart_sender(Fault fault) {
    if ((briefed && fault != kKill) || !count(fault)) return false;
    SAY("THE SENDER %s", fault == kKill ? "IS KILLED" : fault == kOldDisk ? "GETS AN OLD DISK" : "LOSES ITS DISK");
    if (fault != kKill) sender.synced = kPending, sender.is_withdrawn = false;
    if (fault == kEmptyDisk) sender.has_batch = false;
    sender.outcome = sender.synced;
    sender.offered = presume_offered && sender.has_batch;
    sender.compared = briefed && sender.compared;
    sender.restarted = sender.has_batch;
    return true;
  }

  /// An old disk may have an outcome that nobody has heard of.
  bool restart_receiver(Fault fault) {
    if (fault == kOldDisk ? shelved == kPending || returned == returns : !count(fault)) return false;
    SAY("THE RECEIVER %s", fault == kKill ? "IS KILLED" : fault == kOldDisk ? "GETS ITS OLD DISK" : "LOSES ITS DISK");
    Outcome kept = receiver.synced;
    u8 agreed = receiver.agreed;
    if (fault == kEmptyDisk) shelved = kPending, shelved_agreed = false;
    if (fault != kKill) std::swap(kept, shelved), std::swap(agreed, shelved_agreed);
    if (fault == kOldDisk) ++returned, connected = in_flight = false;
    receiver = {
        .outcome = kept, .synced = kept, .is_late = receiver.is_late, .withholds = !!withhold, .agreed = agreed};
    return true;
  }

  void judge() const {
    const Outcome theirs = showable();
    if (sender.synced != kPending && theirs != kPending && sender.synced != theirs) wrong = "the banks disagree";
    if (was_passed && told == kStored) wrong = "a reader has stepped over a batch with a receipt";
    if (was_readable && (told == kVoid || theirs == kVoid)) wrong = "a batch is both readable and void";
    if (told == kStored && theirs > kStored) wrong = "a batch with a receipt is never released";
    if (shown && told == kStored && sender.outcome == kPending && receiver.synced == kPending)
      wrong = "neither gateway can show a receipt that was given";
  }

  template <class Emit>
  void next(Emit emit) const {
    State t = *this;
    const auto step = [&](bool happened) {
      if (happened) t.judge(), emit(t), t = *this;
    };
    step(t.connect()), step(t.accept()), step(t.withdraw()), step(t.step_clock()), step(t.send()), step(t.decide());
    step(t.sync_receiver()), step(t.acknowledge()), step(t.sync_sender()), step(t.answer());
    step(t.agree()), step(t.read());
    for (const Fault fault : {kKill, kOldDisk, kEmptyDisk}) step(t.restart_sender(fault));
    for (const Fault fault : {kKill, kOldDisk, kEmptyDisk}) step(t.restart_receiver(fault));
  }

  // ---- Progress: with no more faults, both banks come to have an outcome on disk.

  const char* stuck() const {
    State t = *this;
    while (t.connect() || t.accept() || t.send() || t.decide() || t.sync_receiver() || t.acknowledge() ||
           t.sync_sender() || t.agree()) {
    }
    wrong = nullptr;  // The search finds wrong answers itself, with their whole trace.
    return t.sender.synced == kPending || t.showable() == kPending ? "a batch gets no outcome" : nullptr;
  }
};

int main(int argc, char** argv) {
  parse(argc, argv);
  return search(State{});
}
