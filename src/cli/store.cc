#include "cli/commands.h"
#include "cli/progress.h"
#include "cli/text_table.h"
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

Status check(const std::filesystem::path& data_dir) {
  std::error_code ignored;
  const auto directory = std::filesystem::is_directory(data_dir / "store", ignored) ? data_dir / "store" : data_dir;
  RM_ASSIGN(const store::DiskPtr disk, store::open_directory(directory));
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
}

}  // namespace relaymesh::cli
