#include "bank/client.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>

#include "bank/fields.h"
#include "bank/local_files.h"

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

constexpr size_t kPieceBytes = 1024 * 1024;

/// A file on its way up.
class Upload {
 public:
  static Result<Upload> open(const Submission& submission) {
    Descriptor file(::open(submission.file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file.valid()) return cannot("read", submission.file);
    const std::optional<FileStamp> stamp = stamp_of(file);
    if (!stamp) return fail("{} is not a regular file", submission.file.string());
    return Upload(submission, std::move(file), *stamp);
  }

  [[nodiscard]] uint64_t bytes() const { return stamp_.bytes; }

  Result<Buffer> next() {
    Buffer piece = Buffer::allocate(std::min<uint64_t>(kPieceBytes, stamp_.bytes - read_bytes_));
    const ssize_t got = ::read(file_.get(), piece.writable().data(), piece.size());
    if (got < 0) return cannot("read", submission_.file);
    if (got == 0 || stamp_of(file_) != stamp_) {
      return fail("{} changed while it was being sent, so nothing is delivered", submission_.file.string());
    }
    read_bytes_ += got;
    if (submission_.progress) submission_.progress(read_bytes_, stamp_.bytes);
    return piece.slice(0, got);
  }

 private:
  Upload(const Submission& submission, Descriptor file, FileStamp stamp)
      : submission_(submission), file_(std::move(file)), stamp_(stamp) {}

  const Submission& submission_;
  Descriptor file_;
  FileStamp stamp_;
  uint64_t read_bytes_ = 0;
};

std::string outbox_target(std::string_view peer, std::string_view id, Duration wait) {
  return fmt::format("{}/{}?wait={}", peer_path("outbox", peer), io::percent_encode(id), to_seconds(wait));
}

uint64_t content_length(const io::HttpResponse& head) {
  const std::string_view text = head.headers.find("Content-Length").value_or("");
  uint64_t bytes = 0;
  std::from_chars(text.data(), text.data() + text.size(), bytes);
  return bytes;
}

}  // namespace

std::string Answer::code() const { return text_at(body, "/error"); }

tl::unexpected<Error> Answer::refusal() const {
  if (code().empty()) return fail("the server answered {}: check that the URL is a gateway's", status);
  return fail("{} ({} {})", text_at(body, "/message"), status, code());
}

std::string peer_path(std::string_view collection, std::string_view peer) {
  return fmt::format("/v1/{}/{}", collection, io::percent_encode(peer));
}

Result<Client> Client::create(const io::HttpClientOptions& options) {
  RM_ASSIGN(auto http, io::BlockingHttpClient::create(options));
  return Client(std::move(http));
}

Result<Answer> Client::submit(const Submission& submission) {
  RM_ASSIGN(Upload upload, Upload::open(submission));
  std::optional<Error> file_fault;
  const auto next = [&](const io::PieceCallback& give) {
    Result<Buffer> piece = upload.next();
    if (!piece) file_fault = piece.error();
    give(std::move(piece));
  };
  io::HttpCall put{.method = "PUT",
                   .target = outbox_target(submission.peer, submission.id, 0s),
                   .streamed_body = io::StreamedBody{upload.bytes(), next}};
  // A refusal then comes before the bytes, at the price of a round trip.
  if (upload.bytes() > kPieceBytes) put.headers.add("Expect", "100-continue");
  if (!submission.after.empty()) put.headers.add("After", io::percent_encode(submission.after));
  Result<Answer> answer = call(std::move(put));
  return file_fault ? tl::unexpected(*file_fault) : std::move(answer);
}

Result<Answer> Client::receipt(std::string_view peer, std::string_view id, Duration wait) {
  return call({.target = outbox_target(peer, id, wait)});
}

Result<Answer> Client::download(const Download& download, const Descriptor& file) {
  io::HttpCall get{.target = fmt::format("{}/{}?wait={}", peer_path("inbox", download.peer), download.seq,
                                         to_seconds(download.wait))};
  if (!download.previous_chain.empty()) get.headers.add("Previous-Chain", download.previous_chain);
  uint64_t written_bytes = 0;
  Status written;
  get.on_body = [&](const io::HttpResponse& head, ByteView piece) {
    if (!write_all(file, piece))
      written = cannot("write", fmt::format("batch {} from {}", download.seq, download.peer));
    written_bytes += piece.size();
    if (download.progress) download.progress(written_bytes, content_length(head));
    return written;
  };
  Result<Answer> answer = call(std::move(get));
  RM_TRY(written);
  return answer;
}

Result<json::value> Client::get(std::string target) { return call_for_success({.target = std::move(target)}); }

Result<json::value> Client::post(std::string target, const json::value& body) {
  return call_for_success(
      {.method = "POST", .target = std::move(target), .body = Buffer::copy_of(as_bytes(json::serialize(body)))});
}

Result<Answer> Client::call(io::HttpCall call) {
  Result<io::HttpResponse> response = http_.call(std::move(call));
  if (!response) return fail("no answer from the gateway at {}", response.error().message);
  json::error_code not_json;
  return Answer{response->status, std::move(response->headers), json::parse(response->body_text(), not_json)};
}

Result<json::value> Client::call_for_success(io::HttpCall call) {
  RM_ASSIGN(Answer answer, this->call(std::move(call)));
  if (answer.status / 100 != 2) return answer.refusal();
  return std::move(answer.body);
}

}  // namespace relaymesh::bank
