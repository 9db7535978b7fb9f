# A wrong clock blocked every named deposit

**Found by** a model that did not write the code, with the TypeScript SDK and a clock that was 10 s ahead.

**Symptom.** A named deposit or base payment was refused as if the operators were gone. `cec27684` paid it.

**Cause.** The [read of the key](final-key-coin.md) used the 5 s age limit of all proofs, although the imported base height already bounds its staleness.

**Fix.** That read also accepts a header of any time that has imported the base block and is higher than the first such header. A node that repeats one old header is still skipped.

**Cost.** A lying node can replay two old headers while the operators are gone. The wallet then pays the funding's fee before it waits for them.

**Test.** `read_after_an_import_needs_the_base_height_and_no_clock`.
