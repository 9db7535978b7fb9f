# An invisible character made another name

**Found by** a model that did not write the code, on real processes.

**How it showed.** A paid name with U+034F, U+3164 or one of six other invisible characters after it paid again.

**Cause.** The [check of a name's spelling](bug-key-spelling.md) listed only some of Unicode's default ignorable code points.

**Fix.** It lists all of them, the annotation characters and the blank Braille pattern. The test compares the list with the tables of `regex`, which would be too large for the WebAssembly module.

**Cost.** None. A name that the ledger already has keeps its meaning.

**Test.** `every_default_ignorable_code_point_is_refused`.
