# Keys for browsers

In a trial by a model, a `search` key read a draft's cost price, `/v1/cluster` and `/metrics`, and no page could use it, since the preflight got 401.

A key's scope is the search's own `scope`, joined to any that the request has. A `filter` would not do: typos and `most` are decided by counts outside it, and `explain` tells of any id.

Leaving fields out of the hits is the least of hiding them. Each of these would have told of a hidden field:

| through | so |
| --- | --- |
| A filter, sort, facet, boost or `distinct` that names it | It is refused. Members pass by a list, so one that searches gain later is refused too, until it is added. |
| `q`, if the field is searched | `q` needs every searched field. |
| The rank field, which is in every order, score and cursor | The key needs it. Encrypting cursors was considered, but a boost of known points would still measure a listing's rank. |
| A get, which has no scope | It is refused. A search by `id` gives the same listing, by code that has one. |

`BrowserKeysIT` does not list the leaks that we thought of. It sends 400 random searches, deletes all that is outside the scope, rewrites hidden fields, and requires the same answers and the same places in the cursors.

A guard's refusal closes the connection. For a key over its rate that would make each refusal cost a TLS handshake, far more than the search. So that one is sent after the body is read.
The rate is for each node, since a shared count would put a round trip into every search.

Not hidden: the snapshot's number, and how long a search takes.
