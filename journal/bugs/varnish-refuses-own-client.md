# The commands failed behind Varnish

**Found by** the tester of the clients, a model. `import`, `export` and `search` got "Varnish drops a GET's body", and so did `Tessera.schema()` and `config()`.

**Cause.** The client said that a `GET` has no body only for listings and for `NodeClient`. Its two reads of the configuration did not.

**Fix.** `Request.get` says so, for every `GET`.

**Test.** `RequestsTest.aGetSaysThatItHasNoBodyForVarnishToDrop` failed before. **Cost.** One header.
