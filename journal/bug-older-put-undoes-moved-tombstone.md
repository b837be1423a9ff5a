# older-put-undoes-moved-tombstone

**Open, with no attempt yet.** Found by a model that tested the fixes of the Kafka sink, in two runs of two.

**How it shows.** A tied put from a backlog revives a listing whose tombstone went to an added partition.

**Cause, by reading.** `undoTiedDeletes` never asks whether the key has a later record elsewhere.

See [why these fixes stay, and what to try](first-fixes-of-0.5.0.md#the-sink).
