# An operator used over 1,024 MiB in the remittance scenario

Found by a model that did not write the code.

- **Showed as:** the scenario's memory goal failed in era 2. The replica grew throughout the load, and never shrank.
- **Cause:** in part, freed memory that the allocator kept, in huge pages and for its purge delay.
- **Fix:** both processes run without transparent huge pages, and the replica purges at once, as the guard did.
- **Test:** the scenario's goal, which its rerun met with 862 MiB. No smaller test shows it.

One release cluster of 7 operators, 2,000,000 accounts and 3,000 transfers a second for 60 s, with each setting on one operator:

| Setting | Guard's and replica's peak, MiB | Replica's CPU, s | The same with a load average over 200: MiB | CPU, s |
|---|---|---|---|---|
| Before | 365 + 607 | 41 | 358 + 1,162 | 22 |
| No purge delay | 357 + 468 | 49 | 353 + 904 | 27 |
| No huge pages either (a delay of 10 ms in the second run) | 285 + 386 | 51 | 279 + 839 | 27 |

So it costs the replica about a quarter more CPU at that rate. Higher rates were not measured. A replica that is starved of CPU
still grows, for a reason that was not found. In one run of 4 operators with the same accounts and rate, a replica at the lowest priority
shared one core with a busy loop. In 56 s it fell 43 s behind, and grew from 236 to 504 MiB of anonymous memory and from 48 to 240 threads, while the others
reached at most 339 MiB. With all four starved, none passed 347 MiB.
