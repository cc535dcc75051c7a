# Acknowledgements and their retries all take one route.
set(checker stall)
set(scenario attack)
set(source src/protocol/sending/caller.cc)
set(right [[for (const wire::Route& route : routes)
    services_.meter]])
set(wrong [[for (const wire::Route& route : routes.first(std::min<size_t>(1, routes.size())))
    services_.meter]])
