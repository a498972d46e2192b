# How can every check run in a quarter of an hour?

`scripts/test` took 35 minutes on 32 cores. It installed, linted, built, ran each Rust test program in turn, and then ran the Python tests one at a time. Most tests wait for leases and restarts, so the cores stood idle.

It now builds once, while it lints and makes the Python environment. Then `cargo nextest` runs the tests of all Rust programs from one queue, the longest first, beside `pytest-xdist` and the simulator.
No test's limits, timing, workload or seed changed. The first such run took 686 s with a warm build, on a machine that was busy with other work. We did not time the parts apart.

## What got in the way

- **Workers end each other's abandoned runs.** Every worker sweeps `/dev/shm`, and some tests abandon a run on purpose. So `scripts/isolated` gives each test process a `/dev/shm` of its own. Without root that is impossible, and the Python tests then run one at a time, after the Rust ones.
- **The simulator starved training.** Each of its 13 tests took every core, and the load reached 330. Sites train at a low priority, so a sequence model did not settle within its two minutes. The simulator now runs one test at a time, at the lowest priority.
- **The ports ran out.** A Python test kept its claim on ports until its process ended. That sufficed for 184 tests and not for about 270: the last ones searched for ever. We first blamed slow tests, until a dump of their stacks showed the search. A claim now ends with its test.
- **The federations of a run took 10 GB.** Only those of failed tests are kept now.

## What the load found

Running everything at once showed a race that three runs of the test alone did not. With two hospitals, a site is a quorum by itself, and its replies did not wait for pages of copies.
That is right for a request, whose receipt the site saves, but only a page has a completion. A ledger that was lost just after the reply completed the erasure again, with other times.
Such a reply now waits for the page, for two seconds at most, and not at all for a site that cannot save one.

## The suite needs the machine to itself

Started beside six release and debug builds, `scripts/test` took the load to 1,035. After 25 minutes it had finished about 60 of 1,487 Rust tests, of which 11 had failed, and it was stopped.
An hour of merges later, on an otherwise idle machine, it took 12 minutes. Five tests failed: two that were outdated, a race between two ways of stopping a node in the test bed, a range in the OpenAPI document, and one seed of the simulator.

The next run shared the machine with two checks of promises, at a load of 600 to 830, and two other tests failed. One found a real race: `tamsin model switch --wait` gave up if a hospital ceased to be ready between its last look and the switch. It now goes on waiting.
The other, `loads_whose_senders_have_hung_up_keep_their_places`, needs 256 of 384 requests to reach the site within half a second each. We blamed the load, and it then failed with the machine to itself.
Its tries all used one nonce, so the ten-second timer of each earlier pause ended a later one, and only the first tries could fill the lane. Each try now has its own nonce. That cause was found by reading, and it was not the main one: the test failed again.
A sender that hangs up loses its connection, so each half second also had to cover 64 TLS handshakes. That made it a timed test, whose passes took from 4 to 84 s. The half second now begins once the sender is connected.

A third run failed in two Python tests. `test_a_damaged_deposit_hides_no_other_and_lifts_no_limit` found its deposit as the ledger's least compressible stretch, and a packed entry is now as incompressible. It now damages both, with the same assertions.
And a pytest worker died of a segmentation fault in gRPC's own thread, during a test that does not use gRPC. That has been seen once, and is not fixed.

## Beside eight builds

One run shared its 32 cores with eight builds, and Linux gave each terminal an equal share, so the whole suite had about a ninth of the machine. Training runs at a lower priority than the rest of a site, and starved first.
Two Rust tests and nine Python tests failed before we stopped the run. We read the two Rust failures: a site did not finish training in 120 s, and a Ray placer never joined within the test's limit of 5 s without a sign of work. We did not read the Python ones.
No test was changed. `nice` had not helped in earlier runs because it ranks only the processes of one terminal. Giving the suite's own scheduling group a higher priority, through `/proc/self/autogroup`, is what works.

A later run had that priority, and still starved beside two runs of the promise check and several builds, at a load average of 990. Three Rust tests and two Python tests waited in vain for Python workers to finish training.
Its other two failures were real: the timed test above, and a count that the API's description gave as signed although it is not.
