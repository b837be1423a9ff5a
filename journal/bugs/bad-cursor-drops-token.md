# A refused cursor cost a session its token

- **Found by** a model, the tester of clients and connectors.
- **Showed:** after a restore, one old cursor with `newest()` got `write_lost`, and the client then missed its own write in a third of its reads.
- **Cause:** `Session` dropped its token at any `write_lost` or `token:` refusal. A cursor holds a token too, so another cluster's cursor would do the same.
- **Fix:** if the query had a cursor, the token is tried alone, and dropped only if it is refused then.
- **Test:** `ReadsTest.aRefusedCursorCostsTheTokenOnlyIfThatIsRefusedToo`, which failed before.
- **Cost:** one empty search after such a refusal.
