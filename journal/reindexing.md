# Re-indexing

## The problem

A field's type, its language or the analysis must change at one snapshot, under writes, with versions, remembered deletes and keys intact.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Write every listing again through the log, with segments of both schemas live | A search would need two analyses at once, and answers would change one batch at a time. |
| A second index beside the first, fed by both, and an alias | Two sets of positions, so every delete, patch and version is applied twice, and a takeover must recover two of everything. |
| **The two editions of [adding a field](adding-a-field.md)** | Chosen. The analysis became part of the schema, and the next schema no longer has to be wider. |

Progress is then just `MERGE` records, and the switch one `CONFIG` record. Versions and keys lie in other parts, which it never touches. Takeover, copying and backups needed no change.

## What adding a field had never met

**One journal serves both editions, and an overlay holds a number as its type sorts it.** A price patched to 50 is 5,000 in cents, which a schema of three places reads as 5. It is wrong the other way too: readers
fill a patched column's blank cells from their own edition, so an old snapshot would spoil the new one after the switch. With no rule against this, 11 of 12 seeds of `ReindexedCataloguesTest` failed.

| option | outcome |
| --- | --- |
| No overlays on a part with two editions | Reasoned. Every patch of stock would index its listing again, for hours, even when only the analysis changes. |
| Compare the schema with the next | Not enough. After the switch, or a cancel, the other schema is gone from the configuration while its editions are still there. |
| **That, and each part names the fields in which its editions differ** | Ships, as a mask in the part's footer. |

**Both editions need the same order**, so the rank field cannot change. Even `integer` to `number` makes new ties. That case is left to an export.

**A cursor holds its sort key as a number.** One that goes on in the newest snapshot would silently land elsewhere, so under analysis 2 its fingerprint has the key's type. Cursors of
analysis 1 must stay as the last release makes them, which is why changing a field also needs analysis 2.

**Synonyms are checked once and read at every change of analysis.** A phrase of eight words under one analysis may have nine under the other, and a refusal while applying a record would stop every node. So their
limits always go by analysis 1, and analysis 2 passes over what it cannot use.

**Values are not converted**, for the reason that adding a field has. A value's mark as a misfit is taken off again if a later type fits it, so a wrong change can be undone.

## Room

Each segment doubles, and the store keeps headroom for its largest part, which doubles too. Without a check, a re-index would fill the disk until the primary refused writes, and then stall. So the primary
asks for the index's size and twice its largest segment. It does not know the other nodes' disks.

## Evidence

`ReindexedCataloguesTest` moves among five schemas under patches of the changing fields, and checks old and new snapshots against the oracle. The simulator has scripted takeovers and blackouts in the middle of one, and a
fault that starts or cancels one at random. `UpgradeIT` re-indexes the last release's directories under load, and checks the history.

On three nodes of a machine whose load was over 100, 501,149 `market` listings got English stems and a third decimal place in 38 s, the command's count of misfits included. Meanwhile 3,596 batches each patched 100 prices
and read them back by filter. None failed or was wrong, the total never moved, and the slowest write took 0.23 s. A node's directory went from 321 MB to 1,252 MB at the switch, retired segments included. We did not run it on a larger catalogue.
