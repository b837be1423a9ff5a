# In JavaScript, `undefined` widened a delete and `null` dropped a token

**Found by** a model that used the installed client on a real cluster, before its release.

**How it showed.** `{delete_where: {seller: user.id, stock: 0}}` with no `user.id` selected every seller's 54 listings, where one seller had 10. An undefined `at_most`, bound of a range or entry of `if` vanished likewise, and a `Set` went as `{}`.
And after its own patch, a client's search with `after: null` was stale 27 times in 150.

**Cause.** JSON has no `undefined`, so the node never saw the member, and its refusal of `null` there could not help. The client took any `after` or `at` but `undefined` to name a snapshot, and so left its token out. A node takes `null` for no value.

**Fix.** Before anything is sent, `undefined` in a write's filter, in `if` or as `at_most` throws a `TypeError`, as does a `Set` or a `Map` anywhere. `null` names no snapshot. A search's filter may still have `undefined`, which is how a program says that a box is not ticked.

**Test.** `AllClientsIT.anAbsentValueInJavaScriptWidensNoWriteAndDropsNoToken`, whose program failed before.
