#include "job.h"

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>
#include <cmath>
#include <numbers>

namespace relaymesh::load {
namespace {

constexpr double kSmallestBatch = 1000;
constexpr double kLargestBatch = 64e6;

std::string text_at(const boost::json::value& object, std::string_view name) {
  return std::string(object.at(name).as_string());
}

Bank parse_bank(const std::string& name, const boost::json::value& fields) {
  Bank bank{{name}};
  const std::string key = boost::algorithm::unhex(text_at(fields, "key"));
  if (key.size() != bank.identity.key.size()) throw std::length_error("a key has the wrong length");
  std::ranges::copy(key, bank.identity.key.begin());
  for (const auto& [number, url] : fields.at("members").as_object())
    bank.members[number] = {std::string(url.as_string()), text_at(fields, "token")};
  return bank;
}

}  // namespace

uint64_t Job::bytes_of(BatchIndex batch) const {
  if (sigma == 0) return static_cast<uint64_t>(median_bytes);
  const auto uniform = [batch](uint64_t seed) {
    return static_cast<double>((lab::noise(seed, batch) >> 11) + 1) * 0x1p-53;
  };
  const double normal = std::sqrt(-2 * std::log(uniform(0x452821e638d01377))) *
                        std::cos(2 * std::numbers::pi * uniform(0xbe5466cf34e90c6c));
  return static_cast<uint64_t>(std::clamp(median_bytes * std::exp(sigma * normal), kSmallestBatch, kLargestBatch));
}

Job parse_job(std::string_view text) {
  const boost::json::value fields = boost::json::parse(text);
  Job job{.warm_seconds = fields.at("warm_seconds").to_number<double>(),
          .seconds = fields.at("seconds").to_number<double>(),
          .threads = std::max<size_t>(1, fields.at("threads").to_number<size_t>()),
          .clients = fields.at("clients").to_number<size_t>(),
          .requests_per_second = fields.at("requests_per_second").to_number<double>(),
          .batches_in_request = fields.at("batches_in_request").to_number<size_t>(),
          .awaits_receipts = fields.at("awaits_receipts").as_bool(),
          .median_bytes = fields.at("median_bytes").to_number<double>(),
          .sigma = fields.at("sigma").to_number<double>()};
  for (const auto& [name, bank] : fields.at("banks").as_object()) job.banks[name] = parse_bank(name, bank);
  for (const boost::json::value& flow : fields.at("flows").as_array())
    job.flows.push_back({text_at(flow, "from"), text_at(flow, "to"), flow.at("weight").to_number<double>()});
  return job;
}

}  // namespace relaymesh::load
