#pragma once

#include <initializer_list>
#include <map>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

namespace relaymesh::io {

/// Builds a page of Prometheus text. Samples may be added in any order, and those with the same name and labels are
/// summed. Names get the prefix `relaymesh_`.
class Metrics {
 public:
  using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;
  static constexpr std::string_view kContentType = "text/plain; version=0.0.4; charset=utf-8";

  /// The name ends in `_total`.
  void counter(std::string_view name, std::string_view help, double value, Labels labels = {});
  void gauge(std::string_view name, std::string_view help, double value, Labels labels = {});
  /// `counts` has the samples by the first bound that each is within, and then the rest.
  void histogram(std::string_view name, std::string_view help, std::span<const double> bounds,
                 std::span<const uint64_t> counts, double sum, Labels labels = {});

  void add(const Metrics& other);

  [[nodiscard]] std::string text() const;

 private:
  struct Family {
    void add(const std::string& labels, double value);

    std::string heading;
    std::vector<std::pair<std::string, double>> samples;
    std::unordered_map<std::string, size_t> places;
  };

  Family& family(std::string_view type, std::string_view name, std::string_view help);

  std::map<std::string, Family> families_;
};

}  // namespace relaymesh::io
