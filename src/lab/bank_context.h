#pragma once

#include <atomic>

#include "io/http_client.h"
#include "lab/board.h"
#include "lab/payload.h"
#include "lab/record.h"

namespace relaymesh::lab {

/// How far the replay has come. Any thread may read it.
struct Progress {
  std::atomic<uint64_t> acknowledged = 0;
  std::atomic<uint64_t> read = 0;
};

/// What the sending or receiving end of a session works with, on one thread.
struct BankContext {
  Runtime& runtime;
  io::HttpClient& gateway;
  const Workload& workload;
  const Board& board;
  PayloadKind payload;
  Progress& progress;
};

}  // namespace relaymesh::lab
