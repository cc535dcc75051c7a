#pragma once

#include "http/http_client.h"

namespace relaymesh::lab {

/// An `HttpClient` for plain HTTP with a fixed token, and answers of a stated length. libcurl spends more on a small
/// request than a gateway does, and the banks share their machine with the nodes that are being measured.
std::unique_ptr<io::HttpClient> make_lean_client(io::EventLoop& loop, const io::HttpClientOptions& options);

}  // namespace relaymesh::lab
