# The manual's second upgrade left the wrong release to go back to

**Found by** the operator tester, a model, by reading.

**How it showed.** If `/opt/tessera.old` is there from the last upgrade, `mv /opt/tessera /opt/tessera.old` moves the release inside it. Going back then starts the release before the last. At a third upgrade the `mv` fails, and the next line unpacks one release over another.

**Fix.** The procedure removes that directory first.

**Test.** None in Java. The commands were run three times in a scratch directory, with and without the new line.
