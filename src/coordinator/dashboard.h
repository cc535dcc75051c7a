#pragma once

#include "http/http_server.h"

namespace relaymesh::coordinator {

/// The page, style or script that the request asks for. They hold no data, so they need no token.
std::optional<io::HttpResponse> dashboard_file(const io::HttpRequest& request);

}  // namespace relaymesh::coordinator
