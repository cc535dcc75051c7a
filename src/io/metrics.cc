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
  std::string& family = families_[std::string(name)];
  if (family.empty()) family = fmt::format("# HELP relaymesh_{0} {1}\n# TYPE relaymesh_{0} {2}\n", name, help, type);
  family += fmt::format("relaymesh_{}", name);
  char separator = '{';
  for (const auto& [label, text] : labels) {
    family += fmt::format("{}{}=\"{}\"", separator, label, escape_label(text));
    separator = ',';
  }
  family += fmt::format("{} {}\n", separator == ',' ? "}" : "", value);
}

std::string Metrics::text() const {
  std::string page;
  for (const auto& [name, family] : families_) page += family;
  return page;
}

}  // namespace relaymesh::io
