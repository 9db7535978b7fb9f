# What the fixes of the fee machine and of recovery cost at full size

## Question

Do `remittance` and `challenge-flood` still pass with 40 operators, with a margin of 25 blocks, and what do the fixes
cost in fees, time and memory? A scenario of that size needs all cores of a machine. The development machine is shared
with builds, so one borrowed machine of 32 cores answers it.

## Results

Each row is one run of a release build, with 40 operators on a virtual machine of 32 cores. "Early" is `c505bfb5`, which
had the first fixes. "Late" is `17947edc`, which has all but one small change of a lookup's pool. The first machine's host
took many cores, so its rows compare nothing but fees.

`tovana scenario remittance --seed SEED`:

| Machine | Code | Seed | Steal | Result | p50, p99 in ms | Paid within 10 blocks | Operator's peak, MiB |
|---|---|---|---|---|---|---|---|
| First | Early | 70101 | 22.1% | **Fails** on both limits | 719, 5,563 | 464 of 500 | 1,094 |
| First | `cec27684` | 70101 | 9.6% | **Fails** on both limits | 450, 3,228 | 493 of 500 | 1,069 |
| Second | Late | 70103 | 1.3% | Passes | 104, 558 | All, within 8 | 955 |
| Second | `cec27684` | 70103 | 0.4% | Passes | 71, 344 | All, within 8 | 918 |
| Second | Late | 70104 | 0.6% | Passes | 105, 389 | All, within 8 | 1,006 |
| Second | `cec27684` | 70104 | 0.1% | Passes | 66, 350 | All, within 8 | 938 |

`tovana scenario challenge-flood --accounts 20000 --transfer-rate 300 --short-windows --seed 70102`, because the full size
needs more disk than the machine had:

| Machine | Code | Steal | Result | Margin in blocks | Watcher's fees | p99 in ms |
|---|---|---|---|---|---|---|
| First | Early | 15.8% | Passes | 26 | 2,027,520 | 982 |
| First | `cec27684` | 4.6% | Passes | 28 | 1,670,144 | 782 |
| Second | Late | 0.7% | Passes | 28 | 1,663,488 | 1,058 |

## What it shows

The flood's margin and fees are unchanged. In both comparable pairs the main job is slower: its p50 is about 35 ms
higher, and an operator takes 37 and 68 MiB more. The slowest certification took 6.9 and 5.0 s, against 0.8 s.
No cause was traced. Candidates are the guard's write of its custody each second, its fetch of the head's vaults after
each import, the signature on each request between replicas, and the checks of the archive's copies.

## The scripts of the finders

Of 61 scripts for the fixed rows and their neighbours, 59 exited with 0 on a development build of `deea2f82`, in one run
each on a loaded machine. The one for a lapsed watcher still shows its bug. The one for the watcher's rollover failed in
its setup, and exited with 0 in a second run on an idle machine.
