# The OpenAPI file forbade `$stored`

**Found by** the model tester of the clients. A precondition with `$stored` was applied by the node, and was invalid by the node's own description.

**Cause.** The file named it only in prose.

**Fix.** `Conditions` has the member. The file still does not offer `null` for an absent member of a request, which the node takes: a client that follows the file never needs it.

**Test.** `OpenApiTest.itHasEveryOperatorOfACondition` failed before. The script holds. There is no cost.
