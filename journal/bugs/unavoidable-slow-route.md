# A slow route that a session cannot avoid sheds its surplus, or slows it (open)

- **Found by:** the project's tests of [the slowest route](../slowest-route.md).
- **How it shows:** A route that carries less than was reserved sheds its part of the surplus. One that takes most of a second and loses packets holds a burst to the reserved rate.
- **Cause and attempts:** See [the stalls' file](../overload-stalls.md). Slowing for such a route would let a liar hold a session under its reserve.
- **Tests,** expected to fail: `SlowestRoute.LosesNoSymbolsThoughTheSessionCannotAvoidIt` and `ThatIsLongAndLosesPacketsHoldsNoSessionToItsReserve`.
