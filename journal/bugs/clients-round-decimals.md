# A get and a put changed a long decimal

**Found by** a model that read the journal of 0.6.0.

**How it showed.** In Python and JavaScript, changing a listing's title turned its price 1.234567890123456789 into 1.2345678901234567. `1e400` could not be written back at all.

**Cause.** Both read every fraction as a double.

**Fix.** A number whose value a double would change is a `Decimal` in Python and an `ExactNumber` in JavaScript, and is sent with its digits. All other numbers are plain, as before. Neither standard library can write raw digits, so in Python they pass through as a string between two random marks.

**Not taken.** `Decimal` for every fraction breaks each program that multiplies a price by a float. A subclass of `float` rounds in silence at its first sum. `ExactNumber` does extend `Number`, since JavaScript has no exact type to compute with, and `toFixed` and `JSON.stringify` then go on working.

**Test.** `ClientWritesIT.aNumberThatIsReadAndWrittenBackKeepsItsValue`, of which five cases failed for both clients.

**Cost.** Python calls a function for each fraction. A page of 20 hits decodes in 23 µs against 21, but one with 20 vectors of 384 numbers of 17 digits takes 5.9 ms against 1.4. `json.dumps` refuses a listing that has a `Decimal`. The spelling is still not kept: 17.50 goes back as 17.5, which led to [the next bug](stored-compares-spelling.md).
