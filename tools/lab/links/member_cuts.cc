#include "lab/links/member_cuts.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kTimeout = 1s;

class CutNetwork final : public group::Network {
 public:
  CutNetwork(std::unique_ptr<group::Network> network, std::span<const NodeSlot> members, const NodeSlot& self)
      : network_(std::move(network)), members_(members), self_(self) {}

  void set_members(const std::vector<group::Listing>& others) override { network_->set_members(others); }
  void send(group::MemberId to, group::Parcel message) override {
    const bool is_cut = self_.cut || (to - 1U < members_.size() && members_[to - 1].cut);
    if (!is_cut) network_->send(to, std::move(message));
  }
  [[nodiscard]] Duration wait_to_send(group::MemberId to) const override { return network_->wait_to_send(to); }

 private:
  std::unique_ptr<group::Network> network_;
  std::span<const NodeSlot> members_;
  const NodeSlot& self_;
};

class CutRegister final : public group::Register {
 public:
  CutRegister(std::unique_ptr<group::Register> shared, Runtime& runtime, const NodeSlot& self)
      : shared_(std::move(shared)), runtime_(runtime), self_(self) {}

  void get(std::string key, std::function<void(Result<Value>)> done) override {
    self_.cut ? time_out(std::move(done)) : shared_->get(std::move(key), std::move(done));
  }
  void swap(std::string key, Value expected, Bytes value, std::function<void(Result<bool>)> done) override {
    self_.cut ? time_out(std::move(done))
              : shared_->swap(std::move(key), std::move(expected), std::move(value), std::move(done));
  }

 private:
  template <typename Done>
  void time_out(Done done) {
    runtime_.schedule(runtime_.now() + kTimeout,
                      lifetime_.guard([done = std::move(done)] { done(fail("the lab has cut this member off")); }));
  }

  std::unique_ptr<group::Register> shared_;
  Runtime& runtime_;
  const NodeSlot& self_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<group::Network> with_cuts(std::unique_ptr<group::Network> network, const Board& board, NodeId first,
                                          const NodeSlot& self) {
  return std::make_unique<CutNetwork>(std::move(network), board.nodes().subspan(index(first)), self);
}

std::unique_ptr<group::Register> with_cuts(std::unique_ptr<group::Register> shared, Runtime& runtime,
                                           const NodeSlot& self) {
  return std::make_unique<CutRegister>(std::move(shared), runtime, self);
}

}  // namespace relaymesh::lab
