#include "protocol/receiving/responder.h"

#include <boost/container_hash/hash.hpp>

namespace relaymesh::protocol {
namespace {

constexpr size_t kBudgets = 32;
constexpr double kAnswersPerSecond = 5;
constexpr double kAnswersAtOnce = 8;

}  // namespace

Responder::Responder(NodeContext& context, NodeId sender, wire::Incarnation incarnation)
    : context_(context),
      sender_(sender),
      incarnation_(incarnation),
      secret_(context.runtime.random().array<32>()),
      budgets_(kBudgets, {kAnswersPerSecond, kAnswersAtOnce}) {}

const HalfOpen* Responder::answer(const wire::Hello& hello, const wire::Route& route) {
  if (last_answer_ && last_answer_->hello == hello) return &*last_answer_;
  if (!budgets_[boost::hash_value(route) % kBudgets].take(context_.now())) {
    context_.tally.drop(Drop::kOverBudget);
    return nullptr;
  }
  auto answer = answer_hello(context_.keyring, sender_, hello, {incarnation_, retirements_.current()}, secret_);
  if (!answer) {
    context_.tally.drop(Drop::kBadMac);
    return nullptr;
  }
  return &last_answer_.emplace(std::move(*answer));
}

void Responder::confirm(const Epoch& epoch, const std::optional<crypto::Signature>& succession) {
  retirements_.on_confirmed(context_.keyring, sender_, epoch, succession);
  secret_ = context_.runtime.random().array<32>();
  last_answer_.reset();
}

}  // namespace relaymesh::protocol
