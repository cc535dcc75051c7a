# A sender that was behind renumbers its pending batches backwards.
set(checker order)
set(scenario lost-disk)
set(source src/custody/recovery/reconciliation.cc)
set(right [[renumbered.push_back(entry)]])
set(wrong [[renumbered.insert(renumbered.begin(), entry)]])
