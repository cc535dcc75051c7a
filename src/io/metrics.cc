#include "io/metrics.h"

#include <fmt/core.h>

namespace relaymesh::io {
namespace {

std::string escape_label(std::string_view value) {
  std::string escaped;
  for (const char c : value) {
    if (c == '\\' || c == '"' || c == '\n') escaped += '\\';
    escaped += c == '\n' ? 'n' : c;
  }
  return escaped;
}

/// `more` is written out already.
std::string label_list(Metrics::Labels labels, std::string more = {}) {
  std::string list;
  for (const auto& [label, text] : labels)
    list += fmt::format("{}{}=\"{}\"", list.empty() ? '{' : ',', label, escape_label(text));
  if (!more.empty()) list += (list.empty() ? '{' : ',') + std::move(more);
  return list.empty() ? list : list + '}';
}

}  // namespace

void Metrics::counter(std::string_view name, std::string_view help, double value, Labels labels) {
  family("counter", name, help).add(label_list(labels), value);
}

void Metrics::gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  family("gauge", name, help).add(label_list(labels), value);
}

void Metrics::histogram(std::string_view name, std::string_view help, std::span<const double> bounds,
                        std::span<const uint64_t> counts, double sum, Labels labels) {
  Family& samples = family("histogram", name, help);
  double within = 0;
  for (size_t place = 0; place < counts.size(); ++place) {
    within += static_cast<double>(counts[place]);
    const std::string bound = place < bounds.size() ? fmt::format("le=\"{}\"", bounds[place]) : "le=\"+Inf\"";
    samples.add("_bucket" + label_list(labels, bound), within);
  }
  samples.add("_sum" + label_list(labels), sum);
  samples.add("_count" + label_list(labels), within);
}

Metrics::Family& Metrics::family(std::string_view type, std::string_view name, std::string_view help) {
  Family& found = families_[std::string(name)];
  if (found.heading.empty())
    found.heading = fmt::format("# HELP relaymesh_{0} {1}\n# TYPE relaymesh_{0} {2}\n", name, help, type);
  return found;
}

void Metrics::Family::add(const std::string& labels, double value) {
  const auto [place, is_new] = places.try_emplace(labels, samples.size());
  is_new ? void(samples.emplace_back(labels, value)) : void(samples[place->second].second += value);
}

void Metrics::add(const Metrics& other) {
  for (const auto& [name, theirs] : other.families_) {
    Family& family = families_[name];
    family.heading = theirs.heading;
    for (const auto& [labels, value] : theirs.samples) family.add(labels, value);
  }
}

std::string Metrics::text() const {
  std::string page;
  for (const auto& [name, family] : families_) {
    page += family.heading;
    for (const auto& [labels, value] : family.samples) page += fmt::format("relaymesh_{}{} {}\n", name, labels, value);
  }
  return page;
}

}  // namespace relaymesh::io
