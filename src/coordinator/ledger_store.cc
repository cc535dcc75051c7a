#include "coordinator/ledger_store.h"

#include <utility>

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

Result<LedgerStore::Sizes> LedgerStore::sizes_of(node::Day day, NodeId bank) const {
  RM_ASSIGN(const auto paths, pages_of(day, bank));
  Sizes sizes;
  for (const std::filesystem::path& path : paths) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(path, error);
    sizes[path.filename()] = error ? 0 : std::max(size, kBlockBytes);
  }
  return sizes;
}

Result<LedgerStore::Outcome> LedgerStore::keep(NodeId bank, const node::LedgerPage& page, ByteView signed_page,
                                               node::Day today) {
  const std::string name = fmt::format("{}{:016x}{}", prefix_of(bank), page.id, kPageExtension);
  const std::filesystem::path path = folder_ / node::to_text(page.day) / name;
  const std::lock_guard lock(writing_);
  if (std::exchange(today_, today) != today) remembered_.clear();
  // It is put back only once the page is stored.
  Remembered known = page.day == today ? std::exchange(remembered_[bank], {}) : Remembered();
  const auto is_this_page = [&](const auto& last) { return last.second.id == page.id; };
  const auto last = std::ranges::find_if(known.last, is_this_page);
  if (last == known.last.end() || !page.is_later_than(last->second)) {
    if (const auto stored = read_page(path); stored && !page.is_later_than(*stored)) return Outcome::kStored;
  }

  const auto has_room = [&] {
    known.sizes[name] = signed_page.size();
    uint64_t bytes = 0;
    for (const auto& [file, size] : known.sizes) bytes += size;
    return known.sizes.size() <= kMostPages &&
           bytes <= (page.day < today - kOldAfter ? kMostBytesOfOldDay : kMostBytes);
  };
  if (known.sizes.empty() || !has_room()) {
    RM_ASSIGN(known.sizes, sizes_of(page.day, bank));
    if (!has_room()) return Outcome::kNoRoom;
  }
  RM_TRY(replace_file(path, signed_page));
  if (page.day != today) return Outcome::kStored;
  known.sizes[name] = std::max<uint64_t>(signed_page.size(), kBlockBytes);
  std::erase_if(known.last, is_this_page);
  known.last[page.place.member] = {
      .id = page.id, .lines = {{{}, {page.total_bytes()}}}, .place = page.place, .payload_bytes = page.payload_bytes};
  remembered_[bank] = std::move(known);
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
