// What a sender, a relay and a receiver pay for each generation, on the shapes that plans use.
#include <fmt/core.h>

#include <numeric>

#include "coding/decoder.h"
#include "coding/encoder.h"
#include "crypto/gcm.h"
#include "timing.h"

namespace relaymesh::bench {
namespace {

struct Plan {
  std::vector<coding::Checker> checkers;
  std::vector<coding::Output> outputs;
};

/// `links` chains of `own` relays, which all lead into one chain of `shared` nodes.
Plan chains(uint16_t links, uint16_t own, uint16_t shared, uint32_t symbols_per_link, Random& random) {
  Plan plan;
  const uint16_t first_shared = links * own;
  for (uint16_t node = 0; node < first_shared + shared; ++node) {
    std::vector<uint16_t> covers;
    for (uint16_t later = node + 1; later < first_shared + shared; ++later) {
      if (later >= first_shared || later / own == node / own) covers.push_back(later);
    }
    plan.checkers.push_back({coding::TagKey(random.array<32>()), covers});
    covers.insert(covers.begin(), node);
    if (node < first_shared && node % own == 0) plan.outputs.push_back({symbols_per_link, covers});
  }
  return plan;
}

void measure(const char* name, const Plan& plan, coding::Geometry geometry, Random& random) {
  const Buffer source = noise(size_t{geometry.source_symbols} * geometry.symbol_bytes, random);
  const Buffer header = noise(32, random);
  const auto encode = [&] {
    return coding::encode(source, geometry, header.view(), plan.checkers, plan.outputs, random);
  };
  const std::vector<coding::Symbols> sent = encode();
  const auto seconds = median_seconds({encode, [&] { RM_CHECK(plan.checkers[0].key.verify(header.view(), sent[0])); },
                                       [&] { RM_CHECK(coding::decode(std::span(sent).subspan(1)).has_value()); }});
  fmt::print("{} {:2} x {:6} B", name, geometry.source_symbols, geometry.symbol_bytes);
  const std::array bytes{source.size(), sent[0].payload.size(), source.size()};
  for (size_t i = 0; i < bytes.size(); ++i) {
    fmt::print("  {:8.2f} us {:5.1f} GB/s", seconds[i] * 1e6, static_cast<double>(bytes[i]) / seconds[i] / 1e9);
  }
  fmt::print("\n");
}

void measure_gcm(const char* name, const crypto::Gcm* gcm, Random& random) {
  if (gcm == nullptr) return;
  for (const size_t size : {100, 4096, 262144}) {
    const Buffer text = noise(size, random);
    const std::array pieces{text.view()};
    Bytes out(size);
    const auto seconds = median_seconds({[&] { gcm->encrypt({}, {}, pieces, out.data()); }});
    fmt::print("{:9} {:6} B: GCM {:5.2f} GB/s\n", name, size, static_cast<double>(size) / seconds[0] / 1e9);
  }
}

}  // namespace
}  // namespace relaymesh::bench

int main() {
  using namespace relaymesh;
  Random random = Random::from_seed(1);
  fmt::print("{:21}{:>24}{:>24}{:>24}\n", "", "encode and tag", "verify one link", "decode, one link lost");
  for (const uint32_t k : {1, 3}) {
    for (const uint32_t bytes : {500, 4000, 131072})
      bench::measure("stripes", bench::chains(k + 1, 4, 1, 1, random), {k, bytes}, random);
  }
  for (const coding::Geometry geometry :
       {coding::Geometry{6, 21846, true}, {12, 21846, true}, {12, 87382, true}, {24, 87382, true}}) {
    bench::measure("recoded", bench::chains(3, 2, 24, geometry.source_symbols / 2, random), geometry, random);
  }
  const crypto::Key key = random.array<32>();
  fmt::print("new tag key: {:.2f} us\n", bench::median_seconds({[&] { coding::TagKey{key}; }})[0] * 1e6);
  bench::measure_gcm("OpenSSL", crypto::Gcm::from_openssl(key).get(), random);
  bench::measure_gcm("ipsec-mb", crypto::Gcm::from_ipsec_mb(key).get(), random);
  bench::measure_gcm("VAES-256", crypto::Gcm::from_vaes(key).get(), random);
}
