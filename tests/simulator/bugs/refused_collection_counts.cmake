# A collection that is refused while the gateway catches up still marks what is here as collected.
set(checker refusal)
set(scenario tight)
set(first_seed 1000000)
set(source src/custody/inbox/inbox.cc)
set(right [[if (through > std::max(receiver_.durable(), receiver_.once_released().seq)) {]])
set(wrong [[if (through > std::max(receiver_.durable(), receiver_.once_released().seq)) { if (!check_current()) book_.collect(receiver_.durable(), context_.clock());]])
