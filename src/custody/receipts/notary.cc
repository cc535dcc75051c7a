#include "custody/receipts/notary.h"

namespace relaymesh::custody {
namespace {

bool counts_in(const network::Map& map, const Statement& said, const Signed& signed_by) {
  const std::optional<crypto::PublicKey> signer = said.signer(map, signed_by);
  const std::optional<NodeId> bank = map.network.find_node(said.bank());
  return signer && bank && map.enrolment(*bank).standing(*signer) != network::KeyStanding::kRevoked;
}

}  // namespace

Statement Notary::statement(StatementKind claim, const Head& head) const {
  const std::string& self = context_.books->owner();
  return book_.side() == Side::kOutbox ? Statement{claim, self, book_.peer(), head, book_.channel()}
                                       : Statement{claim, book_.peer(), self, head, book_.channel()};
}

const network::Enrolment& Notary::enrolment(std::string_view bank) const {
  static const network::Enrolment none;
  const std::optional<NodeId> node = context_.map->network.find_node(bank);
  return node ? context_.map->enrolment(*node) : none;
}

Signed Notary::sign(StatementKind claim, const Head& head) const {
  if (const std::optional<Claimed>& ready = prepared_.stored;
      ready && *ready == Claimed{claim, head, ready->signed_by} && ready->signed_by.epoch == epoch()) {
    return ready->signed_by;
  }
  return statement(claim, head).sign(key(), epoch(), context_.runtime.wall_time());
}

bool Notary::is_genuine(StatementKind claim, const Head& head, const Signed& signed_by) const {
  return std::ranges::count(prepared_.genuine, Claimed{claim, head, signed_by}) > 0 ||
         counts_in(*context_.map, statement(claim, head), signed_by);
}

void Notary::prepare(std::vector<Claimed> to_check, std::optional<Head> to_store, Task then) {
  const auto work = std::make_shared<Prepared>(Prepared{std::move(to_check)});
  if (to_store) work->stored = {StatementKind::kStored, *to_store, {.epoch = epoch()}};
  const Statement banks = statement({}, {});
  Task job = [work, from = std::string(banks.from), to = std::string(banks.to), channel = book_.channel(),
              map = context_.map, key = key(), now = context_.runtime.wall_time()] {
    std::erase_if(work->genuine, [&](const Claimed& one) {
      return !counts_in(*map, {one.claim, from, to, one.head, channel}, one.signed_by);
    });
    if (std::optional<Claimed>& own = work->stored)
      own->signed_by = Statement{own->claim, from, to, own->head, channel}.sign(key, own->signed_by.epoch, now);
  };
  context_.runtime.offload(
      Work::kCompute, std::move(job),
      lifetime_.guard([this, work, map = context_.map, key = public_key(), then = std::move(then)] {
        if (map == context_.map && key == public_key()) prepared_ = std::move(*work);
        then();
        prepared_ = {};
      }));
}

bool Notary::is_known(const Head& head, const SignedHead& signatures) const {
  return signatures.sent && statement(StatementKind::kStored, head).signer(*context_.map, signatures.stored) &&
         statement(StatementKind::kSent, head).signer(*context_.map, *signatures.sent);
}

bool Notary::is_current(StatementKind claim, const Head& head, const Signed& signed_by) const {
  return statement(claim, head).is_signed_by(public_key(), signed_by);
}

bool Notary::is_genuine(const Head& head, const SignedHead& signatures) const {
  return signatures.sent && is_genuine(StatementKind::kSent, head, *signatures.sent) &&
         is_genuine(StatementKind::kStored, head, signatures.stored);
}

Read<std::optional<Receipt>> Notary::receipt(uint64_t seq, uint64_t through) const {
  Read<std::optional<Receipt>> receipt = bare_receipt(seq, through);
  if (receipt && *receipt) {
    RM_ASSIGN((*receipt)->stopped, book_.chain().stopped(seq - 1, (*receipt)->head_seq));
  }
  return receipt;
}

Read<std::optional<Receipt>> Notary::bare_receipt(uint64_t seq, uint64_t through) const {
  const History& chain = book_.chain();
  RM_ASSIGN(const std::optional<SignedHead> first, chain.head_over(seq));
  if (!first || first->seq > through) return std::nullopt;
  const SignedHead* head = &*first;
  RM_ASSIGN(Head signed_for, chain.head(head->seq));
  // The first head over a batch has the truest times, but the newest is signed again after a change of keys.
  const bool may_be_revoked =
      !enrolment(book_.peer()).revocations.empty() || !enrolment(context_.books->owner()).revocations.empty();
  std::optional<SigningTime> first_stored_at;
  if (const SignedHead* newest = may_be_revoked ? book_.newest_head(through) : nullptr;
      newest != nullptr && !is_genuine(signed_for, *head)) {
    RM_ASSIGN(const Head later, chain.head(newest->seq));
    if (is_genuine(later, *newest)) {
      first_stored_at = std::exchange(head, newest)->stored.time;
      signed_for = later;
    }
  }
  const Statement said = statement(StatementKind::kStored, signed_for);
  RM_ASSIGN(const EntryPtr entry, chain.at(seq));
  RM_ASSIGN(std::vector<ProofStep> proof, chain.prove(seq, head->seq));
  RM_ASSIGN(const Stops earlier_stops, chain.stops(seq - 1));
  return Receipt{.from = std::string(said.from),
                 .to = std::string(said.to),
                 .id = entry->label.id,
                 .name = entry->label.name,
                 .seq = seq,
                 .bytes = entry->label.bytes,
                 .sha256 = entry->label.sha256,
                 .chain = entry->chain,
                 .proof = std::move(proof),
                 .head_seq = head->seq,
                 .other_links = said.head.other_links,
                 .stored = head->stored,
                 .sent = head->sent,
                 .first_stored_at = first_stored_at,
                 .channel = book_.channel(),
                 .details = entry->label.details,
                 .earlier_stops = earlier_stops};
}

}  // namespace relaymesh::custody
