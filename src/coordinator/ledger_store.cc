#include "coordinator/ledger_store.h"

#include "base/codec.h"
#include "base/files.h"

namespace relaymesh::coordinator {
namespace {

constexpr std::string_view kExtension = ".page";

Result<uint64_t> stored_total_bytes(const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, node::kMaxMessageBytes));
  RM_ASSIGN(const node::Report report, node::open_report(node::ReportKind::kLedgerPage, bytes));
  RM_ASSIGN(const node::LedgerPage page, node::decode_ledger_page(report.body));
  return page.total_bytes();
}

}  // namespace

Status LedgerStore::keep(NodeId bank, const node::LedgerPage& page, ByteView signed_page) {
  const std::filesystem::path day_folder = folder_ / node::to_text(page.day);
  const std::string prefix = fmt::format("{}-", index(bank));
  const std::filesystem::path path = day_folder / fmt::format("{}{:016x}{}", prefix, page.id, kExtension);

  const std::lock_guard lock(writing_);
  const Result<uint64_t> stored = stored_total_bytes(path);
  if (stored && *stored >= page.total_bytes()) return {};
  if (!stored) {
    RM_ASSIGN(const auto pages, list_files(day_folder, kExtension));
    const auto of_bank = [&](const auto& other) { return other.filename().string().starts_with(prefix); };
    if (static_cast<size_t>(std::ranges::count_if(pages, of_bank)) >= kMaxPagesForBankAndDay) {
      return fail("this bank already has {} pages for {}", kMaxPagesForBankAndDay, node::to_text(page.day));
    }
  }
  return replace_file(path, signed_page);
}

Result<Bytes> LedgerStore::read_day(node::Day day) const {
  RM_ASSIGN(const auto paths, list_files(folder_ / node::to_text(day), kExtension));
  Writer out;
  for (const std::filesystem::path& path : paths) {
    RM_ASSIGN(const Bytes page, read_file(path, node::kMaxMessageBytes));
    if (!node::open_report(node::ReportKind::kLedgerPage, page)) {
      return fail("{} is damaged; restart the coordinator, and the bank's gateway posts it again", path.string());
    }
    out.blob(page);
  }
  return out.take();
}

}  // namespace relaymesh::coordinator
