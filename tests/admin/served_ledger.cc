#include "admin/served_ledger.h"

#include "base/codec.h"
#include "node/messages.h"

namespace relaymesh::admin {

void ServedLedger::publish(const network::Map& signed_now) {
  const Buffer bytes = sign(signed_now);
  answers["/v1/map"] = answers[fmt::format("/v1/maps/{}", signed_now.version)] = Writer().raw(bytes.view()).take();
}

node::LedgerPage ServedLedger::page() const {
  return {day,
          1,
          {{{kEast, kOak, 0.01, "oak"}, {50 * kGb, kGb}}, {{kElm, kWest, 0.01, "elm"}, {10 * kGb}}},
          {.series = 7,
           .sequence = 1,
           .previous_day = day,
           .end = node::PageEnd::kClosed,
           .counted_until = day + 24h,
           .counted_from = day},
          1};
}

void ServedLedger::post(NodeId bank, const node::LedgerPage& page, const crypto::Identity* signer) {
  Bytes& answer =
      answers[fmt::format("/v1/ledger/{}?bank={}", node::to_text(page.day), map(1).network.node(bank).name)];
  const Bytes report =
      sign_report(node::ReportKind::kLedgerPage, encode(page), bank, signer != nullptr ? *signer : key(bank));
  answer = Writer().raw(answer).blob(report).take();
}

Result<Bill> ServedLedger::bill(Grouping grouping, std::optional<std::string> carrier, bool with_payload) {
  const auto get = [this](const std::string& target) {
    const bool is_served = !refused.contains(target) && (answers.contains(target) || target.starts_with("/v1/ledger"));
    return Result<Result<Buffer>>(tl::in_place,
                                  is_served ? Result<Buffer>(Buffer::copy_of(answers[target])) : fail("no"));
  };
  RM_ASSIGN(ledger, Ledger::open(get, network::OperatorKeys::only(operator_key.public_key())));
  Bill sum(ledger->map(), grouping, std::move(carrier));
  const auto take = [&](const CheckedPage& checked) {
    sum.add(checked);
    if (with_payload) sum.add_payload(checked);
  };
  RM_ASSIGN(findings, ledger->read(period, now, take, stops));
  return sum;
}

}  // namespace relaymesh::admin
