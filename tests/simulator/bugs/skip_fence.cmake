# A receiver trusts its disk before it has heard from the sender.
set(checker fence)
set(scenario lost-disk)
set(source src/custody/inbox/inbox.cc)
set(right [[!receiver_.caught_up()]])
set(wrong [[false]])
