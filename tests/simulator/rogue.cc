#include "simulator/rogue.h"

namespace relaymesh::simulator {
namespace {

using adversary::Misbehaviour;

constexpr uint64_t kTrueBatches = 3;
constexpr size_t kRogueBatchBytes = 40'000;
/// What an honest bank's own session to this one may cost on all links: those batches, then handshakes and probes.
constexpr double kLedgerBytes = 2e6;
constexpr double kLedgerBytesPerSecond = 50e3;
/// Of those, for control messages in both directions. Bad relays add probes, which are not this bank's doing.
constexpr double kControlBytes = 300e3;
constexpr double kControlBytesPerSecond = 20e3;

}  // namespace

Rogue::Rogue(testing::VirtualMesh& mesh, Fleet& fleet, NodeId self, Log& log)
    : fleet_(fleet), log_(log), process_(mesh.spawn(self)), disk_(mesh.time.random().next()) {
  const network::Credentials& credentials = mesh.credentials(self);
  custody_ = custody::Custody::open(process_, disk_.mount(), mesh.map(), credentials).value();
  bank_ = adversary::BadBank::create(process_, process_, process_, *this, mesh.map(), credentials);
  endpoint_ =
      protocol::Endpoint::create(process_, process_, *bank_, mesh.map(), credentials, fleet.settings().endpoint);
  process_.start(*endpoint_);
  timer_.set_after(1s);
}

void Rogue::submit(custody::Custody& custody, NodeId to, uint64_t number) {
  auto upload = custody.begin_upload(to, {fmt::format("true-{}", number)});
  if (!upload) return;
  std::unique_ptr<custody::Upload>& kept = uploads_.emplace_back(std::move(*upload));
  kept->write(Buffer::copy_of(Bytes(kRogueBatchBytes, number)),
              [this, &custody, &kept](const custody::Outcome<void>& written) {
                if (written) process_.post([&] { custody.submit(std::move(kept), 0s, [](const auto&) {}); });
              });
}

void Rogue::change_tactic() {
  Random& random = process_.random();
  timer_.set_after(500ms + Duration(random.below(2'000'000)));
  if (!std::exchange(has_submitted_, true)) {
    for (const NodeId bank : kBanks) {
      for (uint64_t number = 1; number <= kTrueBatches; ++number) {
        submit(*custody_, bank, number);
        submit(*fleet_.gateway(bank)->custody, process_.id(), number);
      }
    }
    return timer_.set_after(Duration(random.below(1'000'000)));
  }
  constexpr std::array kTactics{Misbehaviour::kForgeHistory, Misbehaviour::kForgeHistory, Misbehaviour::kExhaust,
                                Misbehaviour::kHog, Misbehaviour::kPester};
  const Misbehaviour tactic = kTactics[calm_ ? 0 : random.below(kTactics.size())];
  log_.note("FAULT the bank {} turns to {}", index(process_.id()), name(tactic));
  bank_->set_misbehaviour(tactic);
}

void Rogue::check() {
  const NodeId self = process_.id();
  bool had_bad_relay = false;
  for (size_t node = kBanks.size(); node < index(self); ++node)
    had_bad_relay = had_bad_relay || fleet_.was_ever_bad(static_cast<NodeId>(node));
  for (const NodeId bank : kBanks) {
    Gateway& gateway = *fleet_.gateway(bank);
    const custody::OutboxStats outbox = gateway.custody->outbox_stats(self);
    log_.demand(outbox.last_seq <= kTrueBatches && outbox.batches_to_fetch == 0, Property::kBystander,
                "{} took {} batches for its own, and sent only {}", index(bank), outbox.last_seq, kTrueBatches);
    const custody::InboxStats inbox = gateway.custody->inbox_stats(self);
    log_.demand(inbox.last_seq <= kTrueBatches && inbox.collected_seq == 0, Property::kBystander,
                "{} has {} batches of {} that were sent, and {} as collected though it collected none", index(bank),
                inbox.last_seq, kTrueBatches, inbox.collected_seq);

    uint64_t& billed = ledger_bytes_[index(bank)];
    for (const protocol::LinkUsage& usage : gateway.endpoint->take_usage()) {
      if (usage.peer != gateway.peer) billed += usage.bytes;
    }
    const double seconds = to_seconds(log_.now() - start_);
    const double control_bytes = gateway.endpoint->session(self).bytes.control;
    log_.demand(had_bad_relay || control_bytes <= kControlBytes + kControlBytesPerSecond * seconds,
                Property::kBystander, "the bad bank has put {} bytes of control messages on the account of {}",
                control_bytes, index(bank));
    log_.demand(static_cast<double>(billed) <= kLedgerBytes + kLedgerBytesPerSecond * seconds, Property::kBystander,
                "the bad bank has put {} bytes on the ledger of {}", billed, index(bank));
  }
}

}  // namespace relaymesh::simulator
