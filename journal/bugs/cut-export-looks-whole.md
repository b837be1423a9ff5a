# A cut export looked whole

**Found by** the clients tester, a model. Through nginx in front of a relay, HAProxy or Varnish, a killed node's export ended with 200 and a clean last chunk. And `tessera export` that failed before its first listing left an empty, valid standard output.

**Cause.** nginx speaks HTTP/1.0 to its upstream, where a stream ends with its connection. The node signals a cut by a reset, which the next hop turns into a plain close. The command opened its output only after it had connected.

**Fix.** A node refuses an export that bears a proxy's mark, unless the proxy or the client vouches for it. Refusing HTTP/1.0 alone is not enough, since Varnish speaks 1.1 to the node whatever it was spoken to. The Java client vouches, as it requires the `done` line.
The command opens its output first, so every failure spoils a pipe, and so does a mistyped option.

**Tests.** `ProxiedTest`, `ShippedProxiesIT.anExportWhoseNodeIsKilledFails`, and `FilesIT.aPipeIsSpoiltByAFailureBeforeTheFirstListing`. The tests of exports over HTTP/1.0 send the header. The first script takes the refusal for an export that ended cleanly; a copy that looks at the status holds, through a relay and through Varnish.

**Cost.** Other clients' exports through such a proxy need `Tessera-Proxy-Safe: exports`.

## A command that is killed outright

That fix marked a pipe on the way out, and SIGKILL leaves no way out. The command wrote whole lines, so what it left was a valid, smaller catalogue, and `tessera export | tessera import -` exited with 0.

**Fix.** The stream is invalid at every moment but the last, so nothing has to be done at death.

- `Pipe` ends each write inside a line of NDJSON, or inside a quoted cell of a table, and holds back the rest. A write has at most 4,096 bytes, which the kernel puts into a pipe whole or not at all.
  Holding back alone was not enough: a long write is cut where the pipe is full, and lines of 128 bytes end just there.
- A disk that fills under `export > FILE` takes part of a write. That part is truncated away.
- Until the first write, a shell waits on a pipe from the command, and writes the mark if that closes. Starting with a `{` would need no second process, but an export of no listings could not take it back,
  and would have to be a line that is no listing. `export | wc -l` would then count 1.
- `import` refuses an empty pipe.

A first and a last line of their own were rejected, since every reader of the export would have to skip them. So were marks in white space, which would make `grep` or `split` of an export fail to import.

**What cannot be fixed.** A process can be killed before its first instruction, and then has written nothing. Whatever we write, another program's reader of NDJSON takes no bytes for no listings.
Our own refuses them, at the price that the NDJSON of an empty selection does not import through a pipe; `--format json` does. Likewise any run of whole lines is valid NDJSON or CSV, so a cut that another program
makes between two lines cannot be seen. A reader that accepts an unclosed quotation mark, as Python's does without `strict=True`, accepts any text. Under `> FILE` the kernel may end a killed write at a page's edge, which
is a line's end if the kill falls within those microseconds and the two coincide. Giving the file's name avoids that.

**The same place.** `export /dev/stdout >> FILE` followed the link, and renamed a new file over FILE. A name that leads through a descriptor is a stream.

**Tests.** `FilesIT.anExportThatIsKilledWithAllItsProcessesDoesNotImport`, `aPipeIsSpoiltByAKillBeforeTheFirstListing` and `aDescriptorIsWrittenToAndItsFileIsNotReplaced` failed before. `ExportsTest` imports every cut that `Pipe` may leave of a small export.
The tester's script holds.

**Cost.** A system call for each 4 KiB to a pipe, and one short-lived shell. Not measured.
