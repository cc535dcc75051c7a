# Workers in a member

## A commit in turn
