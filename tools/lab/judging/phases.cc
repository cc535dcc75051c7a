#include "lab/judging/phases.h"

#include "lab/judging/spells.h"

namespace relaymesh::lab {

std::vector<Phase> phases_of(const network::Network& network, const std::vector<Spell>& spells) {
  std::vector<Spell> on_data_path;
  std::set<double> changes_ms{kNever};
  for (const Spell& spell : spells) {
    if (!spell.on_link && spell.place == index(coordinator_slot(network))) continue;
    on_data_path.push_back(spell);
    changes_ms.insert({spell.from_ms, spell.until_ms});
  }
  const Spells by_time(std::move(on_data_path));
  std::vector<Phase> phases;
  for (const double until_ms : changes_ms) {
    Phase phase{phases.empty() ? -kNever : phases.back().until_ms, until_ms};
    by_time.any_during(phase.from_ms, phase.from_ms, [&](const Spell& spell) {
      if (spell.until_ms < until_ms) return false;
      const auto node = static_cast<NodeId>(spell.place);
      phase.failed.add(network, spell);
      phase.has_fault = true;
      phase.has_bad_bank |= !spell.on_link && !spell.total && network.has(node) && !network.is_relay(node);
      return false;
    });
    phases.push_back(std::move(phase));
  }
  return phases;
}

}  // namespace relaymesh::lab
