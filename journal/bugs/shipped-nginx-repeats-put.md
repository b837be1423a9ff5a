# `deploy/nginx.conf` repeated a PUT whose id climbs out of its path

**Found by** the tester of the clients, a model. A node died with `PUT /v1/listings/..%2Fp1` committed and unanswered. nginx sent it to another, and a listing that had been deleted meanwhile came back.

**Cause.** The file turned repeats off by path. nginx chooses a location by the tidied path, here `/v1/p1`, and passes on the one that it was sent.

**Fix.** The file goes by the method. Turning repeats on only in exact locations would not do, since `..%2Fsearch` reaches one.

**Test.** Three cases of `ShippedProxiesIT.nginxTriesAPutAtOneNodeWhateverItsId` failed before.

**Cost.** None. A `GET` of a listing now goes on to another node.

**Left.** nginx itself answers 400 for a path with `%00`, or with more `..` than it has parts. `/v1/listings?id=ID` takes those.
