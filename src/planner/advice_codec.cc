#include "planner/advice_codec.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/codec_parts.h"
#include "network/network_files.h"

namespace relaymesh::planner {
namespace {

constexpr uint8_t kVersion = 2;
constexpr size_t kMaxPlansInAdvice = 16;
/// The operator's leave, in place of `optimum_link_bytes`, which no gateway uses. Those up to 0.4.0 would refuse a
/// field of its own.
constexpr double kMayRecode = std::numeric_limits<double>::max();

enum class Content : uint8_t { kAdvice = 'A', kAllocation = 'L' };
enum class VerdictTag : uint8_t { kAdvised, kSlowedByLink, kSlowedByNode, kRefused };

uint32_t read_symbols(Reader& in) { return in.varint(kMaxSymbols); }

void write_advice(Writer& out, const Advice& advice, double link_bytes) {
  out.varint(index(advice.from)).varint(index(advice.to));
  out.real(advice.reserved_mbps).real(advice.optimum_per_gb).real(link_bytes);
  write_list(out, advice.plans, write_plan);
}

Advice read_advice(Reader& in) {
  return {.from = read_node(in),
          .to = read_node(in),
          .reserved_mbps = read_amount(in),
          .optimum_per_gb = read_amount(in),
          .optimum_link_bytes = read_amount(in),
          .plans = read_list(in, kMaxPlansInAdvice, read_plan)};
}

using Unreserved = std::shared_ptr<const Load>;

void write_unreserved(Writer& out, const Unreserved& unreserved) {
  out.varint(unreserved ? unreserved->size() : 0);
  if (!unreserved) return;
  for (const auto& [place, mbps] : *unreserved) {
    out.varint(place.index());
    std::visit([&](auto id) { write_enum(out, id); }, place);
    out.real(mbps);
  }
}

Unreserved read_unreserved(Reader& in) {
  const auto entries = read_list(in, kMaxBusyPlaces, [](Reader& from) {
    const Place place = from.varint(1) == 0 ? Place(read_enum(from, LinkId{network::kMaxLinks})) : read_node(from);
    return std::pair(place, read_amount(from));
  });
  return entries.empty() ? nullptr : std::make_shared<const Load>(entries.begin(), entries.end());
}

void write_verdict(Writer& out, const Verdict& verdict) {
  if (!verdict.advice) {
    write_enum(out, VerdictTag::kRefused);
    write_enum(out, verdict.advice.error().reason);
    write_list(out, verdict.advice.error().cut, write_enum<NodeId>);
    out.real(verdict.advice.error().most_mbps);
    return;
  }
  if (verdict.slowed_by) {
    const bool by_link = std::holds_alternative<LinkId>(*verdict.slowed_by);
    write_enum(out, by_link ? VerdictTag::kSlowedByLink : VerdictTag::kSlowedByNode);
    std::visit([&](auto id) { write_enum(out, id); }, *verdict.slowed_by);
  } else {
    write_enum(out, VerdictTag::kAdvised);
  }
  write_advice(out, *verdict.advice, verdict.advice->optimum_link_bytes);
}

Verdict read_verdict(Reader& in) {
  const VerdictTag tag = read_enum(in, VerdictTag::kRefused);
  if (tag == VerdictTag::kRefused) {
    return {tl::unexpected(
        Refusal{read_enum(in, RefusalReason::kPolicy), read_list(in, network::kMaxNodes, read_node), read_amount(in)})};
  }
  Verdict verdict;
  if (tag == VerdictTag::kSlowedByLink) verdict.slowed_by = read_enum(in, LinkId{network::kMaxLinks});
  if (tag == VerdictTag::kSlowedByNode) verdict.slowed_by = read_node(in);
  verdict.advice = read_advice(in);
  return verdict;
}

Writer start(Content content) {
  Writer out;
  out.fixed(kVersion).fixed(static_cast<uint8_t>(content));
  return out;
}

template <typename ReadBody>
auto decode(ByteView bytes, Content content, ReadBody read_body) -> Result<std::invoke_result_t<ReadBody, Reader&>> {
  Reader in(bytes);
  if (const auto version = in.fixed<uint8_t>(); in.ok() && version != kVersion) {
    return fail("the advice is in format {}, and this program reads format {}", version, kVersion);
  }
  in.require(in.fixed<uint8_t>() == static_cast<uint8_t>(content));
  auto body = read_body(in);
  if (!in.finished()) return fail("the advice is damaged or cut short");
  return body;
}

}  // namespace

void write_plan(Writer& out, const Plan& plan) {
  write_enum(out, plan.kind);
  out.varint(plan.source_symbols);
  write_list(out, plan.links, [](Writer& to, const PlanLink& link) {
    to.varint(index(link.from)).varint(index(link.to)).varint(link.symbols);
  });
  write_list(out, plan.stripes, [](Writer& to, const Stripe& stripe) {
    write_list(to, stripe.route, write_enum<NodeId>);
    to.varint(stripe.symbols);
  });
}

Plan read_plan(Reader& in) {
  const auto read_link = [](Reader& from) { return PlanLink{read_node(from), read_node(from), read_symbols(from)}; };
  const auto read_stripe = [](Reader& from) {
    return Stripe{read_list(from, kMaxPlanRelays + 2, read_node), read_symbols(from)};
  };
  return {.kind = read_enum(in, PlanKind::kRecoded),
          .source_symbols = read_symbols(in),
          .links = read_list(in, kMaxPlanLinks, read_link),
          .stripes = read_list(in, kMaxSymbols, read_stripe)};
}

Bytes encode_advice(std::span<const Advice> advice) {
  Writer out = start(Content::kAdvice);
  write_list(out, advice, [](Writer& to, const Advice& each) {
    write_advice(to, each, each.may_recode ? kMayRecode : each.optimum_link_bytes);
  });
  write_unreserved(out, advice.empty() ? nullptr : advice.front().unreserved);
  return out.take();
}

Result<std::vector<Advice>> decode_advice(ByteView bytes) {
  return decode(bytes, Content::kAdvice, [](Reader& in) {
    std::vector<Advice> all = read_list(in, network::kMaxSessions, read_advice);
    const Unreserved unreserved = read_unreserved(in);
    // A coordinator up to 0.4.0 gives its leave only by advising a recoded plan.
    const bool has_recoded = std::ranges::any_of(all, [](const Advice& advice) {
      return std::ranges::count(advice.plans, PlanKind::kRecoded, &Plan::kind) > 0;
    });
    for (Advice& advice : all) {
      advice.unreserved = unreserved;
      advice.may_recode = std::exchange(advice.optimum_link_bytes, 0) == kMayRecode || has_recoded;
    }
    return all;
  });
}

Bytes encode_allocation(const Allocation& allocation) {
  Writer out = start(Content::kAllocation);
  write_list(out, allocation.verdicts, write_verdict);
  out.real(allocation.stripes_per_gb).real(allocation.stripes_bound_per_gb);
  const auto advised =
      std::ranges::find_if(allocation.verdicts, [](auto& verdict) { return verdict.advice.has_value(); });
  write_unreserved(out, advised == allocation.verdicts.end() ? nullptr : advised->advice->unreserved);
  return out.take();
}

Result<Allocation> decode_allocation(ByteView bytes) {
  return decode(bytes, Content::kAllocation, [](Reader& in) {
    Allocation allocation{read_list(in, network::kMaxSessions, read_verdict), read_amount(in), read_amount(in)};
    const Unreserved unreserved = read_unreserved(in);
    for (Verdict& verdict : allocation.verdicts) {
      if (verdict.advice) verdict.advice->unreserved = unreserved;
    }
    return allocation;
  });
}

}  // namespace relaymesh::planner
