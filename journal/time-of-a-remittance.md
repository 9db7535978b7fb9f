# Where a remittance's time goes

## The question for separate machines

With 40 operators on one 32-core machine, `remittance` [saturates the processors](bug-remittance-saturates-one-machine.md), and every wait that we could
measure there is a wait for a core. That run cannot show whether the late withdrawals and the receipts of several seconds belong to the design or to the machine,
nor which step to shorten when each operator has its own cores and the regions are far apart. Twelve machines of 8 cores in three regions are the fewest on which
40 operators are not short of cores, and they match the earlier measurements of this project and its peer.

The first run showed failed terms of slow leaders, and a collapse at 15,000 transfers a second. The [leader schedule](leader-exclusions.md) and the admission limits then changed, and were measured only in
a simulation and with 4 operators. The second question is whether they hold with 40 operators on real machines, against the old code on the same machines.
