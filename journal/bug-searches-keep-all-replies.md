# An idle cluster refuses 32 searches with wide facets

**Open, with no attempt yet.** Found by the model that tested the fixes of gathered reads, in four runs of four. 0.4.0 has it too, and one partition answers.

**Cause, by reading.** `GatheredRead` counts the replies of a request's finished searches until the whole request ends. Before they are released, the finished gathers must be shown to be unreachable.
