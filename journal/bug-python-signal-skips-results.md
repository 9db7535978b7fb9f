# A caught signal made Python skip a payment or a page

**Found by** a model that did not write the code, on real processes.

**How it showed.** A handler raised while a stream or a statement waited. The program continued with the same iterator, which had skipped the result of that call.

**Cause.** The native call moved the position, and the exception then replaced its result. Returning the result would not help, because Python runs the handler before the caller can store it.

**Fix.** A payment stays in the stream until Python has parsed it. A statement keeps its last page until Python asks for the next index. A signal in the few instructions before the return can still lose one item.

**Cost.** A second native call for each payment.

**Test.** `test_interrupted_reads_skip_no_payment_and_no_entry`.
