#include "ledger/keeping/poster.h"

#include <charconv>

#include "base/files.h"
#include "io/log.h"

namespace relaymesh::node {

Buffer sign_page(const network::Map& map, const network::Credentials& own, ByteView body) {
  return Buffer::copy_of(sign_report(ReportKind::kLedgerPage, body, own.self, own.current(map)));
}

io::HttpCall page_post(Buffer signed_page) {
  return {.method = "POST", .target = "/v1/ledger", .body = std::move(signed_page), .patience = 15s};
}

uint64_t sequence_in(const std::filesystem::path& path) {
  const std::string extension = path.stem().extension().string();
  uint64_t sequence = 0;
  if (!extension.empty()) std::from_chars(extension.data() + 1, extension.data() + extension.size(), sequence);
  return sequence;
}

Result<Bytes> read_page_body(const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxMessageBytes));
  RM_ASSIGN(const Report report, open_report(ReportKind::kLedgerPage, bytes));
  return to_bytes(report.body);
}

void LedgerPoster::add(const Path& path, Buffer body) { unposted_[path] = std::move(body); }

void LedgerPoster::post(const crypto::Digest& run) {
  if (posting_) return;
  if (run == run_ && runtime_.now() - listed_at_ < 24h) return post_after({});
  run_ = run;
  listed_at_ = runtime_.now();
  posting_ = true;
  auto paths = std::make_shared<std::vector<Path>>();
  runtime_.offload(
      Work::kDisk, [paths, folder = folder_] { *paths = list_files(folder, ".page").value_or(std::vector<Path>()); },
      lifetime_.guard([this, paths] {
        for (const Path& path : *paths) unposted_.emplace(path, Buffer());
        post_after({});
      }));
}

void LedgerPoster::post_after(const Path& previous) {
  const auto next = unposted_.upper_bound(previous);
  posting_ = next != unposted_.end();
  if (!posting_) return;
  const Path path = next->first;
  if (!next->second.empty()) return send(path, next->second);

  auto stored = std::make_shared<Result<Bytes>>();
  runtime_.offload(
      Work::kDisk, [stored, path] { *stored = read_page_body(path); }, lifetime_.guard([this, stored, path] {
        Buffer& body = unposted_[path];
        if (body.empty() && *stored) body = Buffer::copy_of(**stored);
        if (!body.empty()) return send(path, body);
        if (std::error_code error; std::filesystem::exists(path, error)) {
          io::log_error("ledger_page_unusable", {{"file", path.string()}, {"reason", stored->error().message}});
        }
        unposted_.erase(path);
        post_after(path);
      }));
}

void LedgerPoster::send(const Path& path, const Buffer& body) {
  client_.call(
      page_post(sign_page(*membership_.map(), membership_.credentials(), body.view())),
      lifetime_.guard([this, path, body](Result<io::HttpResponse> response) {
        posting_ = response.has_value();
        if (!posting_) return;
        const Result<Buffer> answer = successful_body(std::move(response));
        if (!answer) {
          io::log_warning("ledger_page_refused", {{"file", path.string()}, {"reason", answer.error().message}});
        }
        if (unposted_[path].data() == body.data()) {
          if (answer) unposted_.erase(path);
          listener_(path, body, answer.has_value());
        }
        post_after(path);
      }));
}

}  // namespace relaymesh::node
