# The work that was set aside after 0.4.0

`58ce59d5` holds work that never passed CI, as one commit, since its own commits were lost. It has a query cache, a feed of changes, indexed phrases, `/v1/suggest`,
the handover of slow builders, facets in pieces, a manual a third as long, and the journal entries for all of those. 0.5.0 only fixes bugs, so the next commit restores the tree of `b0401fef`.
Its own entries are in [`unreleased/`](README.md#unreleased-work).

| fix in that commit | here |
| --- | --- |
| [`recover` ends at mendable damage](bugs/recover-ends-at-mendable-damage.md) | Back, with its test. |
| [A replaced primary asks for a restore](bugs/deposed-primary-cries-loss.md) | Back, with its test. |
| [Seq jumps again at a restore](bugs/restore-after-recovery-jumps.md) | Back, with its test. |
| [The checker skips a floor](bugs/checker-skips-a-floor.md), [the benchmark cannot type real text](bugs/market-cannot-type-real-text.md) | Back, with their tests. |
| `LostRecordIT` had grown weaker with groups of four | Back. |
| [An old disk refuses for good](bugs/old-disk-refuses-for-good.md) | Needless: those refusals were for 0.3.0, and are deleted. |
| Pins ignore a minus sign | See [`pin-ignores-minus`](bugs/pin-ignores-minus.md). |
| [Partitions refuse very wide facets](bugs/wide-facet-refused.md) | Back, behind the gate for a mixed cluster. |
| Slow builders keep their role | Not yet. It adds messages, which now need the gate for a mixed cluster. |

The entries that came back are as they were written, so their commits are of the lost history, and "failed before" was seen there.
