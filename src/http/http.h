#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

// What the HTTP server and client share.

namespace relaymesh::io {

struct HttpHeaders {
  std::vector<std::pair<std::string, std::string>> fields;

  /// Control characters in the value are replaced, so it cannot end its line.
  HttpHeaders& add(std::string name, std::string value);
  /// The first of that name, in any letter case.
  [[nodiscard]] std::optional<std::string_view> find(std::string_view name) const;
  [[nodiscard]] size_t count(std::string_view name) const;
};

struct HttpResponse {
  int status = 200;
  HttpHeaders headers;  ///< Without Content-Length, when it is to be sent.
  Buffer body;
  /// A server keeps these until the client has been sent the whole answer, or has gone.
  std::vector<std::shared_ptr<const void>> kept;

  static HttpResponse text(int status, std::string_view content_type, std::string_view body);
  static HttpResponse json(int status, std::string_view body) { return text(status, "application/json", body); }
  /// `{"error": code, "message": message}`.
  static HttpResponse error(int status, std::string_view code, std::string_view message);

  [[nodiscard]] std::string_view body_text() const { return as_text(body.view()); }
};

using PieceCallback = std::function<void(Result<Buffer>)>;

/// A body that is fetched piece by piece, as fast as the other side takes it.
struct StreamedBody {
  uint64_t bytes = 0;
  /// Answers with the next piece, now or later, on the same loop. It is not asked again before that, nor once
  /// it has given `bytes`. An error or an empty piece breaks the connection.
  std::function<void(PieceCallback)> next;
};

/// Whether a header or trailer of this name states a digest of the body, in any standard or vendor's form.
bool names_digest(std::string_view name);

/// Makes any text safe as one segment of a path, or as a query's value.
std::string percent_encode(std::string_view text);
std::optional<std::string> percent_decode(std::string_view text);

}  // namespace relaymesh::io
