# A node forgets a generation while a stripe of it still queues, and takes that for a replay.
set(checker carriage)
set(scenario narrow)
set(first_seed 100000000)
set(source src/protocol/hop/station.cc)
set(right [[is_owed(oldest)]])
set(wrong [[false]])
