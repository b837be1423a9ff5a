# Trying to break attribute patches and remembered filters

A model that wrote none of [the attribute patches](bugs/dotted-patch.md) or [the remembered filters](remembered-filters.md) read their code, and then ran release builds through HTTP
and the command line, with one partition and with two. Each wrong answer and refusal repeated in both layouts, and the same requests were sent to 0.5.0. The same model wrote the fixes, and nobody else has checked those.

## Finds

| find | state |
| --- | --- |
| [A backfill deleted a listing](bugs/backfill-deleted-by-filter.md) | Mended |
| [A delete's `if` was not remembered with its filter](bugs/remembered-filter-ignores-if.md) | Mended |
| [Puts and deletes were refused or slow, and `all` was not remembered](bugs/remembered-filters-refuse-writes.md) | Mended |
| The changelog said to send old patches of `specs.colour` again. With their versions they were `stale`. | It now says `or_equal`, which works. |
| [A late patch does not bring back a put that was kept out](bugs/late-patch-after-kept-out-put.md) | Mended later, by another model, which also read these fixes |

The oracle had the first two and the gap for `all`, since its rules were written with the product's. They showed by asking which requests 0.5.0 took and this release does not.

## What held

- 750 messages of 150 products and 2,250 patches, mostly of attributes, shuffled and repeated, from six clients. Every group's leader was killed under that load, and later all nodes.
  Two thirds in, the cluster was exported as NDJSON and CSV and backed up. Each import, and a restore from one partition to two or from two to three, had the same filters,
  took the last third, and ended with the newest messages' listings. Some products' names had quotes, line breaks, a leading `=` or 900 characters. It ran twice before the fixes and once after.
- Under `--keep-deletes 5s`, 5,021 filters were forgotten, their room came back, and an older put got 412.
- Listings with a member `specs.colour` that 0.5.0 had stored kept it through late puts and patches of the whole field. A patch that 0.5.0 held became the attribute.
- On real Kafka, with two partitions, 1,500 patches of attributes and of the whole field ended in the order of their offsets, also after a replay. A remembered filter kept out the sink's older puts.
- `patch_where` of an attribute in 6,000 listings, `import --patch` with columns in other cases, and wrapped numbers in points.

## Small things that stay

- Held patches of attributes may together pass the field's 1,000 values. Their older put then gets `too_large`, until a newer one comes.
- A versioned `"specs.colour": null` that 0.5.0 took removed nothing, and now shields the old colour from an older put. Sending it again with `or_equal` is the changelog's step.
- The column `specs.GRÖSSE` does not match the attribute `größe`.

## Two tests that had been eased

- `AttributeVersionsTest` no longer restored a `{}` beside the version of a removed attribute. With that line back, seeds 7 and 9 failed, and both are among those that every run has.
  Real exports have such lines, and the product was right. The oracle now leaves a restored listing as it is given, unless a patch in the cluster outlasts it.
- The simulator was said to leave out `restore_filter` before log format 6. It sent none at all. That refusal can now be retried, so it sends them in every run that has products, rollouts included.
  150 seeds of `cluster` and 40 of `partitions` passed.

## Not tried

Faults under the sink, a cluster of mixed releases on real programs, and remembered filters on a disk that is nearly full.
