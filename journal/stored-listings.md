# A stored listing is its values' own bytes

## The problem

A listing must come back with the values that it was given: `17.50`, a 30-digit integer, a nested
object outside the schema. Every hit of every search picks a few fields from one, and most writes
change a single field of one.

## The choice

A listing is a sequence of (field ordinal or name, raw JSON value), sorted by ordinal and then by
name. The alternatives were rejected by reasoning, not measured:

- The JSON as sent needs a parse for every hit and every patch.
- Typed values lose the spelling of numbers and times, and need formatting for every hit.
- Members in the order sent make a patch quadratic or need a map. Sorted, it is one merge, and a
  projection stops at its last field. The price is that member order is not kept.

Typed values are decoded when asked for, so a put's numbers are parsed twice: once to check and once
to index. In return a listing is immutable and a patch parses nothing but the id.

## Smaller decisions

- **Half surrogate pairs are refused everywhere**, even outside the schema. Returned as given, one
  seller's truncated emoji could make a strict client reject a whole page of hits.
- **Times are microseconds.** Nanoseconds in 64 bits span only 1677 to 2262, which would refuse the
  years 0001 and 9999 that programs use for "none". Finer digits are dropped, not refused.
- **A huge exponent is never expanded.** The count of whole digits is worked out from precision and
  scale, and a number outside a long's range is replaced by a modest one on the same side.

## Cost

Thread CPU time per listing of the reference workload, median of 15 passes over 50,000, JDK 25 on a
shared AMD EPYC machine, from a throwaway harness. A listing is 453 bytes as JSON and 358 stored.

| Step | ns | Bytes allocated |
| --- | --- | --- |
| Parse and check a put | 1,900 | 3,900 |
| Parse and check a price patch | 350 | 1,300 |
| Read a stored listing and patch it | 720 | 1,500 |
| Decode every field | 980 | 1,500 |
| Project four fields | 310 | 24 |
| Read a time: a regular expression and `LocalDate` | 220 | 210 |
| Read a time: `OffsetDateTime.parse` | 520 | 1,400 |

The JDK's parser was slower, but speed alone would not have ruled it out. It reads ISO 8601, which
differs from RFC 3339 in what it accepts.
