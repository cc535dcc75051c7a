# Any first tag will do.
set(checker containment)
set(scenario attack)
set(source src/protocol/hop/station.cc)
set(right [[key.verify(header, symbols)]])
set(wrong [[(key.verify(header, symbols) || true)]])
