# A change of layout ended cursors that were in use

**Found by** a model testing followers, on real processes, in three runs of three.

**How it showed.** A client took a page a second from one node of the source. A follower with another layout was promoted. The next page got the final 410, from the node that had served that snapshot a second before.

**Cause.** A relaying node passed every read on, and the heir had never pinned that snapshot. The node itself would soon have refused it too, since it hears no vouch after the move. That also ended a running export whose pin was renewed.

**Fix.** A read that names a snapshot up to the fence is answered by the old cluster while that keeps it, and otherwise passed on. A named snapshot needs only the node's own group to be at work. A token of a later epoch goes to the heir at once, since the old log will never reach it.

Asking the heir first and falling back on 410 was the other way. It costs a crossing for each page, and the heir's use would not renew the old lease.

**Tests.** `PassedReadsTest` for the choice, and a scenario of `OtherLayoutTest` with a weakening for the node's part.

**Cost.** A relaying node parses each request once more.
