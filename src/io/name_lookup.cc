#include "io/name_lookup.h"

#include <mutex>

#include "base/threads.h"

namespace relaymesh::io {

struct NameLookup::Mailbox {
  void post(Result<std::vector<SocketAddress>> found) {
    const std::lock_guard lock(mutex);
    if (loop == nullptr) return;
    loop->post([callback = std::exchange(callback, nullptr), found = std::move(found)] { callback(found); });
  }

  std::mutex mutex;
  EventLoop* loop = nullptr;
  Callback callback;
};

NameLookup::NameLookup(EventLoop& loop, const std::string& address, Callback callback)
    : mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->loop = &loop;
  mailbox_->callback = lifetime_.guard(std::move(callback));
  if (auto numeric = resolve(address, Lookup::kNumericOnly)) {
    mailbox_->post(std::move(numeric));
    return;
  }
  const Status started = start_loose_thread(
      "looking up " + address, [mailbox = mailbox_, address] { mailbox->post(resolve(address, Lookup::kNames)); });
  if (!started) mailbox_->post(tl::unexpected(started.error()));
}

NameLookup::~NameLookup() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->loop = nullptr;
  mailbox_->callback = nullptr;
}

}  // namespace relaymesh::io
