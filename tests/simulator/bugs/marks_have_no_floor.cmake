# Congestion marks slow a session to any pace.
set(checker reserve)
set(scenario liars)
set(first_seed 100000000)
set(source src/protocol/sending/transmitter.cc)
set(right [[book.least_mbps(usual)]])
set(wrong [[0]])
