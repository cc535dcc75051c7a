#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/text_table.h"
#include "custody/salvage.h"
#include "custody/store_check.h"
#include "store/journal.h"

namespace relaymesh::cli {
namespace {

/// Enough for the disk to keep ahead of the hashing.
constexpr size_t kReaders = 8;

std::string session_name(custody::Side side, const std::string& peer) {
  return (side == custody::Side::kOutbox ? "to " : "from ") + peer;
}

void print_report(const custody::StoreReport& report) {
  fmt::print("The store of {}:\n\n", report.owner);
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

Result<store::DiskPtr> open_store(const std::filesystem::path& data_dir) {
  std::error_code ignored;
  return store::open_directory(std::filesystem::is_directory(data_dir / "store", ignored) ? data_dir / "store"
                                                                                          : data_dir);
}

Status salvage(const std::filesystem::path& data_dir, const std::filesystem::path& folder) {
  RM_ASSIGN(const store::DiskPtr from, open_store(data_dir));
  RM_ASSIGN(const store::DiskPtr to, store::open_directory(folder));
  uint64_t lost = 0;
  RM_TRY(custody::salvage(*from, *to, [&](const custody::Salvaged& one) {
    const std::string session = session_name(one.side, one.peer);
    const std::string batches = one.label.id.empty()
                                    ? fmt::format("Batches {} to {} {}", one.first_seq, one.last_seq, session)
                                    : fmt::format("Batch {} {}, {:?}", one.first_seq, session, one.label.id);
    const std::string name = one.label.name.empty() ? "" : fmt::format(", with the file name {:?}", one.label.name);
    fmt::print("{}{}: {}\n", batches, name,
               one.file ? "saved as " + *one.file : "not saved: " + one.file.error().message);
    if (!one.file) lost += one.last_seq - one.first_seq + 1;
  }));
  if (lost > 0)
    return fail("batches that could not be saved: {}. Every other uncollected one is in {}", lost, folder.string());
  return {};
}

Status check(const std::filesystem::path& data_dir) {
  RM_ASSIGN(const store::DiskPtr disk, open_store(data_dir));
  RM_ASSIGN(const custody::StoreReport report, custody::check_store(*disk, kReaders));
  print_report(report);
  if (report.fault) return fail("{}. {}", report.fault->message, store::kDamageAdvice);
  if (!report.damage.empty()) return fail("damaged batches: {}. {}", report.damage.size(), store::kDamageAdvice);
  if (report.journal_damage) {
    return fail("{}. The journal's other file is sound, so nothing is lost, and the next start mends it",
                report.journal_damage->message);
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
      "out.\n\n"
      "Example:\n"
      "  relaymesh store salvage /var/lib/relaymesh/gateway saved > saved.txt");
  const auto folder = std::make_shared<std::string>();
  saving.add_option("DATA_DIR", *data_dir, "The gateway's data directory")->required()->check(CLI::ExistingDirectory);
  saving.add_option("FOLDER", *folder, "A new or empty folder for the batches")->required();
  on_run(saving, [data_dir, folder] { return salvage(*data_dir, *folder); });
}

}  // namespace relaymesh::cli
