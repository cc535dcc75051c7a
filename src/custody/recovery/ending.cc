#include "custody/recovery/ending.h"

#include "network/final_statement.h"

namespace relaymesh::custody {

std::vector<Mark> Ending::marks() const {
  std::vector<Mark> marks;
  for (const network::FinalStatement& statement : statements) {
    Reader reader(statement.mark);
    const Mark mark{statement.collected, read_signed(reader)};
    if (reader.ok()) marks.push_back(mark);
  }
  return marks;
}

Ending ending_of(const StoreContext& context, const Book& book) {
  const network::Map& map = *context.map;
  const NodeId self = context.credentials.self;
  const std::optional<NodeId> peer = map.network.find_node(book.peer());
  if (!peer) return {};
  const auto tombstones = book.side() == Side::kOutbox ? network::tombstones_of(map, self, *peer, book.channel())
                                                       : network::tombstones_of(map, *peer, self, book.channel());
  if (tombstones.empty()) return {};
  Ending ending{tombstones.back().version, tombstones.size() > 1, network::genuine_statements(map, tombstones.back())};
  std::ranges::stable_sort(ending.statements, std::greater(), &network::FinalStatement::last);
  return ending;
}

std::string sign_final_statement(const StoreContext& context, const Book& book, network::FinalStatement statement,
                                 const Mark& mark) {
  if (mark.seq > 0 && mark.seq == statement.collected) {
    Writer writer;
    write(writer, mark.collected);
    statement.mark = writer.take();
  }
  const bool is_receivers = book.side() == Side::kInbox;
  const std::string& self = context.books->owner();
  network::NamedStatement named{is_receivers ? book.peer() : self, is_receivers ? self : book.peer(), book.channel(),
                                is_receivers, std::move(statement)};
  named.sign(context.credentials.current(*context.map), context.map->mesh);
  return to_json(named);
}

}  // namespace relaymesh::custody
