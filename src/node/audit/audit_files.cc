#include "node/audit/audit_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <fstream>

#include "base/descriptor.h"
#include "base/files.h"
#include "io/log.h"
#include "node/key_file.h"

namespace relaymesh::node {
namespace {

void note_mark(std::string_view line, AuditMarks& marks) {
  if (line.find(R"(,"through":)") == std::string_view::npos) return;
  boost::json::error_code error;
  const boost::json::value fields = boost::json::parse(line, error);
  const boost::json::value* path = fields.find_pointer("/path", error);
  const boost::json::value* through = fields.find_pointer("/through", error);
  const boost::json::value* fingerprint = fields.find_pointer("/fingerprint", error);
  if (path == nullptr || through == nullptr || !path->is_string()) return;
  marks[std::string(path->get_string())] = {through->to_number<uint64_t>(error),
                                            fingerprint != nullptr ? fingerprint->to_number<uint64_t>(error) : 0};
}

bool ends_in_mid_line(const Descriptor& file, off_t size) {
  char last = '\n';
  return size > 0 && ::pread(file.get(), &last, 1, size - 1) == 1 && last != '\n';
}

size_t first_free_age(const std::filesystem::path& log) {
  size_t age = 1;
  for (std::error_code error; std::filesystem::exists(rotated_path(log, age), error);) ++age;
  return age;
}

bool has_just_rotated(const AuditSettings& settings) {
  std::error_code error;
  const uint64_t bytes = std::filesystem::file_size(rotated_path(settings.file, 1), error);
  return !error && bytes >= settings.file_bytes && !std::filesystem::exists(settings.file, error);
}

std::vector<crypto::Digest> chains_of_files(const std::filesystem::path& log) {
  std::vector<crypto::Digest> chains;
  for (size_t age = 0; age <= kMostOldAuditFiles; ++age) {
    if (std::error_code error; !std::filesystem::is_regular_file(rotated_path(log, age), error)) continue;
    std::ifstream lines(rotated_path(log, age), std::ios::binary);
    std::optional<crypto::Digest> chain;
    for (std::string text; std::getline(lines, text) && !ChainedLine::parse(text);)
      chain = chain_on(chain.value_or(crypto::Digest()), text);
    if (chain) chains.push_back(*chain);
  }
  return chains;
}

Status append_unsigned(const std::filesystem::path& log, std::string unchained) {
  if (unchained.empty()) return {};
  const std::filesystem::path path = log.string() + ".unsigned";
  const Descriptor file(::open(path.c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0640));
  if (!file.valid()) return cannot("write", path);
  if (ends_in_mid_line(file, ::lseek(file.get(), 0, SEEK_END))) unchained.insert(0, "\n");
  if (!write_all(file, as_bytes(unchained)) || ::fsync(file.get()) != 0) return cannot("write", path);
  return sync_folder(std::filesystem::path(path).replace_filename("."));
}

/// 0.3.3 writes such lines if a role goes back to it. So could anyone, so they are kept but not taken into the chain.
Status set_unchained_lines_aside(const std::filesystem::path& log, uint64_t offset) {
  std::ifstream lines(log, std::ios::binary);
  lines.seekg(static_cast<std::streamoff>(offset));
  std::string unchained;
  for (std::string text; std::getline(lines, text) && !lines.eof();) {
    if (!ChainedLine::parse(text)) unchained.append(text).push_back('\n');
  }
  return append_unsigned(log, std::move(unchained));
}

/// For one beyond a limit that was lowered. It may be the only copy, and under its own name it would lie behind a gap.
Status set_file_aside(const std::filesystem::path& log, size_t age) {
  const std::filesystem::path stem = log.string() + ".surplus";
  const std::filesystem::path file = rotated_path(log, age);
  if (::rename(file.c_str(), rotated_path(stem, first_free_age(stem)).c_str()) != 0) return cannot("move", file);
  return {};
}

std::string unchained_lines(std::span<const AuditEntry> entries) {
  std::string lines;
  for (const AuditEntry& entry : entries) {
    if (!entry.opening.empty()) lines.append(entry.opening).append("}\n");
  }
  return lines;
}

}  // namespace

bool AuditAuthor::has_had(const crypto::PublicKey& signer) const {
  return signer == key.public_key() || std::ranges::count(other_keys, signer) > 0;
}

AuditFiles::AuditFiles(AuditSettings settings, const AuditAuthor& author) : settings_(std::move(settings)) {
  const auto own_head = [&](const std::filesystem::path& path) {
    const Result<AuditHead> head = AuditHead::read(path);
    return head && head->author == author.name && author.has_had(head->key) ? std::optional(*head) : std::nullopt;
  };
  const std::optional<AuditHead> synced = own_head(synced_head_path(settings_.file));
  const std::optional<AuditHead> latest = own_head(latest_head_path(settings_.file));
  has_synced_head_ = synced.has_value();
  head_ = synced.value_or(AuditHead{author.name});
  const std::optional<uint64_t> sound_bytes = read_on(author);
  const bool latest_counts = latest && latest->boot == boot_;
  lost_its_head_ = lost_its_head_ && !latest_counts;
  if (latest_counts && latest->place.line >= head_.place.line) head_.starts = latest->starts;
  if (latest_counts && latest->place.line > head_.place.line) {
    head_.place = latest->place;
  } else if (!lost_its_head_) {
    cut_at_ = sound_bytes;
    std::ignore = cut_unsigned_end();
  }
  if (has_just_rotated(settings_)) note_new_file();
}

Status AuditFiles::cut_unsigned_end() {
  if (!cut_at_) return {};
  const uint64_t size = *cut_at_;
  RM_TRY(set_unchained_lines_aside(settings_.file, size));
  std::error_code error;
  std::filesystem::resize_file(settings_.file, size, error);
  cut_at_.reset();
  return {};
}

std::optional<uint64_t> AuditFiles::read_on(const AuditAuthor& author) {
  if (std::error_code error; !std::filesystem::is_regular_file(settings_.file, error)) return std::nullopt;
  std::ifstream lines(settings_.file, std::ios::binary);
  const bool starts_here = head_.place.line > 0 && head_.starts.back() == head_.place.line + 1;
  std::optional<uint64_t> sound_bytes = starts_here ? std::optional<uint64_t>(0) : std::nullopt;
  AuditPlace place = head_.place;
  AuditMarks marks;
  uint64_t bytes = 0;
  if (place.line == 0) sound_bytes = 0;
  for (std::string text; std::getline(lines, text) && !lines.eof();) {
    bytes += text.size() + 1;
    const std::optional<ChainedLine> line = ChainedLine::parse(text);
    lost_its_head_ = lost_its_head_ || (line && !has_synced_head_);
    // Before the first line of the chain come those of 0.3.3.
    if (line ? line->place == head_.place : place.line == 0) sound_bytes = bytes;
    if (!line || !line->follows(place)) continue;
    place = line->place;
    note_mark(text, marks);
    if (!line->key || !author.has_had(*line->key) || !line->is_signed_for(author.name)) continue;
    head_.place = place;
    for (auto& [subject, mark] : std::exchange(marks, {})) head_.marks[subject] = mark;
    sound_bytes = bytes;
  }
  return sound_bytes;
}

Status AuditFiles::keep_key(const AuditAuthor& author) {
  if (has_kept_key_ || author.unwritten_key_file.empty()) return {};
  RM_TRY(write_private_keys(author.unwritten_key_file, {&author.key, 1}));
  has_kept_key_ = true;
  return {};
}

Status AuditFiles::append(std::span<const AuditEntry> entries, const AuditAuthor& author) {
  if (!author.is_known) return append_unsigned(settings_.file, unchained_lines(entries));
  RM_TRY(keep_key(author));
  RM_TRY(cut_unsigned_end());
  if (!head_.has_adopted && earlier_files_.empty()) earlier_files_ = chains_of_files(settings_.file);
  // So that signed lines with no head are never the work of a crash.
  if (!has_synced_head_) RM_TRY(sync(author));
  const Descriptor file(::open(settings_.file.c_str(), O_RDWR | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0640));
  if (!file.valid()) return cannot("write", settings_.file);
  const off_t size = std::max<off_t>(0, ::lseek(file.get(), 0, SEEK_END));
  std::string lines = ends_in_mid_line(file, size) ? "\n" : "";
  AuditPlace place = head_.place;
  const auto last =
      std::find_if(entries.rbegin(), entries.rend(), [](const auto& one) { return !one.opening.empty(); });
  for (const AuditEntry& entry : entries) {
    if (entry.opening.empty()) continue;
    const crypto::Identity* key = &entry == &*last ? &author.key : nullptr;
    if (place.line == head_.place.line) {
      append_chained(lines, first_opening(entry.opening, size == 0), place, author.name, key);
    } else {
      append_chained(lines, entry.opening, place, author.name, key);
    }
  }
  if (!write_all(file, as_bytes(lines))) {
    const auto failure = cannot("write", settings_.file);
    std::ignore = ::ftruncate(file.get(), size);
    return failure;
  }
  head_.has_adopted |= place != head_.place;
  head_.place = place;
  for (const AuditEntry& entry : entries) {
    if (!entry.subject.empty()) head_.marks[entry.subject] = entry.mark;
  }
  const Status rotated = size + lines.size() >= settings_.file_bytes ? rotate(author) : Status();
  for (const Status& status : {rotated, write_latest_head(author)}) {
    if (!status) io::log_error("audit_head_not_written", {{"reason", status.error().message}});
  }
  return {};
}

std::string AuditFiles::first_opening(const std::string& opening, bool opens_file) const {
  const std::string text = head_.has_adopted ? opening : opening_of_chain(opening, earlier_files_);
  return opens_file ? opening_of_file(text, head_.place) : text;
}

void AuditFiles::note_new_file() {
  if (head_.starts.back() <= head_.place.line) head_.starts.push_back(head_.place.line + 1);
}

// In place, since some file systems write a file out at once if it is renamed over another.
Status AuditFiles::write_latest_head(const AuditAuthor& author) const {
  const std::filesystem::path path = latest_head_path(settings_.file);
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0640));
  if (!file.valid()) return cannot("write", path);
  std::string text = AuditHead{author.name, head_.place, head_.starts, boot_}.signed_by(author.key);
  text.resize(std::max<off_t>(std::ssize(text), ::lseek(file.get(), 0, SEEK_END)), '\n');
  if (::pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text)) return cannot("write", path);
  return {};
}

Status AuditFiles::sync(const AuditAuthor& author) {
  if (!author.is_known) return {};
  RM_TRY(keep_key(author));
  const Descriptor file(::open(settings_.file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (file.valid() ? ::fdatasync(file.get()) != 0 && errno != EINVAL : errno != ENOENT)
    return cannot("sync", settings_.file);
  RM_TRY(replace_file(synced_head_path(settings_.file), as_bytes(head_.signed_by(author.key))));
  has_synced_head_ = true;
  return {};
}

Status AuditFiles::rotate(const AuditAuthor& author) {
  // The head lets go of a file before the file goes.
  while (head_.starts.size() > settings_.old_files) head_.starts.erase(head_.starts.begin());
  RM_TRY(sync(author));
  // A rotation that was cut short has left a free name, and goes on from there.
  const size_t free_age = first_free_age(settings_.file);
  const bool was_lowered = free_age - 1 > settings_.old_files;
  for (size_t age = free_age - 1; was_lowered && age >= settings_.old_files; --age)
    RM_TRY(set_file_aside(settings_.file, age));
  for (size_t age = std::min(free_age, settings_.old_files); age > 0; --age) {
    const auto younger = rotated_path(settings_.file, age - 1);
    if (::rename(younger.c_str(), rotated_path(settings_.file, age).c_str()) != 0 && errno != ENOENT)
      return cannot("move", younger);
  }
  note_new_file();
  return sync(author);
}

}  // namespace relaymesh::node
