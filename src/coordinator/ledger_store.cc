#include "coordinator/ledger_store.h"

#include "base/codec.h"
#include "base/files.h"
#include "ledger/keeping/poster.h"

namespace relaymesh::coordinator {
namespace {

constexpr std::string_view kPageExtension = ".page";

/// A file takes at least this much of a disk.
constexpr uint64_t kBlockBytes = 4096;

Result<node::LedgerPage> read_page(const std::filesystem::path& path) {
  return node::read_page_body(path).and_then(node::decode_ledger_page);
}

std::string prefix_of(NodeId bank) { return fmt::format("{}-", index(bank)); }

}  // namespace

Result<std::vector<std::filesystem::path>> LedgerStore::pages_of(node::Day day, std::optional<NodeId> bank) const {
  RM_ASSIGN(auto paths, list_files(folder_ / node::to_text(day), kPageExtension));
  const std::string prefix = bank ? prefix_of(*bank) : "";
  std::erase_if(paths, [&](const auto& path) { return !path.filename().string().starts_with(prefix); });
  return paths;
}

Result<LedgerStore::Outcome> LedgerStore::keep(NodeId bank, const node::LedgerPage& page, ByteView signed_page,
                                               node::Day today) {
  const std::filesystem::path path =
      folder_ / node::to_text(page.day) / fmt::format("{}{:016x}{}", prefix_of(bank), page.id, kPageExtension);
  const std::lock_guard lock(writing_);
  if (const auto stored = read_page(path); stored && !page.is_later_than(*stored)) return Outcome::kStored;

  RM_ASSIGN(auto others, pages_of(page.day, bank));
  std::erase(others, path);
  uint64_t bytes = signed_page.size();
  for (const std::filesystem::path& other : others) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(other, error);
    if (!error) bytes += std::max(size, kBlockBytes);
  }
  if (others.size() >= kMostPages || bytes > (page.day < today - kOldAfter ? kMostBytesOfOldDay : kMostBytes)) {
    return Outcome::kNoRoom;
  }
  RM_TRY(replace_file(path, signed_page));
  return Outcome::kStored;
}

Result<Bytes> LedgerStore::read_day(node::Day day, std::optional<NodeId> bank) const {
  RM_ASSIGN(const auto paths, pages_of(day, bank));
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
