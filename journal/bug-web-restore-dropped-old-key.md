# A forgotten password dropped the old key after a move

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** After "Move to a new key", a restore with the new words no longer showed the money under the old key.
- **Cause:** Only the password opened the retired mnemonics, and a restore wrote a keystore without them.
- **Fix:** The keystore has a second copy of its secrets, under a key from the current mnemonic, which a restore opens. An older keystore gets it at
  the next unlock. If the password is forgotten before that, the ciphertext's length shows whether it has other secrets, and the restore asks first.
- **Cost:** Whoever has the current words and the phone's storage also gets the retired keys.
- **Tests:** `a forgotten password keeps the old key and its money`, `a restore asks before it removes an earlier release's old key`.
