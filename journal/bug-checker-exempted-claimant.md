# The checker exempted an honest operator of `remittance`

- **Found by** the checker's planted faults, when they first ran in era 2: a double vote went unreported.
- **Cause.** The scenario makes one operator ask for no Release, so that it files Claims. The audit listed every node with such an
  option as faulty, so no check of votes, stakes or true Claims applied to it.
- **Fix.** A node with only `claims-only` is honest.
- **Test.** `remittance_passes_and_planted_faults_are_caught`.
