// A commit in one sync, through a redo log. journal/redo-log.md has the rules in words.
//
// One member's copy of one store: each commit is a chunk, a frame in both journals, and a position. Those are its
// *homes*. The log is a ring that holds each entry twice. An entry of several stores is whole or not as this one is.
// A power cut leaves each unsynced write old, new or torn, and a kill leaves it unsynced. Checksums are taken as
// perfect, so a torn write and a flipped bit read the same. The position takes one sector, and is never damaged.
#include <algorithm>

#include "search.h"

// Bounds.
OPTION(commits, 3);   // at most 3
OPTION(entries, 4);   // the last of the log that may hold a commit
OPTION(crashes, 2);   // kills and power cuts
OPTION(flips, 1);     // each spoils one block, at any time
OPTION(rewrites, 1);  // of the journal, as a snapshot under the same name
OPTION(progress, 1);  // `no-progress` looks only for wrong answers

// Rules. `no-NAME` removes one.
OPTION(twice, 1);          // L1: an entry is written twice
OPTION(apart, 1);          // L1: in blocks that are far apart
OPTION(with_bytes, 1);     // L2: it holds a small commit's chunks
OPTION(large_first, 1);    // L2: other chunks are synced before it is written
OPTION(with_position, 1);  // L2: it holds the position
OPTION(in_turn, 1);        // L3: it is written only once the one before is synced
OPTION(log_first, 1);      // L4: frames and positions go home only once it is synced
OPTION(homes_first, 1);    // L5: it is retired only once its homes are synced
OPTION(applied_only, 1);   // L5: by a sync that began after they were written
OPTION(keep_live, 1);      // L6: its place is used again only once a synced entry says that it is retired
OPTION(keep_room, 1);      // L6: and there is always room for such an entry. With one size, that implies it
OPTION(retire_first, 1);   // L7: a file is replaced only once it has no live entry
OPTION(mend, 1);           // L8: a start writes the missing copy of each live entry
OPTION(resync, 1);         // L8: and syncs the log before it replays
OPTION(fence, 1);          // L9: a release that knows no log refuses the store while an entry is live
OPTION(fence_both, 1);     // L9: by both journals, since it takes either

constexpr int kMostCommits = 3;
constexpr int kRing = 3;

enum Content : u8 { kAbsent, kSound, kBad };

struct Entry {
  Content content;
  u8 number;
  u8 oldest;  // the first entry that is still live
  u8 commit;  // zero in an empty one
  u8 has_chunk;
  u8 journal;  // unknown to the log: how many rewrites came before it

  bool operator==(const Entry&) const = default;
};

template <class Value>
struct Block {
  Value read;  // what a read gives
  Value disk;

  bool is_synced() const { return read == disk; }
  void sync() { disk = read; }
};

enum Fate { kOld, kNew, kTorn };
const char* const kFates[] = {"is lost", "is kept", "is torn"};

template <class Value>
bool meet_cut(Block<Value>& block, Fate fate, Value torn) {
  if (block.is_synced()) return false;
  block.read = block.disk = fate == kOld ? block.disk : fate == kNew ? block.read : torn;
  return true;
}

template <class Value>
bool flip(Block<Value>& block, Value bad) {
  if (!block.is_synced() || block.disk == Value{} || block.disk == bad) return false;
  block = {bad, bad};
  return true;
}

enum Phase : u8 {
  kIdle,
  kFirstCopy,
  kSecondCopy,
  kSyncLog,
  kFirstJournal,
  kRestOfHomes,
  kDark,  // the power has failed, and the fate of some write is open
  kDown,
  kResync,
  kReplay,
};

/// What a crash takes.
struct Memory {
  Entry entry;  // being committed
  u8 length;    // commits in the journal
  u8 logged;    // the newest entry that is synced
  u8 applied;   // the newest whose homes are written
  u8 settled;   // the newest whose homes are synced
  u8 oldest;    // as the newest synced entry has it
  u8 commit;    // likewise
};

struct State {
  Block<Entry> log[2][kRing];
  Block<Content> chunk[kMostCommits + 1];
  Block<Content> frame[2][kMostCommits + 1];
  Block<u8> position;
  u8 fenced;  // a bit for each journal
  Phase phase;
  Memory memory;
  u8 confirmed, rotten_chunks;  // the second is a mask
  u8 crashed, flipped, rewritten;

  // ---- Commits.

  int free_places() const { return kRing - (memory.logged + 1 - (keep_live ? memory.oldest : memory.settled + 1)); }
  bool is_retired() const { return memory.oldest == memory.logged && memory.commit == 0; }

  void begin_entry(u8 commit, bool has_chunk) {
    memory.entry = {kSound, u8(memory.logged + 1), u8(memory.settled + 1), commit, has_chunk, rewritten};
    phase = kFirstCopy;
  }

  bool begin_commit(bool is_small) {
    if (phase != kIdle || memory.length == commits || memory.logged >= entries) return false;
    if (free_places() < (keep_room ? 2 : 1)) return false;
    const u8 commit = memory.length + 1;
    SAY("commit %d writes a %s chunk", commit, is_small ? "small" : "large");
    chunk[commit].read = kSound;
    if (!is_small && large_first) chunk[commit].sync();
    fenced = !fence ? 0 : fence_both ? 3 : 1;
    begin_entry(commit, is_small && with_bytes);
    if (!log_first) write_homes(memory.entry);
    return true;
  }

  bool begin_retiring() {
    if (phase != kIdle || memory.settled < memory.logged || is_retired() || free_places() < 1) return false;
    SAY("an empty entry is to retire all others");
    begin_entry(0, false);
    return true;
  }

  void write_homes(const Entry& entry) {
    if (entry.commit == 0) return;
    if (entry.has_chunk) chunk[entry.commit].read = kSound;
    // A frame of an earlier journal lands on the snapshot.
    for (auto& file : frame) entry.journal == rewritten ? file[entry.commit].read = kSound : file[1].read = kBad;
    if (with_position) position.read = entry.commit;
  }

  void sync_log() {
    for (auto& copy : log)
      for (Block<Entry>& block : copy) block.sync();
  }

  bool go_on() {
    const Entry entry = memory.entry;
    if (phase == kFirstCopy || phase == kSecondCopy) {
      SAY("copy %d of entry %d is written", phase - kFirstCopy, entry.number);
      log[phase - kFirstCopy][entry.number % kRing].read = entry;
      phase = phase == kFirstCopy && twice ? kSecondCopy : kSyncLog;
    } else if (phase == kSyncLog) {
      SAY("the log is synced");
      sync_log();
      memory.logged = entry.number, memory.oldest = entry.oldest, memory.commit = entry.commit;
      phase = kFirstJournal;
      if (entry.commit == 0) memory.applied = memory.settled = entry.number, memory.entry = {}, phase = kIdle;
    } else if (phase == kFirstJournal) {
      SAY("frame %d goes to the first journal", entry.commit);
      frame[0][entry.commit].read = kSound;
      phase = kRestOfHomes;
    } else if (phase == kRestOfHomes) {
      SAY("commit %d is all at home, and is CONFIRMED", entry.commit);
      frame[1][entry.commit].read = kSound;
      confirmed = position.read = memory.length = entry.commit;
      memory.applied = entry.number, memory.entry = {}, phase = kIdle;
    } else {
      return false;
    }
    return true;
  }

  bool write_ahead() {
    Entry next = memory.entry;
    if (in_turn || phase != kSyncLog || free_places() < 2) return false;
    ++next.number, next.commit = next.has_chunk = 0;
    SAY("entry %d is written too", next.number);
    log[0][next.number % kRing].read = next;
    return true;
  }

  /// It runs beside commits.
  bool settle() {
    const u8 through = applied_only ? memory.applied : memory.logged;
    if (phase >= kDark || memory.settled >= through) return false;
    SAY("the entries through %d are settled", through);
    memory.settled = through;
    if (!homes_first) return true;
    for (int n = 1; n <= kMostCommits; ++n) chunk[n].sync(), frame[0][n].sync(), frame[1][n].sync();
    position.sync();
    return true;
  }

  bool rewrite_journal() {
    if (phase != kIdle || rewritten == rewrites || memory.length == 0 || (retire_first && !is_retired())) return false;
    SAY("the journal is written afresh");
    for (auto& file : frame) std::fill_n(file + 1, memory.length, Block<Content>{kSound, kSound});
    return ++rewritten;
  }

  bool stop() {
    if (phase != kIdle || !is_retired() || fenced == 0) return false;
    SAY("it stops in good order");
    fenced = 0, memory = {}, phase = kDown;
    return true;
  }

  // ---- Faults.

  bool crash(bool cuts_power) {
    if (phase == kDark || (phase == kDown && !cuts_power) || crashed == crashes) return false;
    SAY(cuts_power ? "THE POWER FAILS" : "THE PROCESS IS KILLED");
    memory = {}, phase = cuts_power ? kDark : kDown;
    return ++crashed;
  }

  /// Of the first write that is unsynced.
  bool decide_fate(Fate fate) {
    if (phase != kDark) return false;
    for (int copy = 0; copy < 2; ++copy) {
      for (Block<Entry>& block : log[copy]) {
        SAY("copy %d of entry %d %s", copy, block.read.number, kFates[fate]);
        if (meet_cut(block, fate, Entry{kBad})) return true;
      }
    }
    for (int n = 1; n <= kMostCommits; ++n) {
      if (meet_cut(chunk[n], fate, kBad)) return SAY("chunk %d %s", n, kFates[fate]), true;
      for (int file = 0; file < 2; ++file)
        if (meet_cut(frame[file][n], fate, kBad)) return SAY("frame %d of journal %d %s", n, file, kFates[fate]), true;
    }
    if (meet_cut(position, fate, position.disk))
      return SAY("the position %s", kFates[fate == kNew ? kNew : kOld]), true;
    SAY("the power is back");
    phase = kDown;
    return true;
  }

  /// A start replays from memory, so a flip during it is the same as one just after.
  bool may_flip() const { return (phase < kDark || phase == kDown) && flipped < flips; }

  bool flip_entry(int copy, int place) {
    const u8 number = log[copy][place].disk.number;
    if (!may_flip() || !flip(log[copy][place], Entry{kBad})) return false;
    SAY("A BIT FLIPS in copy %d of entry %d", copy, number);
    if (!apart) flip(log[1 - copy][place], Entry{kBad});
    return ++flipped;
  }

  bool flip_frame(int file, int n) {
    if (!may_flip() || !flip(frame[file][n], kBad)) return false;
    SAY("A BIT FLIPS in frame %d of journal %d", n, file);
    return ++flipped;
  }

  bool flip_chunk(int n) {
    if (!may_flip() || !flip(chunk[n], kBad)) return false;
    SAY("A BIT FLIPS in chunk %d", n);
    rotten_chunks |= 1 << n;
    return ++flipped;
  }

  // ---- A start.

  Entry find(int number) const {
    for (const auto& copy : log)
      if (const Entry& entry = copy[number % kRing].read; entry.content == kSound && entry.number == number)
        return entry;
    return {};
  }

  Entry newest() const {
    Entry found{};
    for (const auto& copy : log)
      for (const Block<Entry>& block : copy)
        if (block.read.content == kSound && block.read.number > found.number) found = block.read;
    return found;
  }

  bool read_log() {
    if (phase != kDown) return false;
    SAY("a start reads the log");
    const Entry last = newest();
    memory.logged = last.number, memory.oldest = last.oldest, memory.commit = last.commit;
    for (int number = last.oldest; number <= last.number; ++number) {
      const Entry entry = find(number);
      if (entry.content != kSound) wrong = "a start finds a gap in the log, and refuses the store";
      if (mend && twice) log[0][number % kRing].read = log[1][number % kRing].read = entry;
    }
    phase = kResync;
    return true;
  }

  bool sync_what_was_read() {
    if (phase != kResync) return false;
    SAY("it is ready to replay");
    if (resync) sync_log();
    phase = kReplay;
    return true;
  }

  /// As the store reads its homes. A chunk that has rotted there is reported, and its peer or another copy has it.
  u8 open_store() const {
    u8 length = 0;
    for (const auto& file : frame) {
      u8 sound = 0;
      while (sound < kMostCommits && file[sound + 1].read == kSound) ++sound;
      length = std::max(length, sound);
    }
    for (int n = 1; n <= length; ++n)
      if (chunk[n].read != kSound && !(rotten_chunks >> n & 1)) wrong = "a record refers to a chunk that was lost";
    if (position.read < confirmed) wrong = "the position denies a confirmed commit";
    if (position.read > length) wrong = "the position claims a commit that the store lacks";
    if (length < confirmed) wrong = "a confirmed commit is lost";
    return length;
  }

  bool replay() {
    if (phase != kReplay) return false;
    SAY("it replays, and shows what it holds");
    for (int number = memory.oldest; number <= memory.logged; ++number) write_homes(find(number));
    confirmed = memory.length = open_store();
    // The next commit has another segment.
    for (int n = memory.length + 1; n <= kMostCommits; ++n) chunk[n] = {}, rotten_chunks &= ~(1 << n);
    memory.applied = memory.logged;
    memory.settled = is_retired() ? memory.logged : memory.oldest - 1;
    phase = kIdle;
    return true;
  }

  bool start_old_release() const {
    if (phase != kDown || fenced == 3) return false;
    SAY("a release that knows no log opens the store");
    return open_store(), true;
  }

  template <class Emit>
  void next(Emit emit) const {
    State t = *this;
    const auto step = [&](bool happened) {
      if (happened) emit(t), t = *this;
    };
    step(t.begin_commit(true)), step(t.begin_commit(false)), step(t.begin_retiring());
    step(t.go_on()), step(t.write_ahead()), step(t.settle()), step(t.rewrite_journal()), step(t.stop());
    step(t.crash(true)), step(t.crash(false));
    for (const Fate fate : {kOld, kNew, kTorn}) step(t.decide_fate(fate));
    for (int copy = 0; copy < 2; ++copy) {
      for (int place = 0; place < kRing; ++place) step(t.flip_entry(copy, place));
      for (int n = 1; n <= commits; ++n) step(t.flip_frame(copy, n));
    }
    for (int n = 1; n <= commits; ++n) step(t.flip_chunk(n));
    step(t.read_log()), step(t.sync_what_was_read()), step(t.replay()), step(t.start_old_release());
  }

  // ---- Progress: the log can always be emptied.

  const char* stuck() const {
    return progress && phase == kIdle && !is_retired() && free_places() < 1 ? "the log is full for ever" : nullptr;
  }
};

int main(int argc, char** argv) {
  parse(argc, argv);
  // A new log has one entry, which is empty.
  const Entry first{kSound, 1, 1};
  State state{.memory = {.logged = 1, .applied = 1, .settled = 1, .oldest = 1}};
  state.log[0][1] = state.log[1][1] = {first, first};
  return search(state);
}
