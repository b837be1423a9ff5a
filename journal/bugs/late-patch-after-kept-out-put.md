# A put that a filter kept out stays out, though a late patch moves it away

**Found by** a model that tested the remembered filters before their release. Another mended it.

A job deletes `{"condition": "draft"}` at version 100. A lagging feed then brings a draft's put at 90, and the patch at 95 that makes it "new". The put is `stale`, the patch
is `missing`, and there is no listing. In the order of their versions there is one. Of the six orders of arrival 0.5.0 loses it in one: put, delete, patch. This is a second.

**Cause.** A put that was kept out left only its version, so the patch had no listing to bring back.

**A second cause.** A field keeps only its newest patch. After patches at 95 ("new") and 110 ("used"), the late put was judged by its own "draft", as if there had been only
the one at 110. That lost the listing too, and 0.5.0 kept it.

## Options

| option | verdict |
| --- | --- |
| Remember no filters | [Removed sizes come back](late-update-revives-variant.md). |
| Refuse the patch that finds such a row | The feed has no put to send again, and a patch of the stock would be refused too. |
| Keep every version of every field, and every listing that a filter deletes | The only way to the order of the versions in every case. It grows with each patch until the floor passes, which for a counter per listing is never, and a delete would free no disk. |
| Mark a field that has had several patches | It would settle some of the second cause, but every stale patch would write a row, and exports would need a mark for each field. |
| Hold the put, and where the past is unknown keep the listing | Chosen. |

## How

- The row holds the put's members beside the patches' values, within their 1 MiB and the tombstones' share of the disk. It has the version of the oldest filter that selects it,
  and lasts until the floor passes that: a floor of 93 must not take the put of 90 from the patch of 95.
- A patch between the two versions has the put judged again, even if a newer patch has made it stale. If no filter selects it, the patch comes to that put, and is neither `missing` nor `stale`.
  Any newer put or delete of the id ends the wait, and so does one without a version.
- A field that was patched since the filter counts only with a value that both the put and the patch have. So a stock patch that repeats the product still revives no size.
  The price: a put that comes after a newer patch has changed the field now stays, though the order of the versions may delete it. It also stays if the delete comes last, and it did in 0.5.0.
  One case of `DeletedFiltersTest` changed for this.
- An export gives the values in `held`, where `--map` and misfits reach them, and the filter's version as that of the field `id`. A new member would have read better,
  but 0.5.0's Java client refuses versions with a member that it does not know.

**A wrong guess.** A restored row was first judged again only if the cluster had a patch from before the filter. `LatePatchesTest` failed in 6 of 8 seeds, where a newer patch had replaced that one.
The oracle had the same rule. The test found it by comparing with the same lines in the order of their versions, which needs no remembered filter.

## What no bounded state can mend

`known-issues/late_patch_after_filtered_delete.py` shows each, and the manual states them.

- Put, delete, patch: the delete has freed the listing, as in 0.5.0.
- Delete, "new" at 95, "draft" at 110, put. The row is byte for byte what the patch at 110 alone leaves, and then the listing must stay out. 0.5.0 kept it in both. The patch at 95, sent again, brings it back.
- A late `patch_where` sees only listings that exist, and is not remembered. 0.5.0 had let the put in, so it found it. To mend that, each would have to read every held put.

## Beside 0.5.0

We later ran the script on both releases.

| order | 0.5.0 | 0.6.0 | after the patch at 95 is sent again as a `patch` |
| --- | --- | --- | --- |
| `found` | gone | gone | not tried |
| `replaced` | kept | kept out | back, in one partition and two |
| `by-filter` | kept | kept out | back, in one partition and two |

So two orders got worse. 0.5.0 was right in them only because it let in every late put, including those that the delete was meant for. We looked for a way to have both, and built none.

- **Let a put in whenever the filter's field has a newer patch.** That needs no state, and mends `replaced`. But a stock patch that repeats its product would bring a removed size back, which is far more common.
- **Mark a field whose value has changed.** The two patches may come while an older listing exists, so every versioned patch would have to read the value that it replaces. The mark has no version, so it would still guess.
- **Put each `patch_where` to the held puts.** They have no index, so that is a scan of up to 45% of a disk for each line. And a `patch_where` that comes before the put would have to be remembered with its filter, which may be any.

Nothing is destroyed in either order: the put is answered as `stale`, and is held until the floor passes the filter.

**Tests.** `KeptOutPutsTest`, of whose 21 cases 13 failed before, `LatePatchesTest`, `ReplacedProductsIT` and `known-issues/late_patch_after_kept_out_put.py`.
