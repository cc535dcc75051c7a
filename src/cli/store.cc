#include <fmt/format.h>

#include <charconv>

#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/text_table.h"
#include "custody/parts.h"
#include "custody/recovery/salvage.h"
#include "custody/recovery/store_check.h"
#include "group/network/group_settings.h"
#include "group/replication/copy.h"
#include "store/journal.h"
#include "store/replay.h"

namespace relaymesh::cli {
namespace {

/// Enough for the disk to keep ahead of the hashing.
constexpr size_t kReaders = 8;

std::string session_name(custody::Side side, const std::string& peer) {
  return (side == custody::Side::kOutbox ? "to " : "from ") + peer;
}

void print_report(const custody::StoreReport& report) {
  std::vector<TextRow> rows{{"session", "last", "receipted", "collected", "batches kept", "bytes kept", "chain"}};
  for (const auto& session : report.sessions) {
    rows.push_back({session_name(session.side, session.peer), std::to_string(session.last_seq),
                    session.side == custody::Side::kOutbox ? std::to_string(session.receipted_seq) : "-",
                    std::to_string(session.collected_seq), std::to_string(session.stored_batches),
                    format_bytes(session.stored_bytes), to_hex(std::span(session.chain).first(8))});
  }
  print_table(rows);
  fmt::print("\n");
  if (report.torn) fmt::print("The journal ends in an unfinished write, which the gateway will leave out.\n");
  for (const auto& damage : report.damage) {
    fmt::print("Batch {} {}, {:?}: {}\n", damage.batch.seq, session_name(damage.side, damage.peer), damage.batch.id,
               damage.cause);
  }
}

struct Stored {
  store::DiskPtr disk;
  /// Nothing for a lone gateway's.
  std::optional<group::ShardId> shard;
  /// A follower's copy is not synced, so it may be torn, and no start relies on it.
  bool is_followers = false;
  /// Of a lone gateway that has a store for each worker.
  std::optional<size_t> part;
};

struct Stores {
  std::vector<Stored> copies;
  /// Those whose copy here is missing or may be behind, by the two members that hold them.
  std::map<std::pair<group::MemberId, group::MemberId>, std::vector<group::ShardId>> held_by_others;
  /// Those of them that it held, and whose files are all gone.
  std::vector<group::ShardId> lost;
  std::optional<Error> lost_log;
  /// Of the file that names the copies: a member's pledges, or a lone gateway's root journal, in both files or in one.
  std::optional<Error> lost_root;
  std::optional<Error> root_damage;
};

bool has_no_peer(store::Disk& copy) {
  const auto books = custody::Books::load_journal(copy, std::make_shared<store::Segments>());
  return books && !(*books)->owner().empty() && (*books)->all().empty();
}

Result<Stores> open_lone_stores(const store::DiskPtr& folder) {
  Stores stores;
  Result<custody::StoreParts> named = custody::read_parts(*folder);
  if (const std::optional<custody::StoreParts> guessed = named ? std::nullopt : custody::guess_parts(*folder)) {
    stores.lost_root =
        fail("the parts were read without their root, so batches may be missing: {}", named.error().message).value();
    named = *guessed;
  }
  RM_ASSIGN(const custody::StoreParts parts, named);
  stores.root_damage = parts.damage;
  for (const store::DiskPtr& disk : parts.disks(folder))
    stores.copies.push_back({.disk = disk, .part = parts.id != 0 ? std::optional(stores.copies.size()) : std::nullopt});
  return stores;
}

/// Every copy that has files in a member's folder, whatever its pledges say.
std::vector<Stored> guess_copies(const store::DiskPtr& disk, const std::vector<std::string>& names) {
  std::set<std::pair<group::ShardId, uint64_t>> found;
  for (const std::string& name : names) {
    uint64_t id = 0;
    const size_t id_at = std::min(name.size(), group::Copy::prefix(0, 0).rfind('-') + 1);
    std::from_chars(name.data() + id_at, name.data() + name.size(), id, 16);
    for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
      if (name.starts_with(group::Copy::prefix(shard, id))) found.emplace(shard, id);
    }
  }
  std::vector<Stored> copies;
  for (const auto& [shard, id] : found) {
    const store::DiskPtr copy = group::Copy::folder(disk, shard, id);
    if (!copy->list().value_or(std::vector<std::string>()).empty()) copies.push_back({copy, shard});
  }
  return copies;
}

/// A lone gateway's stores, or a member's copies of its shards' stores.
Result<Stores> open_stores(const std::filesystem::path& data_dir) {
  std::error_code ignored;
  std::filesystem::path folder = data_dir;
  for (const std::string_view name : {node::kGroupFolder, node::kLoneFolder}) {
    if (std::filesystem::is_directory(data_dir / name, ignored)) folder = data_dir / name;
  }
  RM_ASSIGN(const store::DiskPtr homes, store::open_directory(folder));
  RM_ASSIGN(const std::vector<std::string> names, homes->list());
  const bool is_member = std::ranges::count(names, group::kPledgesName) > 0 || !guess_copies(homes, names).empty();
  RM_ASSIGN(const auto replayed,
            store::read_with_log(homes, is_member ? group::pledges_fence() : store::journal_fence()));
  const store::DiskPtr& disk = replayed.disk;
  RM_ASSIGN(Stores stores, is_member ? Stores() : open_lone_stores(disk));
  stores.lost_log = replayed.damage;
  if (!is_member) return stores;
  const Result<group::Pledges> read = group::read_pledges(*disk);
  if (!read) {
    stores.copies = guess_copies(disk, names);
    stores.lost_root =
        fail("the copies were read without knowing which of them count, so they may be old: {}", read.error().message)
            .value();
    return stores;
  }
  const group::Pledges& pledges = *read;
  for (group::ShardId shard = 0; shard < group::kShards; ++shard) {
    const group::Pledge& pledge = pledges.shards.at(shard);
    const store::DiskPtr copy = group::Copy::folder(disk, shard, pledge.copy);
    RM_ASSIGN(const std::vector<std::string> files, copy->list());
    const bool is_followers = pledge.stamp == group::Term{};
    const bool is_lost = group::Copy::has_lost_its_store(disk, shard, pledge.copy);
    if (!files.empty()) stores.copies.push_back({copy, shard, is_followers});
    if (is_lost && !is_followers) stores.lost.push_back(shard);
    if ((is_followers || is_lost || !pledge.record.is_held_by(pledges.self)) && !has_no_peer(*copy))
      stores.held_by_others[std::minmax(pledge.record.owner, pledge.record.second)].push_back(shard);
  }
  return stores;
}

/// One shard's failure does not keep the others from being read.
Status for_each(const std::vector<Stored>& stores, const std::function<Status(const Stored&)>& read) {
  std::vector<std::string> failures;
  for (const Stored& stored : stores) {
    if (const Status done = read(stored); !done) failures.push_back(done.error().message);
  }
  return failures.empty() ? Status() : fail("{}", fmt::join(failures, "\n"));
}

/// All that must be given again with its bytes.
std::string describe_terms(const custody::Label& label) {
  std::string terms = label.name.empty() ? "" : fmt::format(", with the file name {:?}", label.name);
  for (const auto& [name, value] : label.details.properties()) terms += fmt::format(", with {}={:?}", name, value);
  if (const auto time = label.details.expires_at()) terms += ", expiring at " + custody::to_text(*time);
  if (const auto stop = label.details.stop_terms(); stop && !stop->after.empty())
    terms += fmt::format(", only after {:?}", stop->after);
  return label.fate == custody::Fate::kStored ? terms : terms + ", withdrawn";
}

Status salvage(const std::filesystem::path& data_dir, const std::filesystem::path& folder, custody::Salvage wanted) {
  RM_ASSIGN(const Stores stores, open_stores(data_dir));
  RM_ASSIGN(const store::DiskPtr to, store::open_directory(folder));
  RM_ASSIGN(const std::vector<std::string> present, to->list());
  if (!present.empty()) return fail("{} is in the way. Name a new folder", to->path_of(present.front()));
  uint64_t lost = 0;
  const auto print = [&](const custody::Salvaged& one) {
    const std::string session = session_name(one.side, one.with.label());
    const std::string batches = one.label.id.empty()
                                    ? fmt::format("Batches {} to {} {}", one.first_seq, one.last_seq, session)
                                    : fmt::format("Batch {} {}, {:?}", one.first_seq, session, one.label.id);
    fmt::print("{}{}: {}\n", batches, describe_terms(one.label),
               one.file ? "saved as " + *one.file : "not saved: " + one.file.error().message);
    if (!one.file) lost += one.last_seq - one.first_seq + 1;
  };
  const Status read =
      for_each(stores.copies, [&](const Stored& stored) { return custody::salvage(*stored.disk, *to, print, wanted); });
  std::vector<std::string> gaps;
  if (!read) gaps.push_back(read.error().message);
  if (stores.lost_log) gaps.push_back(stores.lost_log->message);
  if (stores.lost_root) gaps.push_back(stores.lost_root->message);
  for (const auto& [holders, shards] : stores.held_by_others) {
    const std::string whose =
        holders.first == 0 ? "the other members" : fmt::format("members {} and {}", holders.first, holders.second);
    gaps.push_back(
        fmt::format("this member may lack batches of shards that it did not hold ({}). Salvage those from {}",
                    fmt::join(shards, ", "), whose));
  }
  if (lost > 0) {
    const std::string rest = gaps.empty() ? ". Every other uncollected one is in " + folder.string() : "";
    gaps.push_back(fmt::format("batches that could not be saved: {}{}", lost, rest));
  }
  return gaps.empty() ? Status() : fail("{}", fmt::join(gaps, "\n"));
}

Status check_both_files(const std::optional<Error>& damage) {
  if (!damage) return {};
  return fail("{}. The journal's other file is sound, so nothing is lost, and the next start mends it",
              damage->message);
}

Status check_one(const Stored& stored) {
  if (stored.shard && stored.is_followers) {
    fmt::print("Shard {} is left out: this member only followed it, and is sent a new copy.\n\n", *stored.shard);
    return {};
  }
  RM_ASSIGN(const custody::StoreReport report, custody::check_store(*stored.disk, kReaders));
  fmt::print("The store of {}{}{}:\n\n", report.owner, stored.shard ? fmt::format(", shard {}", *stored.shard) : "",
             stored.part ? fmt::format(", part {}", *stored.part) : "");
  print_report(report);
  if (report.fault) return fail("{}. {}", report.fault->message, store::kDamageAdvice);
  if (!report.damage.empty()) return fail("damaged batches: {}. {}", report.damage.size(), store::kDamageAdvice);
  return check_both_files(report.journal_damage);
}

Status check(const std::filesystem::path& data_dir) {
  RM_ASSIGN(const Stores stores, open_stores(data_dir));
  const Status copies = for_each(stores.copies, check_one);
  // Either of these keeps the gateway from starting, so no lesser damage may hide it.
  if (const std::optional<Error>& lost = stores.lost_log ? stores.lost_log : stores.lost_root)
    return copies ? fail("{}", lost->message) : fail("{}\n{}", lost->message, copies.error().message);
  RM_TRY(copies);
  RM_TRY(check_both_files(stores.root_damage));
  if (!stores.lost.empty()) {
    return fail("the stores of these shards are missing: {}. Start the member, and another's copies replace them",
                fmt::join(stores.lost, ", "));
  }
  fmt::print("Every record and every batch is sound.\n");
  return {};
}

}  // namespace

void add_store(CLI::App& app) {
  CLI::App& store = *app.add_subcommand("store", "Look at a stopped gateway's spool and inbox");
  store.require_subcommand(1);
  CLI::App& command = *store.add_subcommand("check", "Read every record and batch, and report any damage");
  command.footer(
      "It changes nothing, and exits with status 1 if anything is damaged.\n\n"
      "Example:\n"
      "  relaymesh store check /var/lib/relaymesh/gateway");
  const auto data_dir = std::make_shared<std::string>();
  command.add_option("DATA_DIR", *data_dir, "The gateway's data directory")->required()->check(CLI::ExistingDirectory);
  on_run(command, [data_dir] { return check(*data_dir); });

  CLI::App& saving =
      *store.add_subcommand("salvage", "Copy the sound, uncollected batches of a damaged store to files");
  saving.footer(
      "It prints each batch's id and file, changes nothing in the store, and exits with status 1 if any is left "
      "out, or may be.\n\n"
      "Example:\n"
      "  relaymesh store salvage /var/lib/relaymesh/gateway saved > saved.txt");
  const auto folder = std::make_shared<std::string>();
  saving.add_option("DATA_DIR", *data_dir, "The gateway's data directory")->required()->check(CLI::ExistingDirectory);
  saving.add_option("FOLDER", *folder, "A new or empty folder for the batches")->required();
  const auto set_aside = std::make_shared<bool>();
  saving.add_flag("--set-aside", *set_aside,
                  "Copy instead the collected batches that a restored gateway could not join to its chain");
  on_run(saving, [=] {
    return salvage(*data_dir, *folder, *set_aside ? custody::Salvage::kSetAside : custody::Salvage::kUncollected);
  });
}

}  // namespace relaymesh::cli
