# The recorded fault check of the release

## The question for separate machines

Do all promises hold with 40 operators when machines lose power and their unsynced writes, and when regions that are
80 to 200 ms apart are partitioned or lost, while some operators are Byzantine?

One 32-core machine cannot answer it. There, a killed process keeps its page cache, so a missing `fsync` passes, and
the kernel could not delay packets. A rehearsal on that machine, with the same scripts and 40 operators in network
namespaces, found no wrong answer, and each operator used under a quarter of a core. So the smallest cluster that
answers the question has one core for each operator, and a machine each for the base ledger, the watcher and the clients.
