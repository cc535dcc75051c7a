#pragma once

#include "gateway/call.h"

namespace relaymesh::gateway {

/// Admits and routes the requests under `/v1`, as docs/openapi.json describes them. Destroy the server first.
class Api {
 public:
  Api(Gateway& gateway, std::string token) : state_{gateway}, token_(std::move(token)) {}

  void handle(io::HttpExchangePtr exchange);
  [[nodiscard]] const RefusalCounts& refusals() const { return state_.refusals; }

 private:
  ApiState state_;
  std::string token_;
};

}  // namespace relaymesh::gateway
