# The process layout of a busy peer

## Question

Which layout lets one dispatcher on 8 cores, with 60 fleets, sustain the most `SKIP LOCKED` bookings at a p99 of 100 ms?
`python -m benchmarks.dispatcher --skip-locked` measures that rate. The other 73 nodes need about 24 idle cores, so it runs on a
machine of its own.
