# Simulating the whole guard

## Problem

Games, fees, the record store and block selection each had a simulation, and each assumed that the others work.
The known thefts all lay between two of them, in code that only Tokio tasks called.

## Options

| Option | Outcome |
|---|---|
| Run the services on a paused Tokio runtime | Not built. The follower, the peers and the broadcaster's store use sockets, files and blocking threads, so a seed would not fix the schedule. |
| Compose the existing state machines | Not enough. The lookups of vaults and signatures, where a fork hid a Reject, would have been test code. |
| Move those lookups out of the drivers, and compose | Chosen. `ClaimantMonitor` and `LabelTracker` are synchronous, and `ChainView` reads any `BaseChain`. |

It uses the real settlement and guest, because a toy trace cannot have a wrong digest. Compiling a channel's
scripts dominates the profile, and each restart in a game repeats that. Fewer restarts and fewer long games took a
schedule from 20 s of CPU time to 9 s.

## Runs

| Seeds | Result |
|---|---|
| 0 to 149 | Seed 34 never ended: the mirror looked unmounted, so the watcher signed no vault. |
| 0 to 499, after the fixes below | All pass, in 72 minutes of CPU time: 766 Forfeits, 149 Dismisses, 1,449 crashes, 426 restored backups and 1,873 reorgs. |

## Faults

- A new mirror's owner record stayed readable after its directory's sync had failed. The primary copy then named
  the mirror, and a power loss dropped the record. The record is now synced first. Seed 34 led to this.
- When the primary copy could not be listed, the listing came from the mirror alone. If that lacked a held channel,
  nothing listed the table again. The scrubber now signals a restore.
- A held record and its acceptance that were both unreadable for a moment looked like an abandoned setup, and the
  acceptance was deleted.

The last two came from reading the code for the fault model. The first 150 schedules missed them, and a test of the
channel store alone lost the channel in 10 of 100 seeds. Faults that need several coincidences need such cheap tests.

## What the planted bugs taught

- Outbidding a conflict, first planted in the simulated driver, went unnoticed for 60 seeds. The adversary sent its
  conflicts only after the watcher's broadcast. It now also spends a connector just before a Forfeit is final, and the
  bug is planted in the fee machine.
- The shared queue first failed only at seed 39, because the fee allowance hid small floods. The checker now forbids
  any Reject of a Claim with no vault. No schedule that ran turned this bug into a lost game: that needs the largest
  flood, a second claimant, and one timing.
