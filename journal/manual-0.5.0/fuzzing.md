# Fuzzing

`bin/tessera-fuzz` runs [Jazzer](https://github.com/CodeIntelligenceTesting/jazzer) on the parsers that Tessera has of its own.

    bin/tessera-fuzz                                # each parser for 5 minutes, four at a time
    bin/tessera-fuzz --seconds 3600 --jobs 2 segments records
    bin/tessera-fuzz records --replay target/fuzz/records/crash-0ce2...

It prints a line for each parser, and exits with 1 if there is a finding. Each parser keeps its corpus, `jazzer.log` and any failing
input under `target/fuzz`, and a later run goes on from that corpus. `bin/test` runs 4,000 inputs over all the parsers.

The seeds are made by today's writers at each start. In the fuzzer's JVM every CRC32C is 0, so a mutated input passes its checksums and
reaches the decoder. The heap is 512 MiB. Running out of it, a crash of the JVM, and an input that takes a minute are findings for
every parser.

| parser | input | must also hold |
| --- | --- | --- |
| `http` | The bytes of a connection to a real server: URLs, headers, bodies, cursors | No answer is a 500, and the connection ends. |
| `writes` | A batch | It is refused, or is indexed and each listing is found by its id, as valid JSON. |
| `searches` | A search or an export, and the place in its cursor | It is refused, or answered in valid JSON, as is its next page. |
| `gathers` | A search of two partitions, or an ask or reply between them | The search gets one index's answer. A bad message is called malformed, or the read ends. |
| `schemas` | A schema file | It is refused, or comes back the same from the log's form. |
| `tokens` | A token | It is refused, or is the only spelling of its value. |
| `frames` | A frame from a peer | It throws, or its message can be passed on unchanged. |
| `records` | A log record | It is read, or is called damaged or of another version. |
| `recipes` | The steps by which a merge's output is made from its inputs | They make a chunk, or are called damaged. |
| `checkpoints` | A checkpoint, with its deletes and patches | |
| `patches` | Overlays, or patches of log format 1, from a segment's trailer and again from a record. The segment is searched and merged. | |
| `keys` | A run of idempotency keys, which is searched | |
| `segments` | A segment, which is searched and merged | |

The last four may throw any exception. Their checksums are what finds damage, and they do not look for nonsense behind a sound one.
