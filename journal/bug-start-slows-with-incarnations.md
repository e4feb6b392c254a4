# `task start` read the earlier incarnations one by one

`ReregistrationIT` failed on an overloaded machine: after 128 incarnations of one name, an attempt to start took 6 s. Its retry after a lost
reply then came too late for the test's history window of 10 s.

`PlaintextGuard` reads the checkpoint of each earlier incarnation, and did so in sequence. It now reads 16 at a time. `PlaintextGuardTest` requires the reads to overlap.
