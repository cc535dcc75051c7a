#include "protocol/sending/launcher.h"

#include "protocol/work.h"

namespace relaymesh::protocol {

std::shared_ptr<const Draft> Launcher::launch(const std::shared_ptr<LivePlan>& plan, Generation generation) {
  Runtime& runtime = session_.context.runtime;
  const Instant now = runtime.now();
  const size_t body_bytes = generation.body.size();
  const size_t bytes =
      generation.partial ? size_t{generation.fill_in} * generation.partial->header.geometry.symbol_bytes : body_bytes;
  const wire::GenerationHeader header{
      plan->take_number(now), plan->coder->geometry_for(generation.prefix.size() + bytes + generation.trailer.size()),
      generation.patience, generation.resent,
      static_cast<uint32_t>(plan->layout.plan.recoded ? (now - plan->signed_at) / 1ms : 0)};
  session_.services.meter.count_generation(session_.peer, *plan, header, bytes,
                                           generation.resent ? Meter::Use::kResend : Meter::Use::kData);
  auto random = std::make_shared<Random>(runtime.random().fork());
  auto draft =
      std::make_shared<const Draft>(Draft{plan->coder, plan->id(), header, crypto::SaltedAead::draw_salt(*random),
                                          std::exchange(generation.prefix, {}), bytes, generation.trailer});
  coding_bytes_ += bytes;
  const auto coding = coding_.insert(coding_.end(), plan);
  run_coding(
      runtime, body_bytes,
      [draft, made = std::move(generation), random] {
        return draft->code(made.partial ? made.partial->fill_in(made.body, made.fill_in) : made.body, *random);
      },
      lifetime_.guard([this, header, bytes, coding](std::vector<coding::Symbols> outputs) {
        coding_bytes_ -= bytes;
        (*coding)->station().emit(header, std::move(outputs));
        coding_.erase(coding);
      }));
  return draft;
}

}  // namespace relaymesh::protocol
