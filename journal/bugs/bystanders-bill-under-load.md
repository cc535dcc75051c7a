# The bystander test's bill can pass its limit on an overloaded machine (open)

- **Found by:** CI, once, under the sanitizers and a load near 100.
- **How it showed:** `test_a_bad_bank_costs_the_others_nothing` had a bill of 1.059 of the optimum, against its limit of 1.05. Reruns at such loads gave 1.01 to 1.07. Starved on two cores, 0.3.1 gave up to 1.042 in the 11 of 24 runs that it finished, and this release up to 1.072 in 23.
- **Cause:** Not traced. Nearly all the excess is surplus. One guess is that a late relay is left for a while, so that the other two carry full copies.
- **Fix:** None yet. The test is unchanged.
- **Test:** None forces it.
- **Cost:** None.
