# What the fixes of the fee machine and of recovery cost at full size

## Question

Do `remittance` and `challenge-flood` still pass with 40 operators, with a margin of 25 blocks, and what do the fixes
cost in fees, time and memory? A scenario of that size needs all cores of a machine. The development machine is shared
with builds, so one borrowed machine of 32 cores answers it.
