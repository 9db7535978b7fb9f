# Testing the files of three releases

## Problem

Every test of a released binary started in era 1, and unfinished work ended in era 2. A third release would also have added a third full build to CI.

## Building

| Option | Outcome |
|---|---|
| A target directory for each release, in parallel | What there was. Each compiles every dependency. |
| The workspace's own target directory | Not built: the builds would wait for its lock, and replace its binary. |
| One directory for all releases, in turn | Chosen. All three took 13.5 minutes of CPU time, beside a compiler cache whose own time is not counted. |

`git archive` gives each file the time of its commit. Cargo would then take an older release's sources for unchanged, and keep the
previous binary, so the script extracts them with the current time. It copies each binary out, and builds no release twice.

## What runs

The five tests of each release now also run `c4f46e39`, on a network of era 2. Its honest operator requests no Release, or no Claim would be open at the commit.
The test of unfinished work has one wallet for each kind of work and each later era, on one devnet, so two upgrades need no second network.
The wallet and the SDK of `c4f46e39` run on a network that upgrades, and on one that starts in era 3.
