#include "coordinator/history_reading.h"

#include <algorithm>
#include <boost/json.hpp>
#include <optional>
#include <utility>

namespace relaymesh::coordinator {
namespace {

namespace json = boost::json;

/// Gateways give a suspect another chance from time to time, so it comes and goes while its fault lasts.
constexpr int64_t kSuspectsRespite = 60;
/// A relay is also accused just before it is known to be down, and just after.
constexpr int64_t kShadowOfAnOutage = 30;

class PastReader {
 public:
  explicit PastReader(TimeSpan period) : period_(period) {}

  /// Throws if the line has another form.
  void take(const json::array& line) {
    const auto text = [&](size_t place) { return json::value_to<std::string>(line.at(place)); };
    const auto number = [&](size_t place) { return json::value_to<size_t>(line.at(place)); };
    const std::string kind = text(1);
    // After a clock was set back the log begins afresh. Up to 0.7.0 it did not, and no end may come before its start.
    const bool begins = kind == "start" || kind == "map";
    const int64_t time = std::max<int64_t>(json::value_to<uint32_t>(line.at(0)), begins ? 0 : last_.value_or(0));
    if (time < last_) end_all(last_.value_or(time), false);
    if (kind == "start" || !last_ || time - *last_ > kLongestQuiet) {
      if (time > last_.value_or(period_.start)) past_.gaps.push_back({last_.value_or(period_.start), time});
      if (begins) end_all(last_.value_or(time), false);
    }
    last_ = time;
    if (begins) {
      end_all(time, true);
      if (version_ && version_ != number(2)) past_.new_maps.emplace_back(time, number(2));
      version_ = number(2);
    } else if (kind == "cost") {
      past_.spent[time].first += json::value_to<uint32_t>(line.at(2));
      past_.spent[time].second += json::value_to<uint32_t>(line.at(3));
    } else if (kind == "bank" || kind == "member" || kind == "link") {
      Spell spell{{text(3) == "failing" ? time - kFailingIsKeptAfter : time}, text(2), text(3), kind + 's'};
      for (size_t at = 4; at < line.size(); at += 3) spell.ends.push_back({text(at), {text(at + 1), text(at + 2)}});
      change(spell);
    } else if (kind == "relay") {
      change({{time}, text(2), text(3), "relays", {{text(2), {text(4), text(6)}}}, {number(5), number(7)}});
    } else if (kind == "sessions") {
      for (const json::value& to : line.at(5).as_array())
        change({{time}, bank(text(2)), bank(json::value_to<std::string>(to))}, line.at(4).as_bool());
    }
  }

  Past finish() && {
    if (!last_ || period_.end - *last_ > kLongestQuiet)
      past_.gaps.push_back({last_.value_or(period_.start), period_.end});
    end_all(last_.value_or(0), false);
    std::ranges::stable_sort(past_.spells, {}, &Spell::start);
    std::ranges::stable_sort(past_.waits, {}, &Wait::start);
    Past::Spending total;
    for (auto& [time, spent] : past_.spent) spent = total = {total.first + spent.first, total.second + spent.second};
    std::multimap<std::string, TimeSpan> outages;
    for (const Spell& spell : past_.spells) {
      if (spell.state == "down") outages.emplace(spell.name, spell);
    }
    const auto is_shadow = [&](const Spell& spell, const std::string& node) {
      const auto [first, end] = outages.equal_range(node);
      return std::any_of(first, end, [&](const auto& outage) {
        return spell.start >= outage.second.start - kShadowOfAnOutage &&
               spell.start <= outage.second.end + kLongestQuiet && spell.end >= outage.second.start - kLongestQuiet &&
               spell.end <= outage.second.end + kShadowOfAnOutage;
      });
    };
    std::erase_if(past_.spells, [&](const Spell& spell) {
      if (spell.state != "down") return is_shadow(spell, spell.name);
      // A node that is cut off reports the loss of its links one by one, before it counts as down itself.
      constexpr std::string_view kLink = "link between ";
      constexpr std::string_view kAnd = " and ";
      const size_t middle = spell.name.find(kAnd, kLink.size());
      return spell.kind == "links" && middle != std::string::npos &&
             (is_shadow(spell, spell.name.substr(kLink.size(), middle - kLink.size())) ||
              is_shadow(spell, spell.name.substr(middle + kAnd.size())));
    });
    return std::move(past_);
  }

 private:
  uint32_t bank(const std::string& name) {
    const auto [entry, is_new] = banks_.try_emplace(name, past_.banks.size());
    if (is_new) past_.banks.push_back(name);
    return entry->second;
  }

  void change(const Spell& spell) {
    const auto open = open_spells_.extract(spell.name);
    if (open) past_.spells[open.mapped()].end = spell.start;
    if (spell.state == "up") return;
    const auto [last, is_first] = last_spells_.try_emplace({spell.name, spell.state}, past_.spells.size());
    const int64_t respite = spell.state == "suspect" ? kSuspectsRespite : 0;
    const auto goes_on = [&](const Spell& before) {
      return before.has_ended && spell.start >= before.start && spell.start - before.end <= respite;
    };
    if (is_first || !goes_on(past_.spells[last->second])) {
      last->second = past_.spells.size();
      past_.spells.push_back(spell);
    }
    open_spells_[spell.name] = last->second;
    // An accusation beside an outage must not be joined to one beside the next.
    if (spell.state == "down" || (open && past_.spells[open.mapped()].state == "down"))
      last_spells_.erase({spell.name, "suspect"});
  }

  void change(const Wait& wait, bool waits) {
    const std::pair ends(wait.from, wait.to);
    if (waits && open_waits_.try_emplace(ends, past_.waits.size()).second) past_.waits.push_back(wait);
    if (waits) return;
    if (const auto open = open_waits_.extract(ends)) past_.waits[open.mapped()].end = wait.start;
  }

  void end_all(int64_t time, bool has_ended) {
    const auto end = [&](TimeSpan& span) { span = {span.start, time, has_ended}; };
    for (const auto& [name, place] : std::exchange(open_spells_, {})) end(past_.spells[place]);
    for (const auto& [ends, place] : std::exchange(open_waits_, {})) end(past_.waits[place]);
  }

  TimeSpan period_;
  Past past_;
  std::optional<int64_t> last_;
  std::optional<uint64_t> version_;
  std::map<std::string, uint32_t> banks_;
  // These give places in the lists of `past_`.
  std::map<std::string, size_t> open_spells_;
  std::map<std::pair<std::string, std::string>, size_t> last_spells_;  ///< By name and state.
  std::map<std::pair<uint32_t, uint32_t>, size_t> open_waits_;
};

}  // namespace

Past read_past(std::string_view lines, TimeSpan period) {
  PastReader reader(period);
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    lines.remove_prefix(std::min(lines.size(), line.size() + 1));
    try {
      if (!line.empty()) reader.take(json::parse(line).as_array());
    } catch (const std::exception&) {
      continue;
    }
  }
  return std::move(reader).finish();
}

}  // namespace relaymesh::coordinator
