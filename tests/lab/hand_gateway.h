#pragma once

#include "http/http_client.h"

namespace relaymesh::lab {

/// It answers only when told to.
struct HandGateway final : io::HttpClient {
  void call(io::HttpCall call, Callback done) override { calls.emplace_back(call.target, std::move(done)); }
  void answer(size_t call, int status) { std::exchange(calls.at(call).second, {})(io::HttpResponse{.status = status}); }

  std::vector<std::pair<std::string, Callback>> calls;
};

}  // namespace relaymesh::lab
