# Links on threads

## The problem

A gateway's loop read, opened and sealed every byte, and its link threads only made the last system call. That was a third of the largest bank's loop on the close, and what held one pair to 5 Gbit/s.
