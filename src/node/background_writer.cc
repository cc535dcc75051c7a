#include "node/background_writer.h"

#include <map>
#include <mutex>
#include <utility>

#include "base/files.h"
#include "io/log.h"

namespace relaymesh::node {

constexpr Duration kRetryAfter = 1s;

struct BackgroundWriter::Queue {
  using Files = std::map<std::filesystem::path, Buffer>;

  /// Returns whether the queue was empty, so that no job is on its way to drain it.
  bool add(const std::filesystem::path& path, Buffer bytes) {
    const std::lock_guard lock(waiting_mutex);
    const bool was_empty = waiting.empty();
    waiting[path] = std::move(bytes);
    return was_empty;
  }

  Files take() {
    const std::lock_guard lock(waiting_mutex);
    return std::exchange(waiting, {});
  }

  /// Returns whether all is written.
  bool drain() {
    const std::lock_guard lock(disk_mutex);
    Files files = take();
    files.merge(std::exchange(failed, {}));
    for (const auto& [path, bytes] : files) {
      const Status written = spares ? spares->replace(path, bytes.view()) : replace_file(path, bytes.view());
      if (!written) {
        io::log_error("write_failed", {{"reason", written.error().message}});
        failed.emplace(path, bytes);
      }
    }
    return failed.empty();
  }

  std::mutex disk_mutex;
  std::optional<SpareFiles> spares;
  Files failed;
  std::mutex waiting_mutex;
  Files waiting;
};

BackgroundWriter::BackgroundWriter(Runtime& runtime, std::optional<SpareFiles> spares)
    : runtime_(runtime), queue_(std::make_shared<Queue>()), retry_timer_(runtime, [this] { drain(); }) {
  queue_->spares = std::move(spares);
}

BackgroundWriter::~BackgroundWriter() { queue_->drain(); }

void BackgroundWriter::write(const std::filesystem::path& path, Buffer bytes) {
  if (queue_->add(path, std::move(bytes))) drain();
}

void BackgroundWriter::drain() {
  const auto written = std::make_shared<bool>();
  runtime_.offload(
      Work::kDisk, [queue = queue_, written] { *written = queue->drain(); }, lifetime_.guard([this, written] {
        if (!*written) retry_timer_.set_within(kRetryAfter);
      }));
}

}  // namespace relaymesh::node
