#include "bank/folders/notices.h"

#include <unistd.h>

#include "bank/client/file_names.h"
#include "bank/client/local_files.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

constexpr std::string_view kSuffix = ".waiting.txt";

}  // namespace

Notices::Notices(std::filesystem::path folder) : folder_(std::move(folder)) {
  for (const std::string& name : names_in(folder_)) {
    if (name.ends_with(kSuffix)) ::unlink((folder_ / name).c_str());
  }
}

void Notices::post(Stage stage, Reasons reasons) {
  const std::lock_guard lock(mutex_);
  if (reasons.empty() && stages_[stage].empty()) return;
  const Reasons before = merged();
  stages_[stage] = std::move(reasons);
  const Reasons now = merged();
  for (const auto& [name, reason] : before) {
    if (!now.contains(name)) ::unlink(path_of(name).c_str());
  }
  for (const auto& [name, reason] : now) {
    const auto earlier = before.find(name);
    const bool is_news = earlier == before.end() || earlier->second != reason;
    if (is_news)
      io::log_warning("file_waits", {{"file", name}, {"reason", reason}, {"notice", path_of(name).string()}});
    if (!is_news && stamp_of(path_of(name)).value_or(FileStamp()).bytes > reason.size()) continue;
    (void)make_folder(folder_);
    (void)write_text(path_of(name), reason);
  }
}

Notices::Reasons Notices::all() const {
  const std::lock_guard lock(mutex_);
  return merged();
}

std::filesystem::path Notices::path_of(const std::string& name) const {
  return folder_ / file_name_for(name).append(kSuffix);
}

Notices::Reasons Notices::merged() const {
  Reasons all;
  for (const auto& [stage, reasons] : stages_) all.insert(reasons.begin(), reasons.end());
  return all;
}

}  // namespace relaymesh::bank
