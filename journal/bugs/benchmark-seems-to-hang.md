# A run of `bazaar` seemed to hang, and an answer of 0.5.0 was flagged

**Symptom.** In [the third comparison](../runs/third-comparison-with-0.5.0.md), `capacity` on this build met a limit of 340 s three times, with 4,000 CPU-seconds. On 0.5.0 it took 212 to 250 s.

**Cause.** No node or driver was stuck. Only this build's pages are judged by an oracle of the whole catalogue, after the last phase. That added 8 s of traffic, about 95 s of loading and 60 s of judging, for 375 to 415 s in all.
Thread dumps and a profile of a run with 500,000 listings showed nothing else there.

- The oracle took in each listing on one thread, at 22 µs, while the other cores only analysed the text. Three fifths of that was noting who holds each term.
- An answer took it 0.4 CPU-seconds at 500,000 listings, so at 4M the judging always ran to its limit.
- The judges that were late never stopped. They ran on beside the next step of the replay, or the next run. The limit also began anew at each step.

**Fix.** `Oracle.load` notes the holders on all cores. Judging has 30 s in all, an interrupt ends a search, and the driver waits for that. It also says when the loading starts.

On five crowded cores, 300,000 analysed listings took 4.0 and 4.4 s in place of 6.5 and 6.9. A run of 500,000 with two cores for the driver judged 229 pages, all right, and ended 31 s after its oracle was loaded.
**We did not time it at 4M,** where we expect about 100 s after the last phase, and about 100 pages. A limit for a whole run should still be 600 s.

| option | verdict |
| --- | --- |
| Load the oracle while the traffic runs | Its collections would count as latency. |
| Load only the listings with a sampled query's words | Some hundred queries, with typos and prefixes, leave out next to none. |

**Tests.** `OracleTest` has one for a load and one for an interrupt.

## The flagged answer

A hit of 0.5.0 for `video recorder` "lacks a word". We put the 20,276 likely listings of that seed into a cluster of 0.5.0, and the check flagged 236 of its 1,074 matches.

The title has the language `en`, in which `recorder` and `Records` have one stem. So the query met the rule `Records, LPs`, and 0.5.0 then took "record" in a description, which has no language.
This release [keeps such a synonym to the fields of that language](empty-german-field.md). On the same data directory it gave 838 matches, and the check flagged none.

So 0.5.0 has a fault that was already mended, and the check is right. It will flag that release now and then.
