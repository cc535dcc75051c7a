#pragma once

#include <boost/json/value.hpp>
#include <filesystem>

#include "base/descriptor.h"
#include "io/http_client.h"

namespace relaymesh::bank {

/// A gateway's answer, of any status.
struct Answer {
  int status = 0;
  io::HttpHeaders headers;
  boost::json::value body;  ///< Null unless it is JSON.

  /// The `error` code of a refusal.
  [[nodiscard]] std::string code() const;
  /// The refusal in words.
  [[nodiscard]] tl::unexpected<Error> refusal() const;
};

using Progress = std::function<void(uint64_t done_bytes, uint64_t total_bytes)>;

struct Submission {
  std::string peer;
  std::string id;
  std::filesystem::path file;
  /// If not empty, the batch is accepted only behind the one with this id.
  std::string after;
  Progress progress;
};

struct Download {
  std::string peer;
  uint64_t seq = 0;
  /// The `Chain` of the batch before, if it is known.
  std::string previous_chain;
  Duration wait{};
  Progress progress;
};

/// Blocking calls to a gateway's HTTP API, from one thread. An error means that no answer came.
class Client {
 public:
  static Result<Client> create(const io::HttpClientOptions& options);

  /// Answers as soon as the batch is spooled. A file that changes meanwhile is cut short, and so never delivered.
  Result<Answer> submit(const Submission& submission);
  Result<Answer> receipt(std::string_view peer, std::string_view id, Duration wait);
  /// Writes the batch to `file` if the status is 200.
  Result<Answer> download(const Download& download, const Descriptor& file);

  /// For these two, any answer but 2xx is an error.
  Result<boost::json::value> get(std::string target);
  Result<boost::json::value> post(std::string target, const boost::json::value& body);

 private:
  explicit Client(io::BlockingHttpClient http) : http_(std::move(http)) {}
  Result<Answer> call(io::HttpCall call);
  Result<boost::json::value> call_for_success(io::HttpCall call);

  io::BlockingHttpClient http_;
};

/// `/v1/COLLECTION/PEER`.
std::string peer_path(std::string_view collection, std::string_view peer);

}  // namespace relaymesh::bank
