# In mid-upgrade, one batch set an attribute in one partition and not in the other

**Found by** a model that checked the upgrade from 0.5.0, on real processes with two partitions.

**Symptom.** Partition 0's builder ran this release and partition 1's ran 0.5.0. One batch patched `"specs.colour": "blue"` into four listings, and was acknowledged.
Two became blue. The other two stayed red, with a separate member of that name, and stayed so after the upgrade. Upgrading row by row leads there too, since each group chooses its own builder.

**Cause.** This release gave [the name a new meaning](dotted-patch.md), in puts, patches, `patch_where` and `$stored`. Only a patch with a version waited for log format 6, since only that
stores something new. But a change of meaning needs the gate as much as a change of format does.

| option | verdict |
| --- | --- |
| Keep the old meaning until the formats rise | That acknowledges writes with a known bug, and is a second copy of the reading. |
| Have the reader of lines note the name | A primary of partitions reads no listings. It would have to analyse all writes during an upgrade, or leave the batch to builders of 0.5.0. |
| Look for the name in the batch's text, only until the rise | Taken: `DottedNames`, behind the gate that writes by words have. The primary and each builder refuse retryably. |

The search runs on the writer's loop, so it parses only lines that have `"specs.` or an escape, and does nothing under a schema without attributes. Its time was not measured.
If only nodes of 0.5.0 judge a batch, all of it has their meaning, as before.

**Tests.** `MixedReleasesTest` has three new cases, which all failed before.
