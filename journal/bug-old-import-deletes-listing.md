# The last release's `import` deleted a listing that nobody had deleted

**Found by** the tester of the operator's tools, a model. A patch overtook its put, the catalogue was exported, the put arrived, and the `import` of `7a438ea` read the export back. The listing was gone.

**Cause.** [Early patches](bug-early-patch-dropped.md) are exported as an absent listing with no `whole`. To that release's client such a line is a delete without a version. This release's client [guards it](bug-restored-delete-keeps-listing.md).
The changelog said to pass the lines on as they are.

**Fix.** The changelog gives the step: restore such an export only with this release's client or commands. The earlier client still does this if it is used.

**Rejected.** A member that the earlier client refuses would also fail its every export that meets one early patch, which is common in a live feed. A request member that asks for these lines would be refused by earlier nodes during an upgrade.

**Test.** None, since no code changed.
