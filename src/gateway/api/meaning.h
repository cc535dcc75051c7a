#pragma once

#include "http/http_server.h"

namespace relaymesh::gateway {

/// What one operation honours, of all that could change the meaning of a request.
struct Honoured {
  std::vector<std::string_view> parameters;
  std::vector<std::string_view> headers;
  bool digests = false;
  bool forms = false;
};

/// Names the first parameter or header that changes the request's meaning, and that the operation would ignore.
Status check_meaning(const io::HttpRequest& request, const Honoured& honoured, bool names_a_peer = false);

}  // namespace relaymesh::gateway
