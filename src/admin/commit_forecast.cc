#include "admin/commit_forecast.h"

#include "network/table.h"

namespace relaymesh::admin {

std::string commits_csv(const network::Network& network, const Bill& by_carrier, double month_so_far) {
  network::TableWriter table(
      {"carrier", "commit_dollars", "used_dollars", "forecast_dollars", "unused_commit_dollars", "payable_dollars"});
  for (const network::Contract& contract : network.contracts()) {
    const auto row = by_carrier.rows().find({.carrier = network::with_plain_spaces(contract.carrier)});
    const double used = row != by_carrier.rows().end() ? row->second.on_the_wire.dollars : 0;
    const double forecast = month_so_far > 0 ? used / month_so_far : 0;
    const double commit = contract.commit_dollars_per_month;
    table.text(contract.carrier);
    for (const double dollars : {commit, used, forecast, std::max(commit - forecast, 0.0), std::max(commit, forecast)})
      table.number(dollars, kDollarDecimals);
    table.end_row();
  }
  return table.csv();
}

}  // namespace relaymesh::admin
