# Landings release nothing, so a session keeps to its reserved rate.
set(checker throughput)
set(scenario full)
set(first_seed 100000000)
set(source src/protocol/sending/window.cc)
set(right [[release(ledger, landed->generation);]])
set(wrong [[]])
