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

}  // namespace

void Metrics::counter(std::string_view name, std::string_view help, double value, Labels labels) {
  add("counter", name, help, value, labels);
}

void Metrics::gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  add("gauge", name, help, value, labels);
}

void Metrics::add(std::string_view type, std::string_view name, std::string_view help, double value, Labels labels) {
  Family& family = families_[std::string(name)];
  if (family.heading.empty())
    family.heading = fmt::format("# HELP relaymesh_{0} {1}\n# TYPE relaymesh_{0} {2}\n", name, help, type);
  std::string list;
  for (const auto& [label, text] : labels)
    list += fmt::format("{}{}=\"{}\"", list.empty() ? '{' : ',', label, escape_label(text));
  family.add(list.empty() ? list : list + '}', value);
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
