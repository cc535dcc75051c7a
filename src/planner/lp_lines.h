#pragma once

#include <ClpSimplex.hpp>
#include <vector>

namespace relaymesh::planner {

/// Rows or columns of a linear programme, gathered so that Clp takes them in one call.
class LpLines {
 public:
  void put(int place, double element = 1) {
    places_.push_back(place);
    elements_.insert(elements_.end() - 1, element);
  }
  void end(double least, double most, double price = 0) {
    lower_.push_back(least);
    upper_.push_back(most);
    prices_.push_back(price);
    starts_.push_back(static_cast<CoinBigIndex>(places_.size()));
  }
  [[nodiscard]] int size() const { return static_cast<int>(lower_.size()); }

  void add_as_rows(ClpSimplex& simplex) const {
    simplex.addRows(size(), lower_.data(), upper_.data(), starts_.data(), places_.data(), elements_.data());
  }
  void add_as_columns(ClpSimplex& simplex) const {
    simplex.addColumns(size(), lower_.data(), upper_.data(), prices_.data(), starts_.data(), places_.data(),
                       elements_.data());
  }

 private:
  std::vector<double> lower_;
  std::vector<double> upper_;
  std::vector<double> prices_;
  std::vector<CoinBigIndex> starts_{0};
  std::vector<int> places_;
  std::vector<double> elements_{0};  ///< With one to spare, since Clp reads a null pointer as "no matrix".
};

}  // namespace relaymesh::planner
