# Large searches were refused for garbage

`garbage-counted-as-live`. **Found by** a model that reviewed the code, and shown with the classes alone: the heap was read as up to 303 MiB with 235 live, of 512.

**Cause.** `LiveHeap` took the newest report of any collector that was not zero. In JDK 25 the bean "G1 Concurrent GC" reports after marking pauses, which leave the young garbage in place. Its readings were behind 81 of 84 refusals in the reviewer's three runs.

**Fix.** That bean is left out. Leaving out the young pools instead would also hide what a running search has just kept.

**Test.** `LiveHeapTest`. The reviewer's runs were not repeated.
