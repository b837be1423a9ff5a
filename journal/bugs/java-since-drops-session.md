# A refused `since` cost a Java session its token

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** After a forced recovery a session wrote, asked for the changes since a lost token, and rightly got `write_lost`. It then had no token, and could miss its own write.

**Cause.** `Session` kept its token only if the query had a cursor. That was a list of the members which hold another token, and `since` came later.

**Fix.** The list is gone. After any such refusal the token is tried alone, as in the other two clients.

**Test.** `ClientReadsIT.aRefusedCursorOrSinceCostsTheTokenOnlyIfThatIsRefusedToo`, which failed for Java.

**Cost.** One more empty search when a session's own token is lost.
