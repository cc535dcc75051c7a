#include "node/audit_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/descriptor.h"
#include "io/log.h"

namespace relaymesh::node {
namespace {

constexpr Duration kFlushDelay = 100ms;
constexpr size_t kMostUnwrittenBytes = 16 * 1024 * 1024;

Status append(const std::filesystem::path& path, uint64_t file_bytes, std::string_view lines) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0640));
  if (!file.valid() || !write_all(file, as_bytes(lines))) return cannot("write", path);
  if (::lseek(file.get(), 0, SEEK_CUR) < static_cast<off_t>(file_bytes)) return {};
  const auto numbered = [&](int age) { return age == 0 ? path.string() : fmt::format("{}.{}", path.string(), age); };
  for (int age = AuditLog::kOldFiles; age > 0; --age) ::rename(numbered(age - 1).c_str(), numbered(age).c_str());
  return {};
}

}  // namespace

AuditLog::AuditLog(Runtime& runtime, std::filesystem::path file, uint64_t file_bytes)
    : runtime_(runtime), file_(std::move(file)), file_bytes_(file_bytes), timer_(runtime, [this] { flush(); }) {}

AuditLog::~AuditLog() {
  if (!unwritten_.empty()) (void)append(file_, file_bytes_, unwritten_);
}

void AuditLog::add(std::string_view line) {
  if (unwritten_.size() > kMostUnwrittenBytes) {
    ++lost_lines_;
    return;
  }
  if (unwritten_.empty() && !writing_) timer_.set_after(kFlushDelay);
  unwritten_ += line;
}

void AuditLog::flush() {
  writing_ = true;
  const auto lines = std::make_shared<std::string>(std::exchange(unwritten_, {}));
  const auto outcome = std::make_shared<Status>();
  runtime_.offload(
      Work::kDisk, [=, file = file_, file_bytes = file_bytes_] { *outcome = append(file, file_bytes, *lines); },
      lifetime_.guard([=, this] {
        writing_ = false;
        if (!unwritten_.empty()) timer_.set_after(kFlushDelay);
        if (*outcome) return;
        lost_lines_ += std::ranges::count(*lines, '\n');
        io::log_error("audit_lines_lost", {{"reason", outcome->error().message}});
      }));
}

}  // namespace relaymesh::node
