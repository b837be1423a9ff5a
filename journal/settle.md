# Settling a key

## The problem

A client that gives a write up cannot tell whether it will still land. [A node cannot tell either](bugs/late-through-haproxy.md), when a proxy hides that the client has left.
The only way to end the doubt was to repeat the batch, which applies a write that the client may no longer want, and needs its whole body. `late-through-haproxy` and `write-after-interrupt` both come from that.

## What the client sends

| option | verdict |
| --- | --- |
| A deadline on every write | A client may leave before its deadline, as an interrupted thread does. |
| A producer id and a sequence number, as in Kafka | Orders a client's writes with no extra request, but needs a table of producers, and does not suit clients that write from many threads. Not built. |
| **`POST /v1/writes/settle` with the key** | A key already has one final answer, and refusals are already stored under keys. Chosen. |

A model's trial, which took the key with a failing precondition, showed that this is enough: behind a stopped HAProxy 5 of 5 listings came back with the key open, and 0 of 5 with it taken.

## Where the primary does it

| option | verdict |
| --- | --- |
| As an empty batch in the queue of writes | The least code. But it would be shed in an overload and refused on a full disk, which is when outcomes are unknown. Not built. |
| Find the batch and cancel it | It may be in a proxy, a link, a parser, a queue or a draft, and each new stage would need its own code. Not built. |
| Remember the key in the primary's memory | Needs no disk, but the late batch may reach the next primary. Not built. |
| **A record of its own, between flushes** (`Settlements`) | Every flush looks its keys up in the manifest that it appends to, so whichever is logged first wins. Chosen. |

- Every answer waits until all that was staged is committed. So a deposed primary says nothing about a key.
- A failure is `outcome_unknown`, and never `unavailable`, which promises that a write was not applied.
- The refusal has its own code. `precondition_failed` would have needed no new format, but the Java client's `Writer` takes it for a fault of the content. So settling waits for log format 4.
- On a disk that takes only deletes, a record that frees nothing is refused. A client that must settle before it deletes could then never free the disk. Refusals may therefore take an eighth of the margin. Past that, and with no room at all, a key without an answer stays open.

## Changes of the configuration

They had no keys, on the ground that applying one twice does no harm. It does if another came between. Cancelling a re-index has no seq for `if_since` to name, so conditions alone would not do.
A second record for the key could be lost while the change survived, and `settle` would then call an applied change refused. So the key is a part of the `CONFIG` record itself, which is still written on a full disk.

## The Java client: `write-after-interrupt`

A write that ends in `OutcomeUnknownException` is noted, and the client's next write, of any thread or session, settles it first. A note for each thread would miss `Future.cancel`, after which the next write comes from another thread of the pool.
A repeat settles nothing, or after an outage the first thread to repeat would cancel the writes of all the others.

`repeat()` of a write that was settled meanwhile is refused. Sending it under a new key would keep more old programs going, but it would put the old write on top of the newer one.
Nodes of 0.3.0 cannot settle, so there the client sends an empty batch under the key, whose refusal they remember.

## What is left

A key is kept for ten minutes, so a proxy that holds a request for longer needs a deadline too.

Settling an older key used to report that nothing was applied, whatever had happened. A key is any text, so the cluster cannot tell a forgotten one from one that never came.

| option | verdict |
| --- | --- |
| Keep every key, or a filter of them | At 1,700 batches a second a filter grows by some 180 MB a day, without end. |
| Require a time in the key | Released clients choose their own keys. |
| Refuse a request that gives no age | Settling also stops late tries, which needs no age. |
| **Claim only what is known** | Chosen. `settled` speaks of the last ten minutes and the future. `never_applied` is true only if the client gives an `age_ms` within them. |

**Tests.** `SettleTest` has a batch at each stage, takeovers and full disks, and the simulator's sellers settle some of their doubts. `UnsettledWritesTest` has the client. `LateWritesIT` stops a real HAProxy.
