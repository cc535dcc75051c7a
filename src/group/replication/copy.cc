#include "group/replication/copy.h"

#include <utility>

#include "group/replication/borrowed.h"
#include "store/folder.h"
#include "store/journal.h"

namespace relaymesh::group {
namespace {

using store::DiskStatus;

const std::string kStorePrefix = "store.";
constexpr size_t kMostOpenFiles = 8;
/// A follower syncs its files once there are more than these, so that it can become a holder quickly.
constexpr size_t kMostUnsyncedFiles = 6;
/// Fewer take no time to compare.
constexpr uint64_t kLeastSettledBytes = 8 << 20;
constexpr Duration kSettleInterval = 1s;
/// After the end of each file of a journal, as the owner's has: a collection is confirmed only once it is written here.
constexpr uint64_t kJournalRoomBytes = 64 << 10;

}  // namespace

class Copy::Files {
 public:
  Files(const store::DiskPtr& disk, ShardId shard, uint64_t id)
      : all(disk, prefix(shard, id)),
        store(Copy::folder(disk, shard, id)),
        marks(std::make_shared<PositionFile>(std::make_shared<store::Folder>(all), store)),
        store_prefix(prefix(shard, id) + kStorePrefix),
        borrowed(disk, store_prefix, prefix(shard, id) + "draft") {}

  /// For any but a write.
  DiskStatus make(const Operation& operation) {
    using enum Operation::Kind;
    if (operation.kind == kMark) return {};
    if (operation.kind == kSyncNames) return store->sync_names();
    if (operation.kind == kCreate || operation.kind == kRename || operation.kind == kRemove) {
      std::erase_if(open_, [&](const auto& entry) {
        return entry.first.first == operation.name || entry.first.first == operation.new_name;
      });
      for (const std::string& name : {operation.name, operation.new_name}) {
        reserved_ends_.erase(name);
        if (unlisted_.erase(name) > 0) RM_TRY(store->remove(name));
      }
      if (operation.kind == kRename) return rename(operation.name, operation.new_name);
      if (operation.kind == kRemove) return store->remove(operation.name);
      RM_TRY(store->create(operation.name));
      return {};
    }
    RM_ASSIGN(const store::FilePtr file, open(operation));
    if (operation.kind == kSync) return file->sync().map([&] { unsynced_journals_.erase(operation.name); });
    file->discard(operation.offset, operation.discarded_bytes);
    return {};
  }

  /// Makes the first, and with it the writes that follow on from it. Returns how many that is.
  store::DiskResult<size_t> make_some(std::span<const Operation> operations) {
    const Operation& first = operations.front();
    RM_TRY(stale.make_way_for(*store, first));
    if (!borrowed.is_empty()) {
      open_.clear();
      RM_TRY(borrowed.make_way_for(first));
    }
    if (first.kind != Operation::Kind::kWrite) return make(first).map([] { return size_t{1}; });
    std::vector<ByteView> parts;
    uint64_t end = first.offset;
    for (const Operation& next : operations) {
      if (std::tie(next.kind, next.name, next.is_uncached, next.offset) !=
          std::tie(first.kind, first.name, first.is_uncached, end))
        break;
      parts.push_back(next.bytes.view());
      end += next.bytes.size();
    }
    RM_ASSIGN(const store::FilePtr file, open(first));
    if (store::is_journal(first.name) && !store::is_journal_witness(first.name, first.offset))
      unsynced_journals_.insert(first.name);
    RM_TRY(file->write(first.offset, parts));
    if (store::is_journal(first.name) && !store::is_journal_witness(first.name, first.offset))
      keep_room(*file, first.name, end);
    return parts.size();
  }

  /// How many of a step's first operations cannot be part of its commit.
  [[nodiscard]] size_t count_before_commit(std::span<const Operation> operations) const {
    const auto joins = [&](const Operation& operation) {
      using enum Operation::Kind;
      return borrowed.is_empty() && (operation.kind == kWrite || operation.kind == kSync || operation.kind == kMark);
    };
    return std::find_if_not(operations.rbegin(), operations.rend(), joins).base() - operations.begin();
  }

  /// Makes writes and syncs as one commit with the position, in which the journal's frames come after all the rest.
  DiskStatus commit(std::span<const Operation> operations, Position position) {
    using enum Operation::Kind;
    std::vector<store::FilePtr> files;
    std::vector<store::Write> frames;
    std::vector<Operation> witnesses;
    for (size_t count = 1; !operations.empty(); operations = operations.subspan(std::exchange(count, 1))) {
      const Operation& next = operations.front();
      const bool is_journal = store::is_journal(next.name);
      const bool is_witness = next.kind == kWrite && store::is_journal_witness(next.name, next.offset);
      if (is_witness && !frames.empty()) {
        witnesses.push_back(next);
      } else if (next.kind == kWrite && is_journal && !is_witness) {
        RM_ASSIGN(const store::FilePtr file, open(next));
        keep_room(*file, next.name, next.offset + next.bytes.size());
        frames.push_back({file, next.offset, {next.bytes.view()}});
      } else if (next.kind == kSync && !is_journal) {
        RM_ASSIGN(const store::FilePtr file, open(next));
        if (std::ranges::count(files, file) == 0) files.push_back(file);
      } else if (next.kind != kSync || unsynced_journals_.contains(next.name)) {
        RM_ASSIGN(count, make_some(operations));
      }
    }
    RM_TRY(marks->mark(position, files, std::move(frames)));
    for (const Operation& witness : witnesses) RM_TRY(make_some({&witness, 1}));
    return {};
  }

  /// Syncs those files and all names, and then the position.
  DiskStatus seal(const std::vector<std::string>& names, Position position) {
    RM_TRY(remove_unlisted());
    for (const std::string& name : names) RM_TRY(make({Operation::Kind::kSync, name}));
    // A store may be next to use the files, and give their names to others.
    open_.clear();
    return marks->seal(position);
  }

  DiskStatus settle(const std::vector<std::string>& names, const Settled& settled) {
    for (const std::string& name : names) RM_TRY(make({Operation::Kind::kSync, name}));
    RM_TRY(all.sync_names());
    // It only saves time, and the removals that wait behind it may be what makes room.
    DiskStatus written = write_settled(all, settled);
    return !written && written.error().is_shortage ? DiskStatus() : written;
  }

  /// Makes those files.
  DiskStatus start_again(std::set<std::string> names, Position position) {
    open_.clear();
    unlisted_.clear();
    reserved_ends_.clear();
    stale = {};
    RM_TRY(forget_settled(all));
    RM_ASSIGN(const std::vector<std::string> present, store->list());
    for (const std::string& name : present) {
      if (names.erase(name) == 0) unlisted_.insert(name);
    }
    for (const std::string& name : names) RM_TRY(store->create(name));
    return marks->start_again(position);
  }

  store::DiskResult<Difference> compare(const DigestComparison& comparison) {
    open_.clear();
    RM_TRY(remove_unlisted());
    return borrowed.has(comparison.name) ? borrowed.compare(comparison) : stale.compare(*store, comparison);
  }

  DiskStatus erase() {
    RM_ASSIGN(const std::vector<std::string> names, all.list());
    for (const std::string& name : names) RM_TRY(all.remove(name));
    return {};
  }

  store::Folder all;
  const store::DiskPtr store;
  const std::shared_ptr<PositionFile> marks;
  const std::string store_prefix;
  Borrowed borrowed;
  StaleParts stale;

 private:
  store::DiskResult<store::FilePtr> open(const Operation& operation) {
    const std::string& name = operation.name;
    for (const bool is_uncached : {operation.is_uncached, false}) {
      if (const auto found = open_.find({name, is_uncached}); found != open_.end()) return found->second;
    }
    if (open_.size() == kMostOpenFiles) open_.clear();
    // Only a file's first write may open it uncached. A copy that joins later goes through the cache.
    const bool is_uncached =
        operation.is_uncached && operation.kind == Operation::Kind::kWrite && operation.offset == 0;
    RM_ASSIGN(const store::FilePtr file, is_uncached ? store->open_uncached(name) : store->open(name));
    return open_[{name, is_uncached}] = file;
  }

  void keep_room(store::File& journal, const std::string& name, uint64_t end) {
    uint64_t& reserved_end = reserved_ends_[name];
    if (reserved_end >= end + kJournalRoomBytes / 2) return;
    journal.reserve(end, kJournalRoomBytes);
    reserved_end = end + kJournalRoomBytes;
  }

  DiskStatus rename(const std::string& from, const std::string& to) {
    RM_TRY(store->rename(from, to));
    // Nothing may fail from here on, since the rename could not be made again.
    if (const auto journal = store::is_journal(to) ? store->open(to).value_or(nullptr) : nullptr)
      keep_room(*journal, to, journal->size().value_or(0));
    return {};
  }

  DiskStatus remove_unlisted() {
    for (; !unlisted_.empty(); unlisted_.erase(unlisted_.begin())) RM_TRY(store->remove(*unlisted_.begin()));
    return {};
  }

  std::map<std::pair<std::string, bool>, store::FilePtr> open_;
  /// The source of a mending lacks these. It may have lost them, so they stay until it has been found sound.
  std::set<std::string> unlisted_;
  /// Those with frames from outside a commit.
  std::set<std::string> unsynced_journals_;
  std::map<std::string, uint64_t> reserved_ends_;  ///< Of the journal's files.
};

std::string Copy::prefix(ShardId shard, uint64_t id) { return fmt::format("shard-{:02}-{:016x}.", shard, id); }

store::DiskPtr Copy::folder(const store::DiskPtr& disk, ShardId shard, uint64_t id) {
  return std::make_shared<store::Folder>(disk, prefix(shard, id) + kStorePrefix);
}

store::DiskPtr Copy::folder() const { return files_->store; }

std::shared_ptr<PositionFile> Copy::position_file() const { return files_->marks; }

DiskStatus Copy::seal(const store::DiskPtr& disk, ShardId shard, uint64_t id, Position position) {
  Files files(disk, shard, id);
  RM_ASSIGN(const std::vector<std::string> names, files.store->list());
  return files.seal(names, position);
}

Copy::Copy(MemberContext& context, ShardId shard, uint64_t id, Position position)
    : log(position),
      context_(context),
      id_(id),
      files_(std::make_shared<Files>(context.disk, shard, id)),
      queue_(context.runtime, context.on_failure),
      made_(position),
      settled_(position) {}

Copy::Copy(MemberContext& context, ShardId shard, Position position)
    : Copy(context, shard, context.runtime.random().next() | 1, position) {}

bool Copy::has_lost_its_store(const store::DiskPtr& disk, ShardId shard, uint64_t id) {
  const auto names = folder(disk, shard, id)->list();
  store::Folder all(disk, prefix(shard, id));
  return names && names->empty() && PositionFile::read(all) > Position{0};
}

std::unique_ptr<Copy> Copy::find(MemberContext& context, ShardId shard, uint64_t id) {
  if (has_lost_its_store(context.disk, shard, id)) return nullptr;
  const auto files = std::make_shared<Files>(context.disk, shard, id);
  const std::optional<PositionFile::Found> found = files->marks->find();
  if (!found) return nullptr;
  // It then yields to the other holder's, and is still better than none.
  if (found->has_gone_back)
    context.post([&host = context.host, shard] { host.on_event("copy_failed", shard, "its journal has gone back"); });
  std::unique_ptr<Copy> copy(new Copy(context, shard, id, found->has_gone_back ? 0 : found->position));
  copy->files_ = files;
  copy->found_settled = read_settled(copy->files_->all, *copy->files_->store);
  copy->is_own_work_ = context.has_just_founded;
  copy->is_sealed_ = true;
  return copy;
}

void Copy::begin_tenure(uint64_t tenure) {
  constexpr size_t kMostFormer = 8;
  if (tenure_ != 0 && tenure_ != tenure) former_.push_back(place());
  if (former_.size() > kMostFormer) former_.pop_front();
  tenure_ = tenure;
}

void Copy::forget_tenures() {
  tenure_ = 0;
  former_.clear();
}

bool Copy::leads_on_from(const Place& other) const {
  const auto follows = [&](const Place& own) { return own.tenure == other.tenure && own.position >= other.position; };
  return other.position >= log.start() && (follows(place()) || std::ranges::any_of(former_, follows));
}

void Copy::track(const Operation& operation) {
  using enum Operation::Kind;
  if (operation.kind == kCreate || operation.kind == kWrite) unsynced_.insert(operation.name);
  if (operation.kind == kSync || operation.kind == kRemove) unsynced_.erase(operation.name);
  if (operation.kind != kRename) return;
  unsynced_.erase(operation.new_name);
  if (unsynced_.erase(operation.name) > 0) unsynced_.insert(operation.new_name);
}

void Copy::apply(std::vector<Operation> operations, std::vector<Operation> filling, Task done) {
  if (!filling.empty()) clear_stale_parts();
  const bool marks = is_sealed_ && std::ranges::any_of(operations, &Operation::marks);
  for (const Operation& operation : operations) {
    log.append(operation);
    synced.follow(operation, log.tip());
  }
  made_ = log.tip();
  std::ranges::move(filling, std::back_inserter(operations));
  if (!is_sealed_) std::erase_if(operations, [](const Operation& operation) { return operation.syncs(); });
  for (const Operation& operation : operations) track(operation);
  if (!is_sealed_ && unsynced_.size() > kMostUnsyncedFiles) {
    for (const std::string& name : std::exchange(unsynced_, {})) operations.push_back({Operation::Kind::kSync, name});
  }
  settle(std::move(operations), marks, std::move(done));
}

void Copy::note(std::vector<Operation> operations, Position made, Position marked, Task done) {
  for (Operation& operation : operations) {
    track(operation);
    synced.follow(operation, log.tip() + operation.length());
    if (operation.marks()) unmarked_.push_back(log.tip() + operation.length());
    log.append(std::move(operation));
  }
  const bool has_news = std::exchange(made_, made) != made || !operations.empty();
  std::erase_if(unmarked_, [&](Position position) { return position <= marked; });
  const bool marks = std::erase_if(unmarked_, [&](Position position) { return position <= made; }) > 0;
  if (marks || (has_news && !queue_.is_idle())) return settle({}, marks, std::move(done));
  if (queue_.is_idle()) settled_ = made;
}

struct Copy::Step {
  std::vector<Operation> operations;
  bool moves_mark = false;
  Position position = 0;
  Task done;
  size_t made = 0;  ///< So that a job that is run again goes on from there.
  uint64_t free_bytes = 0;
  uint64_t size_bytes = 0;
};

void Copy::settle(std::vector<Operation> to_make, bool moves_mark, Task done) {
  // A step that marks is awaited, so nothing more may delay it.
  const bool joins = last_step_ && queue_.has_waiting_job() && !last_step_->moves_mark;
  const std::shared_ptr<Step> step = joins ? last_step_ : std::make_shared<Step>();
  std::ranges::move(to_make, std::back_inserter(step->operations));
  step->moves_mark = moves_mark;
  step->position = made_;
  step->done = std::move(done);
  if (joins) return;
  last_step_ = step;
  queue_.add(
      [step, files = files_]() -> DiskStatus {
        const std::span all(step->operations);
        while (step->made < (step->moves_mark ? files->count_before_commit(all) : all.size())) {
          RM_ASSIGN(const size_t count, files->make_some(all.subspan(step->made)));
          step->made += count;
        }
        if (step->moves_mark) RM_TRY(files->commit(all.subspan(step->made), step->position));
        RM_ASSIGN(step->free_bytes, files->all.free_bytes());
        step->size_bytes = files->all.size_bytes();
        return {};
      },
      [this, step] {
        if (last_step_ == step) last_step_.reset();
        settled_ = step->position;
        free_bytes_ = step->free_bytes;
        size_bytes_ = step->size_bytes;
        std::exchange(step->done, nullptr)();
      });
}

void Copy::add_job(DiskQueue::Job job, Task done) {
  last_step_.reset();
  queue_.add(std::move(job), std::move(done));
}

Task Copy::begin_mending(Position position, const std::vector<Operation>& creations) {
  log = Log(position);
  made_ = settled_ = position;
  forget_tenures();
  unmarked_.clear();
  unsynced_.clear();
  is_live = is_damaged = is_sealed_ = false;
  is_own_work_ = true;
  std::set<std::string> names;
  for (const Operation& creation : creations) names.insert(creation.name);
  queue_.abandon();
  queue_.hold();
  add_job([files = files_, names, position] { return files->start_again(names, position); }, [] {});
  return [this] { queue_.release(); };
}

void Copy::borrow_from(const Copy& old, const std::vector<Operation>& creations) {
  add_job(
      [files = files_, lender = old.files_->store_prefix, creations]() -> DiskStatus {
        for (const Operation& creation : creations) RM_TRY(files->borrowed.borrow(lender, creation.name));
        return {};
      },
      [] {});
}

void Copy::keep_what_is_borrowed() {
  add_job(
      [files = files_] {
        files->borrowed.keep_all();
        return DiskStatus();
      },
      [] {});
}

void Copy::compare(DigestComparison comparison, std::function<void(Difference)> done) {
  has_compared_ = true;
  const auto found = std::make_shared<Difference>();
  add_job(
      [found, files = files_, comparison = std::move(comparison)]() -> DiskStatus {
        RM_ASSIGN(*found, files->compare(comparison));
        return {};
      },
      [found, done = std::move(done)] { done(*found); });
}

void Copy::clear_stale_parts() {
  if (std::exchange(has_compared_, false))
    add_job([files = files_] { return files->stale.clear_all(*files->store); }, [] {});
}

void Copy::finish(bool is_open, Task done) {
  is_sealed_ = true;
  // A store may rename or remove a file meanwhile, and syncs whatever it shows.
  const std::set<std::string> names = is_open ? std::set<std::string>() : std::exchange(unsynced_, {});
  add_job([files = files_, names = std::vector(names.begin(), names.end()),
           position = made_] { return files->seal(names, position); },
          std::move(done));
}

void Copy::settle_segments(const Term& term) {
  if (is_sealed_ || context_.now() < noted_.at + kSettleInterval) return;
  if (term == noted_.term && synced.position() < noted_.position + kLeastSettledBytes) return;
  noted_ = {term, synced.position(), context_.now()};
  uint64_t bytes = 0;
  for (const auto& [segment, length] : synced.lengths()) bytes += length;
  if (bytes < kLeastSettledBytes) return;
  std::vector<std::string> names(unsynced_.begin(), unsynced_.end());
  unsynced_.clear();
  const Settled settled{term, synced.lengths(), synced.position()};
  add_job([files = files_, names, settled] { return files->settle(names, settled); }, [] {});
}

void Copy::note_damage(ShardId shard, const Error& error) {
  if (std::exchange(is_damaged, true)) return;
  context_.host.on_event("copy_failed", shard, error.message);
  context_.on_news();
}

void Copy::erase(std::unique_ptr<Copy> copy) {
  if (!copy) return;
  Copy& doomed = *copy;
  MemberContext& context = doomed.context_;
  context.doomed.push_back(std::move(copy));
  // A write may be waiting for the very room that this frees.
  doomed.queue_.abandon();
  doomed.queue_.add([files = doomed.files_] { return files->erase(); },
                    [&context, &doomed] {
                      std::erase_if(context.doomed, [&](const auto& entry) { return entry.get() == &doomed; });
                    });
}

}  // namespace relaymesh::group
