# When a map ends, for the bill

## The problem

`bill` must know while a bank could send, and over which links. It took each map to last until the next was signed. A quorum signs ahead, and the mesh runs on the old map until the new one is published.
In that time a missing close left no gap, and a gap's bound lacked links that were in use.

## Options

Only the last was built. The others lost on argument.

| Option | Verdict |
|---|---|
| Add some slack after the signing | Any slack is too short for some quorum, and makes a false gap at every other change |
| Ask the coordinator when it took the map | It signs nothing, a restored or second coordinator has another time, and nodes also take maps from files |
| A bank is due until its own page shows a later map | A bank that has left never has one, so it would be due for ever |
| A map lasts until any bank's page shows a later one | Chosen. Pages are signed, name their map, and are posted again to a new coordinator. No page can end a map before its successor was signed |

A bank is also due up to its own last page under the old map. If the pages around a period do not show the last map signed before it, `bill` looks back through up to 100 days, for which gateways keep pages. A map that was signed before those is taken to have been published.

## What it costs

An idle gateway did not save a page for up to 30 s after a new map, and never if it stopped first. It now saves at once.
If sessions end while every gateway is stopped, no page shows it, and their banks need a declared stop. That time really is unknown, since those gateways still hold the old map.

Two banks that are cut off together may go on under the old map after a third has taken the new one. That shows only if one of them has a page that is open, or a later one.
