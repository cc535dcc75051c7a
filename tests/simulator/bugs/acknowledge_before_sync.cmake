# The receiver signs its head while the sync is still to come.
set(checker durability)
set(scenario crashes)
set(source src/custody/inbox/receiver.cc)
set(right [[commit_timer_.cancel();]])
set(wrong [[commit_timer_.cancel(); publish(book_.last(), book_.collected());]])
