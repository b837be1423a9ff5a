# The dashboard called a stopped cluster well, and its other faults

**Found by** a model that used it in a browser, on two partitions.

| fault | cause | fix |
| --- | --- | --- |
| With a partition down, the badge flipped between a raw error and "Serving". | It judged only the primary. The search box's read of the schema failed, and was taken for the node's silence. | The worst group decides, and the line names it. The search box keeps its failures to itself. |
| A lone builder was only amber. | A leader that vouches for reads counts as at work. | A group with no node beside its leader is red, and so is a leader that is short of disk. |
| A key with a scope, or a reload after a mistyped one, locked the user out. | A key was stored first, and undone on a 401 from memory. | A key is stored only once it has worked. |
| No total of listings, "Segments 0", and no partition for a missing node or an epoch. | | They are shown. |
| Suggestions for `red ketle` never opened. | The browser filters a `<datalist>` by what is typed. | They are buttons. |
| The oldest pin was listed twice. | A merge gives one snapshot two states. | `/v1/storage` has one pin for each snapshot. |
| `?page=7` was empty, and a slow search took the focus from a facet. | | The first page is shown, and a slow search drops only the counts. |

**Tests.** Four cases of `DashboardIT` failed before, each at its first new check, and so did `OperatorTest.aSnapshotThatIsReadBeforeAndAfterAMergeIsOnePin`. The line for a short disk has none.

**Cost.** None that was measured.
