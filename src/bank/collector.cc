#include "bank/collector.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bank/fields.h"
#include "bank/local_files.h"
#include "base/files.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr uint64_t kCursorVersion = 1;
constexpr std::string_view kCursorFile = "cursor.json";
constexpr size_t kMaxCursorBytes = 4096;
constexpr Duration kRoundTime = 1s;

}  // namespace

Result<Collector> Collector::open(Client& client, std::string peer, fs::path folder, fs::path private_folder) {
  RM_TRY(make_folder(folder));
  RM_ASSIGN(Descriptor lock, lock_folder(private_folder));
  return Collector(client, std::move(peer), std::move(folder), std::move(private_folder), std::move(lock));
}

Collector::Collector(Client& client, std::string peer, fs::path folder, fs::path private_folder, Descriptor lock)
    : client_(client),
      peer_(std::move(peer)),
      folder_(std::move(folder)),
      private_folder_(std::move(private_folder)),
      lock_(std::move(lock)) {}

Result<std::vector<fs::path>> Collector::collect(Duration wait, const Progress& progress) {
  RM_ASSIGN(Cursor cursor, load_cursor());
  std::vector<fs::path> shown;
  RM_TRY(show_staged(cursor.seq, shown));
  if (!shown.empty()) return shown;

  RM_ASSIGN(bool more, stage_next(cursor, wait, progress));
  if (more) {
    // A later fault ends the round early, and comes up again at the start of the next.
    const auto end = std::chrono::steady_clock::now() + kRoundTime;
    while (more && std::chrono::steady_clock::now() < end) more = stage_next(cursor, 0s, progress).value_or(false);
    RM_TRY(save_cursor(cursor));
    RM_TRY(show_staged(cursor.seq, shown));
  }
  if (const Status reported = report_collected(cursor.seq); !reported && shown.empty()) {
    return tl::unexpected(reported.error());
  }
  return shown;
}

Result<Collector::Cursor> Collector::load_cursor() {
  const fs::path path = private_folder_ / kCursorFile;
  std::error_code unreadable;
  if (!fs::exists(path, unreadable) && !unreadable) {
    RM_ASSIGN(const json::value inbox, client_.get(peer_path("inbox", peer_)));
    // Files staged under an earlier cursor, which someone has removed, are fetched again.
    RM_ASSIGN(const auto staged, list_numbered(private_folder_));
    for (const NumberedFile& file : staged) ::unlink(file.path.c_str());
    const Cursor cursor{.seq = count_at(inbox, "/collected_through")};
    RM_TRY(save_cursor(cursor));
    return cursor;
  }
  RM_ASSIGN(const Bytes text, read_file(path, kMaxCursorBytes));
  json::error_code not_json;
  const json::value saved = json::parse(as_text(text), not_json);
  if (count_at(saved, "/version") != kCursorVersion) {
    return fail(
        "{} is not a cursor of version {}: remove it to go on from the last batch that the gateway has as "
        "collected",
        path.string(), kCursorVersion);
  }
  return Cursor{count_at(saved, "/seq"), text_at(saved, "/chain")};
}

Status Collector::save_cursor(const Cursor& cursor) {
  RM_TRY(sync_folder(private_folder_));
  const json::value saved{{"version", kCursorVersion}, {"seq", cursor.seq}, {"chain", cursor.chain}};
  return replace_file(private_folder_ / kCursorFile, as_bytes(json::serialize(saved)));
}

Result<bool> Collector::stage_next(Cursor& cursor, Duration wait, const Progress& progress) {
  const fs::path draft = private_folder_ / "draft";
  const Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!file.valid()) return cannot("write", draft);
  RM_ASSIGN(const Answer answer, client_.download({peer_, cursor.seq + 1, cursor.chain, wait, progress}, file));
  if (answer.status == 204) return false;
  const auto id = io::percent_decode(answer.headers.find("Batch-Id").value_or(""));
  const auto chain = answer.headers.find("Chain");
  if (answer.status != 200 || !id || !chain) return answer.refusal();

  if (::fsync(file.get()) != 0) return cannot("sync", draft);
  RM_TRY(move_file(draft, private_folder_ / numbered_name(cursor.seq + 1, file_name_for(*id))));
  cursor = {cursor.seq + 1, std::string(*chain)};
  return true;
}

Status Collector::show_staged(uint64_t through, std::vector<fs::path>& shown) {
  RM_ASSIGN(const auto staged, list_numbered(private_folder_));
  for (const NumberedFile& file : staged) {
    if (file.number > through) {
      if (::unlink(file.path.c_str()) != 0) return cannot("remove", file.path);
      continue;
    }
    shown.push_back(free_path(folder_, file.path.filename()));
    RM_TRY(move_file(file.path, shown.back()));
  }
  return shown.empty() ? Status() : sync_folder(folder_);
}

Status Collector::report_collected(uint64_t through) {
  if (through <= reported_seq_) return {};
  RM_TRY(client_.post(peer_path("inbox", peer_) + "/collected", {{"through", through}}));
  reported_seq_ = through;
  return {};
}

}  // namespace relaymesh::bank
