# Clients for Python and JavaScript

## The problem

Only Java had a client. A generated one cannot follow the nodes, carry tokens, repeat under one key, settle or resume an export, and each of those had been a bug of the Java client at some time.
That client has 5,400 lines, and the new ones were to be small. Each has under 900.

## What was left out, and what stands in for it

| in Java | in the new clients | the price |
| --- | --- | --- |
| Tries run side by side, with a budget for hedges | One try at a time. Its patience doubles with each silence. | A paused node costs one read 1 s, against 100 ms. A heavy request is started again, so up to half of the work on it is lost. |
| Tiers of suspect, proven and reached nodes, and a timer | A listed node is used only once it has passed a check, and until it fails. A request starts a refresh when one is due. | An idle client learns nothing, so its first request may meet a dead node. |
| A doubtful write is settled before the next, and waited out only on a full disk | It is always either settled or waited out, whichever is first. | None that we found. Every try carries the call's deadline in the nodes' clocks, so none starts 5 s after that. |
| An export counts what it has given since the last cursor | It holds lines back until the next cursor. | Up to 1,000 listings in memory, and a rare match comes late. |
| A builder for each member of a search | The API's JSON. JavaScript's types are generated from the OpenAPI file. | Python does not check a request's members before it is sent. |
| `Writer` | Nothing | The caller makes the batches. |

## Numbers in JSON

`JSON.stringify` writes `NaN` and an invalid date as `null`, which in a patch removes the field. `JSON.parse` rounds a version in nanoseconds. Node.js 20 has no `JSON.rawJSON`, so the client uses `lossless-json`, and refuses what is not finite.
In Python a `Decimal` is sent if a float holds it exactly as written, and refused otherwise. A time without a zone is refused.

## The tests

`AllClientsIT` drives all three through lines of JSON, so each fault is made once and strikes them together. The packages are installed outside the checkout. It passed at its first run, on two crowded cores.
Their speed was not measured. No test has a forced recovery or a balancer under the new clients.

## Compressed answers

An export is compressed slice by slice on its own pool, so that the work counts as the export's and not as the event loop's. The JDK's gzip stream could not do that: a slice is thrown away when its pin must be renewed, and a deflater would have to live as long as the slowest reader.
Gzip members in a row would have been simpler, but many clients stop after the first. So each slice is deflated apart, and the loop keeps only the checksum.
`fetch` asks for gzip by default, so the JavaScript client asks for none.

## `/v1/suggest`

It is spelt out as a search before the key's restrictions are applied, and the hits are cut from the finished answer. So the executor, the partitions and the sharing of identical searches know nothing of it.
An earlier version passed a flag down to the writer of hits. Cutting costs a parse of about a kilobyte, and was not timed.
