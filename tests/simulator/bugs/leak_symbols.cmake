# A node never frees the symbols that it has held.
set(checker memory)
set(scenario full)
set(first_seed 100000000)
set(source src/protocol/hop/station.cc)
set(right [[return std::exchange(passage.held, {});]])
set(wrong [[return *new auto(std::exchange(passage.held, {}));]])
