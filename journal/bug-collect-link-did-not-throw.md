# `collectLink` returned `failed` without throwing

- **Found by:** A model that did not write the code, by reading.
- **How it showed:** A program that awaited `collectLink`, like every other call that moves money, went on although another wallet had the funds.
- **Cause:** The call returned the engine's report in any state. Python raises.
- **Fix:** `collectLink` and `cancelLink` throw unless the wallet has the funds. The error's `link` has the link's state.
- **Cost:** A program that read `state` must catch the error.
- **Tests:** `collectLink and cancelLink throw unless the wallet has the funds`.
