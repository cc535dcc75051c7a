#include "lab/links/member_cuts.h"

#include <deque>

namespace relaymesh::lab {
namespace {

constexpr Duration kTimeout = 1s;

class CutNetwork final : public group::Network {
 public:
  CutNetwork(std::unique_ptr<group::Network> network, Runtime& runtime, std::span<const NodeSlot> members,
             uint32_t self, const Sites& sites)
      : network_(std::move(network)),
        runtime_(runtime),
        members_(members),
        self_(self),
        sites_(sites),
        timer_(runtime, [this] { send_due(); }) {}

  void set_members(const std::vector<group::Listing>& others) override { network_->set_members(others); }
  void send(group::MemberId to, group::Parcel message) override {
    const bool is_near = sites_.site_of(to) == sites_.site_of(self_);
    const bool is_cut = members_[self_ - 1].cut;
    const bool other_is_cut = to - 1U < members_.size() && members_[to - 1].cut;
    if (is_near && sites_.count != 0 ? is_cut != other_is_cut : is_cut || other_is_cut) return;
    if (is_near || sites_.latency_ms == 0) return network_->send(to, std::move(message));
    on_the_way_.push_back({runtime_.now() + from_ms(sites_.latency_ms), to, std::move(message)});
    timer_.set_by(on_the_way_.front().due);
  }
  [[nodiscard]] Duration wait_to_send(group::MemberId to) const override { return network_->wait_to_send(to); }

 private:
  struct Delayed {
    Instant due;
    group::MemberId to = 0;
    group::Parcel message;
  };

  void send_due() {
    for (; !on_the_way_.empty() && on_the_way_.front().due <= runtime_.now(); on_the_way_.pop_front())
      network_->send(on_the_way_.front().to, std::move(on_the_way_.front().message));
    if (!on_the_way_.empty()) timer_.set_by(on_the_way_.front().due);
  }

  std::unique_ptr<group::Network> network_;
  Runtime& runtime_;
  std::span<const NodeSlot> members_;
  uint32_t self_;
  Sites sites_;
  std::deque<Delayed> on_the_way_;
  Timer timer_;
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
  [[nodiscard]] Condition condition() const override { return self_.cut ? Condition{kCutOff} : shared_->condition(); }

 private:
  static constexpr const char* kCutOff = "the lab has cut this member off";

  template <typename Done>
  void time_out(Done done) {
    runtime_.schedule(runtime_.now() + kTimeout,
                      lifetime_.guard([done = std::move(done)] { done(fail("{}", kCutOff)); }));
  }

  std::unique_ptr<group::Register> shared_;
  Runtime& runtime_;
  const NodeSlot& self_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<group::Network> with_cuts(std::unique_ptr<group::Network> network, Runtime& runtime, const Board& board,
                                          NodeId slot, uint32_t member, const Sites& sites) {
  return std::make_unique<CutNetwork>(std::move(network), runtime, board.nodes().subspan(index(slot) + 1 - member),
                                      member, sites);
}

std::unique_ptr<group::Register> with_cuts(std::unique_ptr<group::Register> shared, Runtime& runtime,
                                           const NodeSlot& self) {
  return std::make_unique<CutRegister>(std::move(shared), runtime, self);
}

}  // namespace relaymesh::lab
