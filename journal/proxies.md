# Standing behind a proxy

## The problem

A node was only ever tested with clients that spoke to it directly. Behind nginx 1.22, HAProxy 2.6 and Varnish 7.1 with their defaults,
10 of the 12 cases of `ProxyIT` failed. Three were wrong answers: Varnish repeated a `fresh=true` read, an export whose node was killed
ended cleanly behind nginx, and `shop//1` read `shop/1`. The first needs only `Cache-Control: no-store`.

## A cut export over HTTP/1.0

nginx speaks HTTP/1.0 to its upstream, where a body with no length ends with its connection. A killed process closes its sockets as a
finished one does.

| option | |
| --- | --- |
| Refuse exports over HTTP/1.0 | Safe, but no export would pass a default nginx. |
| Send chunks all the same | nginx would take them, but the standard forbids it, and a true 1.0 client would read the sizes as data. |
| **`SO_LINGER` 0 until the last line is written** | Every other close is then a reset, also the kernel's for a killed process. nginx takes it as an error and drops its own last chunk. |

Only the last was built. A reset discards what the kernel has not sent, so an error line is given a second to leave. With TLS the close
must go round the handler, whose `close_notify` would announce an orderly end. A TCP relay that turns resets into closes defeats this;
the missing `done` line still tells.

## Ids in paths

Under a prefix nginx decodes the path, merges its slashes and resolves its dots. The node never sees what the client sent, so no
decoding on its side can mend it. The query is passed on untouched, hence `?id=`.

That left the old form. Refusing every bare `/` would break direct clients, to whom it was promised. So it is refused only in a request
that bears a proxy's marks. That does not catch `/1` or `a/../1`, which arrive as `1`, nor a proxy that rewrites paths and leaves no
mark. Closing those would mean forbidding such ids, and catalogues already hold them.

## Conditional requests

`If-Match` was ignored. To honour it, each listing would need a tag that the primary compares in the write's own step. Versions already
order writes, so the headers are refused. The status is 400 and not 412: a client that gets 412 reads again and retries, for ever.
