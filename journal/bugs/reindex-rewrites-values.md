# A re-index to `vector` rewrote stored values for good

**Found by** a model that tested the operator's tools. It needs a wrong type from the operator, and no fault.

**How it showed.** After a re-index of a point to a vector of two dimensions, and another back, `[48.85, 2.35]` was `[127, 6]`. The keyword `"AB12CD34"` was read as base64, and became six numbers. The manual says that no value is converted.

**Cause.** A vector is stored only as its rounded code, and a re-index took any value that a put would take.

**Fix.** A field's value becomes a vector only if that gives the same JSON back. Any other is a misfit, which stays as it was written, and which `export --misfits` and `import --patch` convert when the operator wants that.

| option | verdict |
| --- | --- |
| Refuse a re-index from another type to `vector` | Nearly taken. But then a vector field that was given a wrong type could not be changed back. |
| Keep the written value beside the vector | It needs a second copy through merges and patches, of 4 KB a listing. |
| Make misfits of the members that `schema add` finds, too | Embeddings that listings already have would no longer be searched after the one documented command. That command names the member and its dimensions, so it rounds as a put does, and the manual now says so. |

**What remains.** `schema add` of the wrong member as a vector, with just its number of parts, still rounds it.

**Test.** `VectorColumnTest.aReindexToAVectorCanBeUndone`, which fails without it.

**Cost.** After a change of `dimensions`, misfits that now have the right length must be converted by the operator.

## The fix made a bug of its own

A model that tested it saw `reindex` count no misfits where every value had become one (`reindex-counts-no-misfits`). I had broken a rule that nobody had written down: whether a stored value is a misfit follows from the value and the schema alone.
The command's count goes by that, and so does an export's marking, so an import would have rounded those values after all.

The rule holds again. A stored vector has been rounded, so a stored value that would still be rounded is a misfit, in a count, in an export and in a put that lists it in `misfits`. Spaces do not count.
`MisfitReportTest` has the case, and `VectorColumnTest` the way back through a put.
