#pragma once

#include <atomic>

#include "http/http_client.h"
#include "lab/banks/payload.h"
#include "lab/board.h"
#include "lab/record.h"

namespace relaymesh::lab {

/// How far the replay has come. Any thread may read it.
struct Progress {
  std::atomic<uint64_t> acknowledged = 0;
  std::atomic<uint64_t> read = 0;  ///< Entries, and pieces of them.
  std::atomic<uint64_t> receipt_bytes = 0;
};

/// What all the banks are to play.
struct Script {
  const Workload& workload;
  const Board& board;
  PayloadKind payload;
  /// When they give up.
  double deadline_ms;
};

/// What the sending or receiving end of a session works with, on one thread.
struct BankContext : Script {
  Runtime& runtime;
  io::HttpClient& gateway;
  Progress& progress;
};

}  // namespace relaymesh::lab
