# After a pause, stale puts on thousands of connections undid a newer write

`many-sockets-outlive-pause`. **Found by** a model that reviewed the code. A stopped standby had a put on each of 6,000 connections. When it resumed it refused 2,048 and applied the rest.

**Cause.** A connection forgot a pause after the next poll of its loop, on the belief that one poll reads every ready socket. The JDK's selector reports at most 1,024.

**Its siblings.** Four more tests were written from the question "what else stands in for *all that had arrived has been read*?". All four failed.

| case | why |
| --- | --- |
| 2,500 clients of one loop close at once | Their leaving was also looked for by one poll. |
| Half a request's head arrives before the pause | The decoder held it, and the connection counted as idle. |
| A TLS handshake spans the pause | The socket is empty, since a proxy holds its request until the handshake ends. |
| 20 requests are pipelined | A pipeline forgot a pause one second after its end, whatever was unread. |

## Options

| option | verdict |
| --- | --- |
| Poll until a poll reports fewer than 1,024 | Rests on another constant of the JDK, may never end under load, and mends none of the last three. Not built. |
| Forget the pause once the connection's own socket has been read empty | The review's proposal. A busy pipeline is never empty, which [was a bug before](pause-refuses-busy-connection.md), and a handshake leaves it empty too soon. Not built. |
| Close every connection after a pause | Fails searches that are harmless, and thousands of handshakes follow a long collection. Not built. |
| **Mark an offset in the connection's input** | Chosen. |

On hearing of a pause, `PausedInput` asks its own socket how many bytes are unread. Once those have passed TLS, it notes how much the decoder has received. A request that starts below that offset is old.
If the last bytes gave the decoder nothing, as a handshake's do, the next request is old too. Hearing late only refuses more. The rule for pipelines and its timer are gone.
Whether a client has left is always asked of the kernel, which was done only for pipelines.

## The accept queue

A connection that waited there has its first request refused. When the queue is full, though, the kernel drops the newcomer's packets, and TCP tries again after the node has resumed and emptied the queue.
Such a connection looks new. TCP doubles its wait, so it comes within the pause's length and a second. `AcceptQueue` therefore goes on marking connections for that long, 66 s at most, but only if it took a whole queue's worth after the pause.

**Cost.** One `getsockopt` for each confirmation of a change, and two additions for each read. Not measured. A TLS connection that has never carried a request has its first change refused after any pause.
After a pause that overflowed the queue, a proxy that opens a connection for each change gets `unavailable` from that node for as long again.

**Tests.** Five of `WaitingClientTest` failed before. `AcceptQueueTest` has the queue, and `LateWritesIT` real processes.
