# The changelog's step for an earlier `import` was wrong

**Found by** the model tester of the clients. It gave this release's exports to the `import` of `7a438ea`. With the changelog's `--apostrophes strip`, text that looks like JSON kept its apostrophe. From NDJSON, a listing gained the member `tessera:verbatim`.

**Cause.** Both marks were added so that such text [comes back as text](export-does-not-import.md), and the earlier program does not know them. The changelog was not brought up to date.

**What was done.** An earlier program cannot be changed, and without the marks this release's own import would alter those listings. The changelog now says what happens, and to use this release's `import`. There is no test, since no code changed.
