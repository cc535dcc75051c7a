#pragma once

#include <unordered_map>

#include "base/ids.h"
#include "base/runtime.h"
#include "http/http_server.h"

namespace relaymesh::gateway {

/// An upload or a download, which must not outlive its store.
struct Transfer {
  Transfer() = default;
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  virtual ~Transfer() = default;
};

/// Owns the transfers under way. Others hold one only for the length of a call.
class Transfers {
 public:
  explicit Transfers(Runtime& runtime) : runtime_(runtime) {}

  /// It ends with its request at the latest, whoever answers that, and so gives back its turn and its room.
  void add_upload(NodeId peer, const std::shared_ptr<Transfer>& upload, io::HttpExchange& request) {
    add(peer, upload);
    request.on_answer(lifetime_.guard([this, weak = std::weak_ptr(upload)](int /*status*/) {
      // The answer may come from inside the upload.
      if (!weak.expired()) runtime_.schedule(runtime_.now(), lifetime_.guard([this, weak] { end(weak); }));
    }));
  }
  void add(NodeId peer, std::shared_ptr<Transfer> transfer) {
    const Transfer* key = transfer.get();
    all_.try_emplace(key, peer, std::move(transfer));
  }
  void remove(const Transfer& transfer) { all_.extract(&transfer); }
  /// Removes the transfer when the last copy of the result goes, if it is still there.
  std::shared_ptr<void> lease(const Transfer& transfer) {
    ++leases_;
    return {nullptr, lifetime_.guard([this, weak = std::weak_ptr(all_.at(&transfer).second)](void*) {
              --leases_;
              end(weak);
            })};
  }
  /// Each download that is being sent has one.
  [[nodiscard]] size_t leases() const { return leases_; }

  void end_those_with(const std::function<bool(NodeId)>& is_closing) {
    std::vector<std::shared_ptr<Transfer>> ended;
    for (const auto& [key, entry] : all_) {
      if (is_closing(entry.first)) ended.push_back(entry.second);
    }
    for (const auto& transfer : ended) remove(*transfer);
  }

 private:
  void end(const std::weak_ptr<Transfer>& transfer) {
    if (const auto held = transfer.lock()) remove(*held);
  }

  Runtime& runtime_;
  std::unordered_map<const Transfer*, std::pair<NodeId, std::shared_ptr<Transfer>>> all_;
  size_t leases_ = 0;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
