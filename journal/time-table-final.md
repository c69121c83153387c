# Where the time goes in release 0.2.0

## Question

[The last table](time-table-tails.md) had a standard p99 of 2.3 to 2.6 times the skeleton's, failures in both runs of ten minutes, and 170 claims/s in the hot zone. Since then
a hot range no longer stalls for withheld steps or seals, an origin's sessions and garbage collections cost less, and a slow origin refuses sessions early. What do three alternating runs
with the skeleton show now, does 3,000/s hold for ten minutes, and does one zone take 500 claims/s? One machine saturates near 1,500/s, so only the 76 machines can answer.
