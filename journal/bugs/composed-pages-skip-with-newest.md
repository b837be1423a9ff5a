# Composed pages skipped and repeated listings that had not changed

**Found by** a model that [tested the shop's features](../testing-the-shop-features.md), before their release.

**How it showed.** With `newest`, under `spread` or positions, a hit of page 1 was deleted, and page 2 then left out an unchanged listing. A new listing at the front made it repeat one.

**Cause.** The cursor held an index into the composed order, which each page worked out from the start. An index means something only in its own snapshot.

| option | verdict |
| --- | --- |
| Refuse `newest` with a composition | A shopper who takes over 15 s could not turn a shop's usual page. |
| Find the cursor's listing in the new order | One deletion changes which hits `spread` passes over, so other listings still cross the cursor. |
| Keep the furthest place, and the hits that were passed over before it | Scores shift when the window does, and a listing that takes over a slot has lost its place. Finding those hits takes a scan that nothing bounds. |
| Keep the hits that were shown | Chosen. It reads no more than before. |

**Fix.** The cursor carries `ShownHits`, 8 bytes for each. A page gives the places that are left to the hits that are not among them. A pin whose place has gone by takes the next free one.
In one snapshot that is the same order as before. Within `depth` no listing repeats, whether it has changed or not, and one that is new before the cursor is shown too.
Past `depth` the cursor is an ordinary place. It keeps just the shown hits that it has not passed, and [the pinned ones](slot-changes-hands-behind-cursor.md).

**Cost.** A cursor grows by 256 characters for a page of 24, to 2,140 at the usual depth and 10,700 at a depth of 1,000. With hundreds of slots as well it can pass the limit of a request line, and must then go by POST.
The hash is SHA-256, since sellers choose ids and could otherwise hide a rival's.

**Tests.** In `OwnRankingTest`, all five cases of `composedPagesInNewerSnapshots…` failed before. They ask for the promise itself, and then for the oracle's pages in one partition and three.
The oracle goes on from a cursor by the same rule, so `composedPagesOfAnySize…` compares pages of 1 to 8 hits with a single one.

**What is left** is what all `newest` paging has, and the manual had stopped saying: a change to one listing can alter another's score, or which of a group `distinct` shows.
