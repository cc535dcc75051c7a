#include "custody/parts.h"

#include <charconv>

namespace relaymesh::custody {
namespace {

constexpr std::string_view kPartPrefix = "part-";
constexpr size_t kMostParts = 1024;

std::string prefix_of_set(uint64_t id) { return fmt::format("{}{:016x}-", kPartPrefix, id); }

/// The folder's segments, and those of its other files that have a prefix.
class PartDisk : public store::Disk {
 public:
  PartDisk(store::DiskPtr folder, std::string prefix, std::vector<store::FilePtr> root)
      : folder_(std::move(folder)), prefix_(std::move(prefix)), root_(std::move(root)) {}

  [[nodiscard]] std::string path_of(const std::string& name) const override { return folder_->path_of(full(name)); }
  store::DiskResult<std::vector<std::string>> list() override {
    RM_ASSIGN(std::vector<std::string> names, folder_->list());
    std::erase_if(names, [&](const auto& name) { return !name.starts_with(prefix_) && !store::segment_number(name); });
    for (std::string& name : names) name.erase(0, name.starts_with(prefix_) ? prefix_.size() : 0);
    return names;
  }
  store::DiskResult<store::FilePtr> open(const std::string& name) override { return folder_->open(full(name)); }
  store::DiskResult<store::FilePtr> open_to_read(const std::string& name) override {
    return folder_->open_to_read(full(name));
  }
  store::DiskResult<uint64_t> free_bytes() override { return folder_->free_bytes(); }
  [[nodiscard]] uint64_t aside_bytes() const override { return folder_->aside_bytes(); }
  /// Less the root journal and its twin, which no store counts.
  [[nodiscard]] uint64_t size_bytes() const override {
    return less(folder_->size_bytes(), 2 * store::Journal::kReservedBytes);
  }
  [[nodiscard]] bool is_durable() const override { return folder_->is_durable(); }
  [[nodiscard]] bool takes_newest_format() const override { return folder_->takes_newest_format(); }
  store::DiskResult<store::FilePtr> create(const std::string& name) override { return folder_->create(full(name)); }
  store::DiskStatus rename(const std::string& from, const std::string& to) override {
    return folder_->rename(full(from), full(to));
  }
  store::DiskStatus remove(const std::string& name) override { return folder_->remove(full(name)); }
  store::DiskStatus sync_names() override { return folder_->sync_names(); }
  store::DiskStatus commit(std::span<const store::FilePtr> files, std::span<const store::Write> writes) override {
    RM_TRY(folder_->commit(files, writes));
    for (const store::FilePtr& file : root_) RM_TRY(file->check_in_place());
    return {};
  }
  store::DiskResult<store::FilePtr> open_uncached(const std::string& name) override {
    return folder_->open_uncached(full(name));
  }
  [[nodiscard]] bool writes_in_place() const override { return folder_->writes_in_place(); }
  store::DiskResult<Buffer> read_once(const std::string& name, uint64_t offset, size_t size) override {
    return folder_->read_once(full(name), offset, size);
  }

 private:
  [[nodiscard]] std::string full(const std::string& name) const {
    return store::segment_number(name) ? name : prefix_ + name;
  }

  store::DiskPtr folder_;
  std::string prefix_;
  std::vector<store::FilePtr> root_;
};

std::string prefix_of_part(uint64_t id, size_t part) { return fmt::format("{}{}.", prefix_of_set(id), part); }

bool has_any(const std::vector<std::string>& names, std::string_view prefix) {
  return std::ranges::any_of(names, [&](const std::string& name) { return name.starts_with(prefix); });
}

}  // namespace

std::vector<store::DiskPtr> StoreParts::disks(const store::DiskPtr& folder) const {
  if (id == 0) return {folder};
  std::vector<store::FilePtr> root;
  for (const std::string& name : folder->list().value_or(std::vector<std::string>())) {
    // A disk that cannot be written needs no watching.
    if (const store::FilePtr file = store::is_journal(name) ? folder->open(name).value_or(nullptr) : nullptr)
      root.push_back(file);
  }
  std::vector<store::DiskPtr> disks;
  for (size_t part = 0; part < count; ++part)
    disks.push_back(std::make_shared<PartDisk>(folder, prefix_of_part(id, part), root));
  return disks;
}

Bytes StoreParts::root() const {
  Writer writer;
  write_record(writer, RecordKind::kParts, [&](Writer& fields) { fields.fixed(id).varint(count); });
  return writer.take();
}

Status StoreParts::check_present(store::Disk& folder) const {
  RM_ASSIGN(const std::vector<std::string> names, folder.list());
  for (size_t part = 0; part < count && id != 0; ++part) {
    if (const std::string prefix = prefix_of_part(id, part); !has_any(names, prefix))
      return fail("{} is missing. {}", folder.path_of(prefix + "journal"), store::kDamageAdvice);
  }
  return {};
}

Result<StoreParts> read_parts(store::Disk& folder) {
  RM_ASSIGN(const std::vector<std::string> names, folder.list());
  // This spares a whole store a second reading. `Books` refuses a root that has lost all its parts.
  if (!has_any(names, kPartPrefix)) return StoreParts{};
  RM_ASSIGN(const store::JournalContents root, store::read_journal(folder));
  Reader record(root.groups.empty() ? ByteView() : root.groups.front().view());
  if (record.varint() != static_cast<uint8_t>(RecordKind::kParts)) return StoreParts{};
  Reader fields(record.blob(record.remaining()));
  const StoreParts parts{fields.fixed<uint64_t>(), fields.varint(kMostParts), root.damage};
  if (!fields.ok() || parts.count == 0)
    return fail("{} makes no sense. {}", folder.path_of(root.name), store::kDamageAdvice);
  return parts;
}

std::optional<StoreParts> guess_parts(store::Disk& folder) {
  std::optional<StoreParts> parts;
  for (const std::string& name : folder.list().value_or(std::vector<std::string>())) {
    if (!name.starts_with(kPartPrefix) || name.size() < prefix_of_part(0, 0).size()) continue;
    uint64_t id = 0;
    size_t part = 0;
    std::from_chars(name.data() + kPartPrefix.size(), name.data() + name.size(), id, 16);
    std::from_chars(name.data() + prefix_of_set(id).size(), name.data() + name.size(), part);
    if (id == 0 || part >= kMostParts || (parts && parts->id != id)) return std::nullopt;
    parts = StoreParts{id, std::max(part + 1, parts ? parts->count : 0)};
  }
  return parts;
}

void remove_other_parts(store::Disk& folder, const StoreParts& kept) {
  // Any that stays is tried again at the next start.
  for (const std::string& name : folder.list().value_or(std::vector<std::string>())) {
    if (name.starts_with(kPartPrefix) && !name.starts_with(prefix_of_set(kept.id))) std::ignore = folder.remove(name);
  }
}

}  // namespace relaymesh::custody
