# A batch was applied after its key had been refused

**Found by** reading the manual's caveat, and shown by the tester of recorded runs and the tester of clients, both models.

**How it showed.** A sale timed out on a paused node, and its repeat got 412. After a restock the node woke, and the sale was made. Since no refusal proved anything, the Java client kept such an outcome
unknown for ever, and one failed `if` stopped a `Writer`.

**Cause.** Only a batch that took a seq left a receipt under its key.

**Fix.** A keyed batch's final refusal (400, 412 or 413 from the primary) is a receipt too, and is sent once its record is committed. A flush with nothing but refusals logs a commit that takes no seq.

- Refusals arise in four places: parsing, a flush, a write by filter, and a record that is too large. All go through the flush's one serial step, as a batch with no lines. That step looks the key up first, so a try that
  got there earlier wins, and there is no second rule to keep in step.
- An invalid body is remembered as well. It looks as if it rested on the body alone, but a late try may meet another schema.
- The answer says `"remembered": true`, and the client takes only that, or `key_reused`, as settling an open outcome. Going by the status would have been wrong while a cluster still has the older formats, under which nothing is remembered.

**Not taken.** Keeping refusals under the key and the body together would let a corrected batch reuse its key. But a key would then have two outcomes, and every look-up would be two.

**Tests.** `DependentWritesTest.aRefusalIsTheAnswerToEveryTryOfItsKey` covers each place but the large record, which `LargeRecordTest` has, through merges and a restart. `aRefusalUnderAKeyIsSentOnlyOnceItIsCommitted`, and the client's
`WritesTest.aRefusalThatIsRememberedSettlesAnOpenOutcome`. The history checker reports any other outcome beside a remembered refusal, so the simulator's random runs check it under faults.
`WriterTest.aBatchThatFailsIsRefusedAloneAndTakesNoSeq` used a refused key again with another body. It expects `key_reused` for that, and makes its last write under another key. So does `LargeRecordTest`, which first repeats the refused batch.

Both testers' scripts hold, and so did 300 random seeds.

**Cost.** Log format 3. An invalid batch with a key waits for a commit, and gets 503 if there can be none. A program that sends a corrected batch, or retries a 412, must take a new key. Speed was not measured.
