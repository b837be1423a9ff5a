# In JavaScript, a function in a filter widened a delete

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** `{delete_where: {seller: user.id, stock: 0}}`, where `id` was a method, deleted every seller's listings.

**Cause.** [The earlier guard](undefined-widens-a-write.md) listed what is forbidden, and then called a serializer that drops more than that.

**Fix.** The client writes JSON itself, and throws for whatever is not known to be data: a function, a symbol, a promise, a `Map`, a boxed `NaN`, and an object whose `toJSON` gives nothing, as an invalid date's does. In a write's guards, in its line and in any read's request, so does an inherited, hidden or symbol-named member. `patch` checks its changes before it spreads them. A listing may still be an instance with getters and methods.

**Test.** `values.mjs`, run by `ClientWritesIT`, which failed before.

**Cost.** Encoding 20 listings takes 58 µs against 39, and 20 vectors 1.7 ms against 0.7. Python's encoder already refused all of these.

## Another input, and Java too

A model that tested this fix gave a `Money` whose amount is private (`opaque-value-widens-write`). JavaScript and Java both sent `{}`, which for a number is a range without bounds. So an `if` passed, and a delete took all of a seller's listings.
JavaScript now throws for an instance with no member to send, in a request or a guard, and Java's `Filter` for a bean with no property. `values.mjs` and `OddValuesTest` have the cases, which failed before.
The server could refuse a range without bounds anywhere in a write, which would cover every client. That would break programs that build ranges from optional bounds, and was not tried.
