#include "node/messages.h"

#include "base/codec_parts.h"
#include "planner/advice_codec.h"

namespace relaymesh::node {
namespace {

constexpr uint8_t kFormatVersion = 1;

Status check_format(Reader& in, std::string_view what) {
  const auto format = in.fixed<uint8_t>();
  if (format == kFormatVersion) return {};
  return fail("the {} is in format {}, and this program reads only format {}", what, format, kFormatVersion);
}

std::string_view purpose_of(ReportKind kind) {
  constexpr std::array<std::string_view, 3> kPurposes{"relaymesh status 2", "relaymesh ledger page",
                                                      "relaymesh accusation"};
  return kPurposes.at(static_cast<size_t>(kind));
}

Bytes signed_part(NodeId bank, ByteView body) { return Writer().varint(index(bank)).raw(crypto::sha256(body)).take(); }

}  // namespace

Bytes encode(const AdviceMessage& message) {
  return Writer().fixed(kFormatVersion).raw(message.planning_digest).raw(planner::encode_advice(message.advice)).take();
}

Result<AdviceMessage> decode_advice_message(ByteView bytes) {
  if (bytes.size() > kMaxMessageBytes) return fail("the advice is over the limit of {} bytes", kMaxMessageBytes);
  Reader in(bytes);
  RM_TRY(check_format(in, "advice"));
  AdviceMessage message{.planning_digest = in.array<32>()};
  RM_ASSIGN(message.advice, planner::decode_advice(in.rest()));
  return message;
}

uint64_t advice_tag(ByteView bytes) {
  const crypto::Digest digest = crypto::sha256(bytes);
  return Reader(digest).fixed<uint64_t>();
}

Bytes sign_report(ReportKind kind, ByteView body, NodeId bank, const crypto::Identity& key) {
  Writer out;
  out.fixed(kFormatVersion).varint(index(bank)).raw(key.public_key());
  return out.raw(key.sign(purpose_of(kind), signed_part(bank, body))).raw(body).take();
}

Result<Report> open_report(ReportKind kind, ByteView bytes) {
  Reader in(bytes);
  RM_TRY(check_format(in, "report"));
  Report report{.bank = read_node(in), .signer = in.array<32>()};
  const crypto::Signature signature = in.array<64>();
  report.body = in.rest();
  if (!in.ok() || !crypto::verify(report.signer, purpose_of(kind), signed_part(report.bank, report.body), signature)) {
    return fail("the report's signature does not match: it is damaged or altered");
  }
  return report;
}

}  // namespace relaymesh::node
