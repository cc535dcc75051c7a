#include "planner/drawing.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "planner/thinnest_cut.h"

namespace relaymesh::planner {
namespace {

constexpr double kColumnWidth = 150;
constexpr double kRowHeight = 52;
constexpr double kMargin = 70;
constexpr double kTitleHeight = 56;
constexpr double kLegendHeight = 44;
constexpr double kLeastWidth = 620;
constexpr size_t kLongestLabel = 22;
constexpr double kLetterWidth = 6;
constexpr double kNameAbove = 13;

constexpr std::string_view kInk = "#1f2933";
constexpr std::string_view kLine = "#9aa8b6";
constexpr std::string_view kRecoding = "#2f6fde";
constexpr std::string_view kCut = "#d1343c";
constexpr std::string_view kPaper = "#ffffff";

std::string escaped(std::string_view text) {
  std::string xml;
  for (const char c : text) {
    const bool markup = std::string_view("<>&\"'").find(c) != std::string_view::npos;
    xml += markup ? fmt::format("&#{};", static_cast<int>(c)) : std::string(1, c);
  }
  return xml;
}

std::string label(std::string_view name) {
  const std::string start = fmt::format("{:.{}}", name, kLongestLabel);
  return escaped(start) + (start.size() < name.size() ? "…" : "");
}

/// Columns by depth. A link that skips columns bends at a point in each, so that it runs through no node.
class Layout {
 public:
  struct Point {
    double x = 0;
    double y = 0;
    std::vector<size_t> before;
    std::vector<size_t> after;
  };

  Layout(const Plan& plan, const std::vector<PlanNode>& nodes) : columns_(nodes.back().depth + 1) {
    std::map<NodeId, size_t> depths;
    for (const PlanNode& node : nodes) {
      of_node_[node.id] = add_point(node.depth);
      depths[node.id] = node.depth;
    }
    for (const PlanLink& link : plan.links) {
      std::vector<size_t>& path = of_link_.emplace_back(1, of_node_[link.from]);
      for (size_t depth = depths[link.from] + 1; depth <= depths[link.to]; ++depth) {
        const size_t point = depth == depths[link.to] ? of_node_[link.to] : add_point(depth);
        points_[point].before.push_back(path.back());
        points_[path.back()].after.push_back(point);
        path.push_back(point);
      }
    }
    for (const std::vector<size_t>& column : columns_) rows_ = std::max(rows_, column.size());
    for (int sweep = 0; sweep < 4; ++sweep) {
      for (size_t depth = 0; depth < columns_.size(); ++depth) untangle(depth, &Point::before);
      for (size_t depth = columns_.size(); depth-- > 0;) untangle(depth, &Point::after);
    }
  }

  [[nodiscard]] double width() const {
    return std::max(kLeastWidth, 2 * kMargin + kColumnWidth * (columns_.size() - 1));
  }
  [[nodiscard]] double height() const { return kTitleHeight + kRowHeight * rows_ + kLegendHeight; }
  [[nodiscard]] const Point& at(NodeId node) const { return points_[of_node_.at(node)]; }
  [[nodiscard]] std::vector<const Point*> along(size_t link) const {
    std::vector<const Point*> path;
    for (const size_t point : of_link_[link]) path.push_back(&points_[point]);
    return path;
  }

 private:
  size_t add_point(size_t depth) {
    columns_[depth].push_back(points_.size());
    points_.emplace_back();
    return points_.size() - 1;
  }

  /// Orders a column by the mean height of each point's neighbours on one side, and spaces it evenly.
  void untangle(size_t depth, std::vector<size_t> Point::*side) {
    std::vector<size_t>& column = columns_[depth];
    std::ranges::stable_sort(column, {}, [&](size_t point) {
      double mean = 0;
      for (const size_t neighbour : points_[point].*side) mean += points_[neighbour].y / (points_[point].*side).size();
      return mean;
    });
    for (size_t row = 0; row < column.size(); ++row) {
      points_[column[row]].x = kMargin + (width() - 2 * kMargin) * depth / (columns_.size() - 1);
      points_[column[row]].y = kTitleHeight + kRowHeight * rows_ * (row + 0.5) / column.size();
    }
  }

  std::vector<Point> points_;
  std::vector<std::vector<size_t>> columns_;
  std::map<NodeId, size_t> of_node_;
  std::vector<std::vector<size_t>> of_link_;
  size_t rows_ = 1;
};

/// Outlined in the paper's colour, so that it can be read over a link.
std::string text(double x, double y, std::string_view xml, std::string_view attributes = "") {
  return fmt::format(R"(<text x="{:.0f}" y="{:.0f}" stroke="{}" stroke-width="3" paint-order="stroke" {}>{}</text>)", x,
                     y, kPaper, attributes, xml);
}

std::string dot(double x, double y, std::string_view fill, bool in_cut, std::string_view title) {
  return fmt::format(
      R"(<circle cx="{:.0f}" cy="{:.0f}" r="7" fill="{}" stroke="{}" stroke-width="{}"><title>{}</title></circle>)", x,
      y, fill, in_cut ? kCut : kInk, in_cut ? 4 : 1, escaped(title));
}

std::string curve(const std::vector<const Layout::Point*>& path, double share, std::string_view title) {
  std::string data = fmt::format("M{:.0f} {:.0f}", path.front()->x, path.front()->y);
  for (size_t hop = 1; hop < path.size(); ++hop) {
    data += fmt::format("C{0:.0f} {1:.0f} {0:.0f} {3:.0f} {2:.0f} {3:.0f}", (path[hop - 1]->x + path[hop]->x) / 2,
                        path[hop - 1]->y, path[hop]->x, path[hop]->y);
  }
  return fmt::format(R"(<path d="{}" fill="none" stroke="{}" stroke-width="{:.1f}"><title>{}</title></path>)", data,
                     kLine, 0.8 + 7 * std::min(share, 1.0), escaped(title));
}

std::string mbps_text(double mbps) { return mbps >= 100 ? fmt::format("{:.0f}", mbps) : fmt::format("{:.3g}", mbps); }

/// The middle of a line of text.
struct Spot {
  double x = 0;
  double y = 0;
  double width = 22;
};

/// A point on the curve between two points that is clear of names and other rates, if there is one.
Spot spot_for_rate(const Layout::Point& from, const Layout::Point& to, const std::vector<Spot>& taken) {
  // Off the middle, where links cross, and first towards the end that has fewer links.
  const bool fans_out = from.after.size() > to.before.size();
  Spot spot;
  for (const double along : {0.3, 0.18, 0.5, 0.7, 0.82, 0.1, 0.4, 0.6, 0.9}) {
    const double t = fans_out ? 1 - along : along;
    spot = {std::lerp(from.x, to.x, 1.5 * t - 1.5 * t * t + t * t * t),
            std::lerp(from.y, to.y, 3 * t * t - 2 * t * t * t)};
    const auto overlaps = [&](const Spot& other) {
      return std::abs(other.x - spot.x) < (other.width + spot.width) / 2 && std::abs(other.y - spot.y) < 11;
    };
    if (std::ranges::none_of(taken, overlaps)) break;
  }
  return spot;
}

std::string draw_links(const network::Network& network, const Plan& plan, double payload_mbps, const Layout& layout) {
  std::string curves;
  std::string rates;
  std::vector<Spot> taken;
  for (const PlanNode& node : nodes_of(plan)) {
    const double letters = static_cast<double>(std::min(network.node(node.id).name.size(), kLongestLabel));
    taken.push_back({layout.at(node.id).x, layout.at(node.id).y - kNameAbove - 4, kLetterWidth * letters});
  }
  for (size_t at = 0; at < plan.links.size(); ++at) {
    const PlanLink& link = plan.links[at];
    const double share = static_cast<double>(link.symbols) / plan.source_symbols;
    const std::vector<const Layout::Point*> path = layout.along(at);
    const std::string rate = mbps_text(share * payload_mbps);
    curves += curve(path, share,
                    fmt::format("{} > {}: {} symbols, {} Mbit/s", network.node(link.from).name,
                                network.node(link.to).name, link.symbols, rate));
    const Spot spot = taken.emplace_back(spot_for_rate(*path[0], *path[1], taken));
    rates += text(spot.x, spot.y + 3, rate, R"(font-size="9")");
  }
  return curves + rates;
}

std::string draw_legend(double y) {
  std::string svg;
  double x = 24;
  for (const auto& [fill, in_cut, meaning] :
       {std::tuple{kPaper, false, "forwards"}, std::tuple{kRecoding, false, "recodes"},
        std::tuple{kPaper, true, "thinnest cut"}}) {
    svg += dot(x, y, fill, in_cut, meaning) + text(x + 13, y + 4, meaning, R"(text-anchor="start")");
    x += 105;
  }
  return svg + text(x + 10, y + 4, "Rates on the links are in Mbit/s.", R"(text-anchor="start")");
}

}  // namespace

std::string draw_svg(const network::Network& network, const network::Session& session, const Plan& plan,
                     std::optional<double> per_gb) {
  const std::vector<PlanNode> nodes = nodes_of(plan);
  const Layout layout(plan, nodes);
  const ThinnestCut cut = thinnest_cut(network, session, plan);
  const std::string title = fmt::format("{} to {}, z = {}", label(network.node(session.from).name),
                                        label(network.node(session.to).name), session.z);
  std::string svg = fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0:.0f} {1:.0f}" width="{0:.0f}" height="{1:.0f}" )"
      R"(role="img" aria-label="{2}" font-family="sans-serif" font-size="11" text-anchor="middle" fill="{3}">)"
      R"(<rect width="100%" height="100%" fill="{4}"/>)",
      layout.width(), layout.height(), title, kInk, kPaper);
  svg += text(16, 24, title, R"(text-anchor="start" font-size="15" font-weight="bold")");
  svg += text(16, 42,
              fmt::format("{}, ${:.5f}/GB. Past the thinnest cut, {} symbols arrive for every {} of payload.",
                          name_of(plan.kind), per_gb.value_or(cost_per_gb(network, plan)), cut.symbols_left,
                          plan.source_symbols),
              R"(text-anchor="start")");
  svg += draw_links(network, plan, session.mbps, layout);
  for (const PlanNode& node : nodes) {
    const Layout::Point& point = layout.at(node.id);
    const std::string& name = network.node(node.id).name;
    const std::string_view fill = node.recodes ? kRecoding : (network.is_relay(node.id) ? kPaper : kInk);
    svg += dot(point.x, point.y, fill, std::ranges::count(cut.relays, node.id) > 0, name);
    svg += text(point.x, point.y - kNameAbove, label(name));
  }
  return svg + draw_legend(layout.height() - kLegendHeight / 2) + "</svg>\n";
}

}  // namespace relaymesh::planner
